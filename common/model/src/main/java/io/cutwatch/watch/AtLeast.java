package io.cutwatch.watch;

/** What an AT LEAST, TWICE or CYCLE term needs: so many, on any processes whose names match. */
public record AtLeast(int count, Glob glob, Counted counted) implements Operand {
  public enum Counted {
    PROCESSES,
    /** {@code AT LEAST n HOLDS}. */
    HOLDS,
    /** {@code TWICE}: holds that are taken never to end. */
    HOLDS_BEGUN,
    /** {@code CYCLE}: as many intervals of keys as a ring has. They are numbered like holds. */
    ARCS,
    /** {@code CYCLE ONCE}: arcs that are taken never to end. */
    ARCS_BEGUN
  }

  public AtLeast(int count, Glob glob) {
    this(count, glob, Counted.PROCESSES);
  }

  /** What a watch writes before the flag. */
  String quantifier() {
    return switch (counted) {
      case PROCESSES -> "AT LEAST " + count + " ";
      case HOLDS -> "AT LEAST " + count + " HOLDS ";
      case HOLDS_BEGUN -> "TWICE ";
      case ARCS -> "CYCLE ";
      case ARCS_BEGUN -> "CYCLE ONCE ";
    };
  }

  @Override
  public String toString() {
    return glob.toString();
  }
}
