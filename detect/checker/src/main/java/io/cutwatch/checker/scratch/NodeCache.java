package io.cutwatch.checker.scratch;

import static java.util.Objects.requireNonNull;

import io.cutwatch.checker.scratch.PageTable.Node;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Bounds the {@link PageTable} nodes that the scratches of one {@link Pager} have in memory. */
final class NodeCache {
  private static final int MIN_NODES = 2 * PageTable.LEVELS;

  private long capacity;
  private final Set<Node> oldestFirst = new LinkedHashSet<>();
  private final List<Set<Node>> changedByLevel =
      Stream.<Set<Node>>generate(LinkedHashSet::new).limit(PageTable.LEVELS).toList();

  NodeCache(long memoryBytes) {
    resize(memoryBytes);
  }

  void resize(long memoryBytes) {
    capacity = Math.max(MIN_NODES, memoryBytes / Scratch.PAGE_BYTES);
  }

  void add(Node node) {
    oldestFirst.add(node);
  }

  void changed(Node node) {
    changedByLevel.get(node.level).add(node);
  }

  /** Call before a walk down a tree. A node that was used, or has children, gets another round. */
  void makeRoom() {
    while (oldestFirst.size() > capacity) {
      Node node = oldestFirst.iterator().next();
      oldestFirst.remove(node);
      if (node.used || node.childCount > 0) {
        node.used = false;
        oldestFirst.add(node);
      } else {
        writeBack(node);
        Node parent = requireNonNull(node.parent);
        parent.children[node.index] = null;
        parent.childCount--;
      }
    }
  }

  /** Writes up to so many changed nodes, children first, and returns whether any are left. */
  boolean writeChanged(int most) {
    int left = most;
    for (Set<Node> changed : changedByLevel) {
      while (!changed.isEmpty()) {
        if (left-- == 0) {
          return true;
        }
        writeBack(changed.iterator().next());
      }
    }
    return false;
  }

  private void writeBack(Node node) {
    if (changedByLevel.get(node.level).remove(node)) {
      node.table.writeEntry(requireNonNull(node.parent), node.index, node.words, 0);
    }
  }

  void drop(Node node) {
    oldestFirst.remove(node);
    changedByLevel.get(node.level).remove(node);
  }
}
