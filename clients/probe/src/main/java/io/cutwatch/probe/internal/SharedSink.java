package io.cutwatch.probe.internal;

/**
 * A {@link HistorySink} as many threads see it at once, between the times when one has it to
 * itself.
 */
public interface SharedSink {
  /** Ends a thread's sole use of the sink. */
  void share();

  /**
   * Begins a thread's sole use, and brings the {@link Tail} up to date. No proposal is under way.
   */
  void reclaim();

  /** Time * 2 + taint, as last committed. */
  long clock();

  /** Fills in the commit word and the numbers. They are torn if a commit is under way. */
  void readInto(Proposal proposal);

  /** Fills in the address. Returns false if only a thread with sole use can write this record. */
  boolean place(Proposal proposal);

  /** Writes and commits. Any threads may do so, at once or however late, with one effect. */
  void commit(Proposal proposal);
}
