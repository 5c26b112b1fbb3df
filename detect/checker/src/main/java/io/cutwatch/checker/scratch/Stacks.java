package io.cutwatch.checker.scratch;

import static io.cutwatch.checker.scratch.Scratch.NULL;

import io.cutwatch.checker.scratch.Scratch.Arena;
import java.util.function.LongPredicate;

/** Linked stacks in scratch that share spare cells. A stack is named by the word with its top. */
public final class Stacks {
  private final Scratch scratch;
  private final long spare;

  /** {@code spare} is a word that these stacks may keep for themselves. */
  public Stacks(Scratch scratch, long spare) {
    this.scratch = scratch;
    this.spare = spare;
  }

  public boolean isEmpty(long stack) {
    return scratch.get(stack) == NULL;
  }

  public void push(long stack, long value) {
    long cell = isEmpty(spare) ? scratch.allocate(Arena.INSTANCES, 2) : unlink(spare);
    scratch.set(cell + 1, value);
    link(stack, cell);
  }

  public long pop(long stack) {
    long cell = unlink(stack);
    link(spare, cell);
    return scratch.get(cell + 1);
  }

  /** From the top, for as long as the test passes. Returns whether all did. */
  public boolean allMatch(long stack, LongPredicate test) {
    for (long cell = scratch.get(stack); cell != NULL; cell = scratch.get(cell)) {
      if (!test.test(scratch.get(cell + 1))) {
        return false;
      }
    }
    return true;
  }

  /** Moves a whole stack to an empty one. */
  public void move(long from, long to) {
    scratch.set(to, scratch.get(from));
    scratch.set(from, NULL);
  }

  private long unlink(long stack) {
    long cell = scratch.get(stack);
    scratch.set(stack, scratch.get(cell));
    return cell;
  }

  private void link(long stack, long cell) {
    scratch.set(cell, scratch.get(stack));
    scratch.set(stack, cell);
  }
}
