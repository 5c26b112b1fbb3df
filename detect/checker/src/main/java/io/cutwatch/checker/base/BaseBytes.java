package io.cutwatch.checker.base;

/** The stored bytes of a run's bases. A base may refer to the bytes of earlier ones. */
@FunctionalInterface
public interface BaseBytes {
  /** Throws an {@link java.io.UncheckedIOException} if that base's bytes are no longer kept. */
  byte[] read(long base, long offset, int length);
}
