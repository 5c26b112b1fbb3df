package io.cutwatch.checker.scratch;

import static io.cutwatch.checker.scratch.Scratch.PAGE_WORDS;

import java.util.Arrays;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/**
 * Where the pages of one scratch lie on disk: a copy-on-write radix tree, itself on disk. Nothing
 * that a snapshot has is overwritten, so a crash leaves the last stored snapshot whole. Each page
 * is checked as it is read, against the checksum in its parent.
 *
 * <pre>
 * node:   256 entries
 * entry:  slot * 2^32 + CRC-32C; the generation in which the slot was taken, or 0 for no page
 * root:   entry h leads through h + 1 nodes to the pages below 256^(h + 1), as in an inode
 * </pre>
 */
final class PageTable {
  static final int LEVELS = 4;
  private static final int FANOUT_SHIFT = 8;
  private static final int FANOUT = 1 << FANOUT_SHIFT;

  private static final long NOT_MOVING = Long.MAX_VALUE;

  /** So many leaves are looked at, or pages moved, in well under a millisecond. */
  private static final int MOVES_AT_ONCE = 64;

  /** A node that is in memory. So are its ancestors. Leaves have level 0. */
  static final class Node {
    final PageTable table;
    final @Nullable Node parent;
    final int index;
    final int level;
    final long[] words;
    final @Nullable Node[] children;
    int childCount;
    boolean used;

    Node(PageTable table, @Nullable Node parent, int index, int level) {
      this.table = table;
      this.parent = parent;
      this.index = index;
      this.level = level;
      words = new long[parent == null ? 2 * LEVELS : PAGE_WORDS];
      children = new Node[level == 0 ? 0 : words.length / 2];
    }

    boolean isEmpty() {
      for (int generation = 1; generation < words.length; generation += 2) {
        if (words[generation] != 0) {
          return false;
        }
      }
      return childCount == 0;
    }
  }

  private final Slots slots;
  private final NodeCache nodes;
  private final Node root = new Node(this, null, 0, LEVELS);

  /** While pages move down: the slot from which they do, and the next page to look at. */
  private int vacatedFrom;

  private long nextToMove = NOT_MOVING;

  PageTable(Slots slots, NodeCache nodes) {
    this.slots = slots;
    this.nodes = nodes;
  }

  /** A page that was never written is all zeros. */
  void read(int page, long[] into, int at) {
    readEntry(leafOf(page), page % FANOUT, into, at);
  }

  void write(int page, long[] from, int at) {
    writeEntry(leafOf(page), page % FANOUT, from, at);
  }

  /** The page takes no disk any more. Nor does a node that this leaves with no entry. */
  void discard(int page) {
    Node node = leafOf(page);
    clearEntry(node, page % FANOUT);
    for (; node.parent != null && node.isEmpty(); node = node.parent) {
      nodes.drop(node);
      node.parent.children[node.index] = null;
      node.parent.childCount--;
      clearEntry(node.parent, node.index);
    }
  }

  /** Returns whether it has pages to {@link #moveSomeDown}. */
  boolean releaseOlderSnapshots() {
    OptionalInt from = slots.releaseOlderSnapshots();
    if (from.isPresent()) {
      vacatedFrom = from.getAsInt();
      nextToMove = nextToMove == NOT_MOVING ? 0 : nextToMove;
    }
    return from.isPresent();
  }

  /** Copies a few pages and nodes from high slots to low ones. Returns whether more are left. */
  boolean moveSomeDown(int pageCount) {
    long[] words = new long[PAGE_WORDS];
    for (int left = MOVES_AT_ONCE; left > 0 && nextToMove < pageCount; left--) {
      Node leaf = leafOf((int) nextToMove);
      do {
        int index = (int) (nextToMove++ % FANOUT);
        if (isToMove(leaf, index)) {
          readEntry(leaf, index, words, 0);
          writeEntry(leaf, index, words, 0);
          left--;
        }
      } while (left > 0 && nextToMove % FANOUT != 0);
      for (Node node = leaf; node.parent != null; node = node.parent) {
        if (isToMove(node.parent, node.index)) {
          nodes.changed(node);
        }
      }
    }
    nextToMove = nextToMove < pageCount ? nextToMove : NOT_MOVING;
    return nextToMove != NOT_MOVING;
  }

  private boolean isToMove(Node node, int index) {
    return node.words[2 * index + 1] != 0 && slotOf(node.words[2 * index]) >= vacatedFrom;
  }

  private void clearEntry(Node node, int index) {
    if (node.words[2 * index + 1] != 0) {
      slots.giveBack(slotOf(node.words[2 * index]), node.words[2 * index + 1]);
      node.words[2 * index + 1] = 0;
      if (node != root) {
        nodes.changed(node);
      }
    }
  }

  private Node leafOf(int page) {
    nodes.makeRoom();
    int level = (Integer.SIZE - 1 - Integer.numberOfLeadingZeros(page | 1)) / FANOUT_SHIFT;
    Node node = child(root, level, level);
    for (; level > 0; level--) {
      node = child(node, (page >>> (FANOUT_SHIFT * level)) % FANOUT, level - 1);
    }
    return node;
  }

  private Node child(Node parent, int index, int level) {
    Node child = parent.children[index];
    if (child == null) {
      child = new Node(this, parent, index, level);
      readEntry(parent, index, child.words, 0);
      parent.children[index] = child;
      parent.childCount++;
      nodes.add(child);
    }
    child.used = true;
    return child;
  }

  private void readEntry(Node node, int index, long[] into, int at) {
    long place = node.words[2 * index];
    if (node.words[2 * index + 1] == 0) {
      Arrays.fill(into, at, at + PAGE_WORDS, 0);
    } else {
      slots.read(slotOf(place), (int) place, into, at);
    }
  }

  /** Writes what an entry of the node stands for: a page, or else a child. */
  void writeEntry(Node node, int index, long[] from, int at) {
    int slot = slotOf(node.words[2 * index]);
    long taken = node.words[2 * index + 1];
    if (taken != slots.generation()) {
      if (taken != 0) {
        slots.giveBack(slot, taken);
      }
      slot = slots.take();
    }
    int checksum = slots.write(slot, from, at);
    node.words[2 * index] = (long) slot << Integer.SIZE | Integer.toUnsignedLong(checksum);
    node.words[2 * index + 1] = slots.generation();
    if (node != root) {
      nodes.changed(node);
    }
  }

  private static int slotOf(long place) {
    return (int) (place >>> Integer.SIZE);
  }

  /** Takes all its nodes out of memory, unwritten. */
  void close() {
    dropChildren(root);
  }

  private void dropChildren(Node node) {
    for (Node child : node.children) {
      if (child != null) {
        dropChildren(child);
        nodes.drop(child);
      }
    }
  }

  Slots slots() {
    return slots;
  }

  /** Call once every changed node has been written. */
  void seal(Saver out) {
    slots.seal(out.put(root.words, root.words.length));
  }

  void load(Loader in) {
    System.arraycopy(in.nextLongs(), 0, root.words, 0, root.words.length);
    slots.load(in);
  }
}
