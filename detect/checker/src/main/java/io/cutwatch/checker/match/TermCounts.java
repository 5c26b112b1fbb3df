package io.cutwatch.checker.match;

import io.cutwatch.checker.base.Base;
import io.cutwatch.checker.derived.FlagsOnly;
import io.cutwatch.checker.match.elimination.WatchContext;
import io.cutwatch.checker.match.results.KeyCounts;
import io.cutwatch.checker.match.results.Suggestions;
import io.cutwatch.checker.match.results.Tally;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.model.Gap;
import io.cutwatch.model.TermCount;
import io.cutwatch.watch.Condition;
import io.cutwatch.watch.KeyParts;
import io.cutwatch.watch.Term;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** How often each of a watch's terms has held, and whether the watch must wait for a key. */
final class TermCounts {
  /** Each compares a name with all the run's flags. */
  private static final int MAX_SUGGESTIONS = 16;

  private final WatchContext context;
  private final KeyCounts keyCounts;
  private final List<Tally> tallies;
  private final boolean countsKeys;
  private final boolean reported;
  private final boolean mayAwaitAKey;
  private String awaitedKey = "";
  private boolean counting;

  TermCounts(WatchContext context, Condition condition) {
    this.context = context;
    // Terms are counted over the whole run, which the current arming's first part does for all.
    reported = !context.hasEnded() && context.assignment().part() == 0;
    Condition recorded = FlagsOnly.recorded(condition);
    mayAwaitAKey =
        recorded.terms().stream().anyMatch(t -> t.negated() && t.key() instanceof KeyParts);
    List<Term> counted = reported || mayAwaitAKey ? recorded.terms() : List.of();
    countsKeys = counted.stream().anyMatch(Term::selectsKeys);
    long[] uncounted = context.origin().uncounted();
    keyCounts = new KeyCounts(context.shard(), recorded, counted);
    tallies =
        IntStream.range(0, counted.size())
            .mapToObj(
                i ->
                    new Tally(
                        context.run(),
                        keyCounts,
                        recorded,
                        counted.get(i),
                        uncounted[i],
                        context.run().base().forgotten().totalsOf(condition, i)))
            .toList();
  }

  /** Counts on, within the allowed effort. */
  void step() {
    counting = countsKeys && keyCounts.step();
  }

  /** Whether the last step ended before the counts were up to date. */
  boolean areBehind() {
    return counting;
  }

  /** Whether the matchers must take no turn. It may take a step to find out. */
  boolean lackAKey(long allowedEffort) {
    if (!mayAwaitAKey) {
      return false;
    }
    context.shard().effort().allow(allowedEffort);
    step();
    context.holdMatchesBack(tallies.stream().anyMatch(Tally::hasUnseenShape));
    boolean hasMatch = context.hasHeldAMatchBack();
    awaitedKey =
        tallies.stream().flatMap(each -> each.awaitedKey(hasMatch).stream()).findFirst().orElse("");
    return counting || !awaitedKey.isEmpty();
  }

  /** See {@link Tally#awaitedKey}. */
  String awaitedKey() {
    return awaitedKey;
  }

  Stream<Gap> gaps() {
    return counting
        ? Stream.empty()
        : tallies.stream()
            .flatMap(tally -> tally.gapOfOtherParts().stream())
            .distinct()
            .limit(WatchContext.MAX_GAPS_NAMED);
  }

  List<TermCount> report(Suggestions suggestions) {
    List<TermCount> counts = new ArrayList<>();
    int suggestionsLeft = MAX_SUGGESTIONS;
    for (Tally tally : reported ? tallies : List.<Tally>of()) {
      boolean suggest = !tally.wasRaised() && suggestionsLeft-- > 0;
      counts.add(
          tally.count(context.origin().isBlind(), suggest ? tally.suggestion(suggestions) : null));
    }
    return counts;
  }

  boolean havePassed(Base base) {
    return keyCounts.hasPassed(base);
  }

  void close() {
    keyCounts.close();
  }

  void save(Saver out) {
    keyCounts.save(out);
    tallies.forEach(tally -> tally.save(out));
  }

  void load(Loader in) {
    keyCounts.load(in);
    tallies.forEach(tally -> tally.load(in));
  }
}
