package io.cutwatch.wire;

import java.util.ArrayList;
import java.util.List;

/** What one end of a link keeps for each history declared on it. */
public final class Slots<T> {
  private final List<T> items = new ArrayList<>();

  /** The slot that the next item gets. */
  public int next() {
    return items.size();
  }

  public boolean isFull() {
    return items.size() >= Message.MAX_SLOTS;
  }

  public void add(T item) {
    if (isFull()) {
      throw new MalformedException("over " + Message.MAX_SLOTS + " histories on one link");
    }
    items.add(item);
  }

  public T get(int slot) {
    if (slot >= items.size()) {
      throw new MalformedException("slot " + slot + " was never declared");
    }
    return items.get(slot);
  }

  public List<T> all() {
    return items;
  }
}
