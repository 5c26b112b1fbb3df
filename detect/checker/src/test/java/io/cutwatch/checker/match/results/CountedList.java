package io.cutwatch.checker.match.results;

import java.util.AbstractList;
import java.util.List;

/** A list that counts how often its elements are read. */
public final class CountedList<T> extends AbstractList<T> {
  private final List<T> elements;
  private long reads;

  public CountedList(List<T> elements) {
    this.elements = elements;
  }

  public long reads() {
    return reads;
  }

  @Override
  public T get(int index) {
    reads++;
    return elements.get(index);
  }

  @Override
  public int size() {
    return elements.size();
  }
}
