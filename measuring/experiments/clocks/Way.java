package io.cutwatch.benchmarks.checker;

/** One way to complete the clocks. Processes count from 0, and times are Lamport times. */
interface Way {
  /** Reads each history up to these lengths, which are a consistent cut. */
  void read(int[] lengths);

  /** Whether the target's time is in the past of a start of this key. */
  boolean follows(int key, int process, int start, int target, int time);

  /** A start in the latest shipment, which may be added to the cut later. */
  default void expect(int process, int start) {}

  /** Moves one process of the cut forward. */
  void addToCut(int process, int start);

  boolean cutFollows(int target, int time);
}
