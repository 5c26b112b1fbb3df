package io.cutwatch.load.tidewater;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** A service's processes, which are numbered from 0, and its watches. It is immutable. */
public interface Layout {
  int processes();

  String name(int process);

  /** The processes that there are at the start. */
  default List<String> roster() {
    return IntStream.range(0, processes()).mapToObj(this::name).toList();
  }

  /** Whether further processes start as it runs, so that the roster is known only at the end. */
  default boolean grows() {
    return false;
  }

  /** The rate of its busiest second, over the mean. */
  default int burstFactor() {
    return 1;
  }

  /** A region's processes talk mostly to each other. */
  int regions();

  int region(int process);

  /** Each watch's condition, by its name. */
  Map<String, String> watches();

  /** What was drawn from the seed, by name. */
  default Map<String, Integer> parameters() {
    return Map.of();
  }

  Plants plants();

  /** How long a message waits at its receiver before it is consumed. */
  long lagMicros(int from, int to);

  Program program(Endpoint endpoint);
}
