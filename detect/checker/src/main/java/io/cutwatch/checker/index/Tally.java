package io.cutwatch.checker.index;

import static io.cutwatch.history.HistoryFormat.RAISE;

/**
 * The news from which the index counts each history's changes. It has the history's own numbers for
 * flags, which the {@link DeclaredFlags} need not look up.
 *
 * <pre>
 * entry:  timeline and number; the first word of the change's {@link EventRow} entry
 * </pre>
 */
final class Tally {
  private static final int WORDS = 2;
  private static final int BATCH_WORDS = 64 * WORDS;

  @SuppressWarnings("UnusedVariable") // Written so that the compiler keeps the loads.
  private long touched;

  static void write(Draft draft, int timeline, int number, long firstWord) {
    int at = draft.extend(WORDS);
    draft.words[at] = (long) timeline << Integer.SIZE | number;
    draft.words[at + 1] = firstWord;
  }

  /** Tasks may call this at once, for different timelines. */
  void takeIn(Draft section, RunIndex run) {
    long[] words = section.words;
    DeclaredFlags[] declared = run.tables().flags;
    for (int first = 0; first < section.size; first += BATCH_WORDS) {
      int end = Math.min(section.size, first + BATCH_WORDS);
      // In a loop of their own, the cache misses overlap.
      long sum = 0;
      for (int at = first; at < end; at += WORDS) {
        sum += declared[(int) (words[at] >>> Integer.SIZE)].touch((int) words[at]);
      }
      touched = sum;
      for (int at = countRepeats(words, first, end, declared); at < end; ) {
        int timeline = (int) (words[at] >>> Integer.SIZE);
        count(run, timeline, declared[timeline], (int) words[at], words[at + 1]);
        at = countRepeats(words, at + WORDS, end, declared);
      }
    }
  }

  /** Goes on until a change has a value, or may be the first of its kind. Returns where that is. */
  private static int countRepeats(long[] words, int from, int to, DeclaredFlags[] declared) {
    int at = from;
    while (at < to
        && (words[at + 1] & EventRow.HAS_VALUE) == 0
        && declared[(int) (words[at] >>> Integer.SIZE)].countRepeat(
            (int) words[at], kindOf(words[at + 1]))) {
      at += WORDS;
    }
    return at;
  }

  /** As {@link DeclaredFlags#kindOf}, with no branch. LOWER follows RAISE. */
  private static int kindOf(long firstWord) {
    return 2 * ((int) firstWord >>> EventRow.FLAG_SHIFT & 1) + EventRow.typeIn(firstWord) - RAISE;
  }

  private static void count(
      RunIndex run, int timeline, DeclaredFlags declared, int number, long firstWord) {
    boolean keyed = (firstWord & EventRow.KEYED) != 0;
    boolean raised = EventRow.typeIn(firstWord) == RAISE;
    int flag = declared.flag(number) + (keyed ? 1 : 0);
    if (run.flagNames().isChange(flag, (firstWord & EventRow.HAS_VALUE) != 0)
        && declared.countChange(number, keyed, raised)
        && raised) {
      run.raisedFirst(
          new RunIndex.FirstRaise(run.numbered(timeline), flag, EventRow.timeIn(firstWord)));
    }
  }
}
