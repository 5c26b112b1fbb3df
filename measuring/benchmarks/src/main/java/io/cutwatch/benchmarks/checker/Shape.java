package io.cutwatch.benchmarks.checker;

/** The shapes of run that make completing clocks hard. Each process sends 2,500 messages/s. */
enum Shape {
  /** Anyone talks to anyone. */
  MESH(600),
  /** Twenty groups that never talk to each other. */
  GROUPS(600),
  /** One message in a hundred is delivered as the run ends. */
  LATE(600),
  /** A sixth of the processes fall silent at the start; their keys are taken over at the end. */
  SILENT(600),
  /** Every lock is on a new key, which two processes hold in turn. */
  KEYS(600),
  /** A full mesh of 10,000, with watches over all of them. */
  WIDE(10_000),
  /** One process is paused while another piles up intervals, and wakes to match one deep down. */
  PILE(2),
  /** As PILE, but each interval is on a new key. */
  HOARD(2);

  final int processes;

  Shape(int processes) {
    this.processes = processes;
  }
}
