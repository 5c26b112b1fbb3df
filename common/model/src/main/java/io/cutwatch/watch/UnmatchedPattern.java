package io.cutwatch.watch;

/**
 * A pattern of a log's flag that matched no event, and so may be misspelt. The log's histories say
 * so by declaring a {@link #marker}, so that only the watches whose match it could hide get a gap.
 */
public enum UnmatchedPattern {
  RAISE("raise"),
  LOWER("lower");

  /** A marker must fit in a flag's name. */
  private static final int MAX_NAME_CODE_POINTS = 200;

  private final String verb;

  UnmatchedPattern(String verb) {
    this.verb = verb;
  }

  /** The pattern that must match for this term to become true. */
  public static UnmatchedPattern neededBy(Term term) {
    return term.negated() ? LOWER : RAISE;
  }

  /** The name of a flag that is never raised, and says that this term may have been hidden. */
  public static String marker(Term term) {
    String subject = term.negated() ? term.toString() : term.flag();
    return shortened(subject) + " (no event to " + neededBy(term).verb + " it)";
  }

  static String shortened(String subject) {
    int[] start = subject.codePoints().limit(MAX_NAME_CODE_POINTS).toArray();
    return new String(start, 0, start.length);
  }

  public String gapReason(String flag) {
    return "no event matches the pattern that would " + verb + " " + Names.spell(flag);
  }
}
