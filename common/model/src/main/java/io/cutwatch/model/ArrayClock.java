package io.cutwatch.model;

import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A vector clock in two arrays, which never changes. The clocks of a cut share their {@link Axes},
 * so those of 600 processes are 1,200 arrays, and not 360,000 entries of maps.
 */
public final class ArrayClock extends AbstractMap<String, Long> {
  private final Axes axes;
  private final int[] numbers;
  private final long[] positions;

  /** By axis: 1 + its place in the arrays, or 0. Made at the first look-up. */
  private volatile int @Nullable [] places;

  /** The names of processes, numbered from 0. Add none once other threads have its clocks. */
  public static final class Axes {
    private final List<String> names = new ArrayList<>();
    private final Map<String, Integer> numbers = new HashMap<>();

    /** Returns the name's number, which is the next one if the name is new. */
    public int add(String name) {
      Integer known = numbers.putIfAbsent(name, names.size());
      if (known != null) {
        return known;
      }
      names.add(name);
      return names.size() - 1;
    }

    public String name(int number) {
      return names.get(number);
    }

    public int size() {
      return names.size();
    }
  }

  /** Keeps the arrays. Entry {@code i} is at {@code positions[i]} on axis {@code numbers[i]}. */
  public ArrayClock(Axes axes, int[] numbers, long[] positions) {
    this.axes = axes;
    this.numbers = numbers;
    this.positions = positions;
  }

  /** Copies a position for each axis, leaving out the zeros. */
  public static ArrayClock of(Axes axes, long[] byAxis) {
    int size = 0;
    for (long position : byAxis) {
      size += position == 0 ? 0 : 1;
    }
    int[] numbers = new int[size];
    long[] positions = new long[size];
    for (int axis = 0, next = 0; next < size; axis++) {
      if (byAxis[axis] != 0) {
        numbers[next] = axis;
        positions[next++] = byAxis[axis];
      }
    }
    return new ArrayClock(axes, numbers, positions);
  }

  public Axes axes() {
    return axes;
  }

  public int axisAt(int place) {
    return numbers[place];
  }

  public long positionAt(int place) {
    return positions[place];
  }

  @Override
  public int size() {
    return numbers.length;
  }

  @Override
  public boolean containsKey(@Nullable Object process) {
    return get(process) != null;
  }

  @Override
  public @Nullable Long get(@Nullable Object process) {
    Integer axis = axes.numbers.get(process);
    int[] byAxis = places();
    return axis == null || axis >= byAxis.length || byAxis[axis] == 0
        ? null
        : positions[byAxis[axis] - 1];
  }

  private int[] places() {
    int[] byAxis = places;
    if (byAxis == null) {
      byAxis = new int[axes.size()];
      for (int place = 0; place < numbers.length; place++) {
        byAxis[numbers[place]] = place + 1;
      }
      places = byAxis;
    }
    return byAxis;
  }

  @Override
  public Set<Map.Entry<String, Long>> entrySet() {
    return new AbstractSet<>() {
      @Override
      public int size() {
        return numbers.length;
      }

      @Override
      public Iterator<Map.Entry<String, Long>> iterator() {
        return new Entries();
      }
    };
  }

  private final class Entries implements Iterator<Map.Entry<String, Long>> {
    private int place;

    @Override
    public boolean hasNext() {
      return place < numbers.length;
    }

    @Override
    public Map.Entry<String, Long> next() {
      if (!hasNext()) {
        throw new NoSuchElementException();
      }
      return Map.entry(axes.name(numbers[place]), positions[place++]);
    }
  }
}
