package io.cutwatch.probe.internal;

/**
 * What the next writer of a history must know to go on. The numbers are those of a {@link Tail}.
 */
public record WriterState(
    long time,
    long position,
    long wall,
    int peers,
    int flags,
    boolean dropping,
    boolean tainted,
    boolean ended) {
  /** That of a history with no record. */
  public WriterState() {
    this(0, 0, 0, 0, 0, false, false, false);
  }
}
