package io.cutwatch.checker.scratch;

/** Hands out words of a {@link Scratch}, which are all zero. */
public interface Allocator {
  long allocate(Scratch.Arena arena, long words);
}
