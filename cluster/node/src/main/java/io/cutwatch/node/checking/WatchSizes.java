package io.cutwatch.node.checking;

import io.cutwatch.history.HistoryFormat;
import io.cutwatch.model.BadInputException;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.watch.ConditionParser;
import io.cutwatch.watch.Glob;
import io.cutwatch.watch.GlobIndex;
import io.cutwatch.watch.Term;
import io.cutwatch.watch.Variable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How much heap watches take beside the checker's caches, in <em>terms</em>: what a glob stands for
 * on one process. It remembers the count of each glob, so it is for one roster. Not thread-safe.
 */
public final class WatchSizes {
  /** Of a node's whole heap. A term takes about a quarter of this. */
  public static final long HEAP_BYTES_PER_TERM = 4 << 10;

  /** A watch that chooses its processes has a cursor in each, and so many take what a term does. */
  private static final int CURSORS_PER_TERM = 8;

  /** A process that its globs leave out has only its places in some arrays. */
  private static final int BYSTANDERS_PER_CURSOR = 6;

  /** Each further term that a condition spells out counts too. */
  private static final int FREE_TERMS = 16;

  /** What an arming takes whatever its condition. */
  private static final int TERMS_PER_ARMING = 4;

  /** A term takes about 1,000 bytes while its watch is armed, and 400 afterwards. */
  private static final int PERCENT_KEPT = 40;

  /** What a watch takes whatever its terms: one of named flags and processes, and any other. */
  private static final long FIXED_MATCHER_BYTES = 12 << 10;

  private static final long VARIABLE_MATCHER_BYTES = 40 << 10;

  /**
   * Of one watch.
   *
   * @param globs the terms that its globs stand for
   * @param rest its own terms, and the worth of its cursors
   * @param matcherBytes what it takes beside its terms
   */
  public record Size(long globs, long rest, long matcherBytes) {
    public long armed() {
      return globs + rest;
    }

    /** Of each ended arming. Cursors count in full, since one late history wakes all at once. */
    public long ended() {
      return TERMS_PER_ARMING + rest + globs * PERCENT_KEPT / 100;
    }
  }

  private final GlobIndex roster;
  private final boolean hasRoster;
  private final Map<Glob, Long> matches = new HashMap<>();

  public WatchSizes(@Nullable List<String> roster) {
    hasRoster = roster != null;
    this.roster = new GlobIndex(roster == null ? List.of() : roster);
  }

  /** How often it has tried a glob on a name. */
  long comparisons() {
    return roster.comparisons();
  }

  /** The terms that its globs stand for. */
  public long ofGlobs(WatchSpec watch) {
    return watch.condition().contains("*") ? ofGlobs(termsOf(watch)) : 0;
  }

  /** In a run of so many processes. */
  public Size of(WatchSpec watch, int processes) {
    List<Term> terms = termsOf(watch);
    boolean chooses = terms.stream().anyMatch(t -> t.process() instanceof Variable || t.counts());
    long cursors = chooses ? cursorsOf(watch, processes) / CURSORS_PER_TERM : 0;
    boolean fixed =
        !chooses
            && terms.stream()
                .allMatch(t -> t.key() == null && !HistoryFormat.isGaugeFlag(t.flag()));
    return new Size(
        ofGlobs(terms),
        cursors + Math.max(0, terms.size() - FREE_TERMS),
        fixed ? FIXED_MATCHER_BYTES : VARIABLE_MATCHER_BYTES);
  }

  private long cursorsOf(WatchSpec watch, int processes) {
    long own =
        hasRoster
            ? ConditionParser.parse(watch.condition()).processesAmong(roster, processes)
            : processes;
    return own + (processes - own) / BYSTANDERS_PER_CURSOR;
  }

  private long ofGlobs(List<Term> terms) {
    long sum = 0;
    for (Term term : terms) {
      if (term.process() instanceof Glob glob) {
        sum += matches.computeIfAbsent(glob, g -> (long) roster.matching(g).size());
      }
    }
    return sum;
  }

  private static List<Term> termsOf(WatchSpec watch) {
    try {
      return ConditionParser.parse(watch.condition()).sides().toList();
    } catch (BadInputException e) {
      return List.of(); // The ledger refuses it, and names the watch.
    }
  }
}
