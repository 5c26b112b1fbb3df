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
}
