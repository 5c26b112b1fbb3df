package io.cutwatch.checker.base;

/** The stored bytes of one base. */
@FunctionalInterface
public interface BaseBytes {
  /** Throws an {@link java.io.UncheckedIOException} if the base is no longer kept. */
  byte[] read(long offset, int length);
}
