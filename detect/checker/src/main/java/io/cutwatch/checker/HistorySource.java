package io.cutwatch.checker;

/** The confirmed bytes of a run's histories. Tasks that run at once use it. */
@FunctionalInterface
public interface HistorySource {
  /**
   * Fills the first {@code length} bytes of {@code into}.
   *
   * @throws java.io.UncheckedIOException if it cannot; the checker is then unusable
   */
  void read(long history, long offset, byte[] into, int length);

  /** Says that this read is coming, so that a source which asks another node can start it now. */
  default void prefetch(long history, long offset, int length) {}

  /** How many reads so far have taken as long as asking another node does. */
  default long longWaits() {
    return 0;
  }
}
