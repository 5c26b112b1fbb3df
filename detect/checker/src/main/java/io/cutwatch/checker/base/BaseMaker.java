package io.cutwatch.checker.base;

import io.cutwatch.checker.HistorySource;
import io.cutwatch.checker.derived.FlagsOnly;
import io.cutwatch.model.RunFacts;
import io.cutwatch.watch.Condition;
import io.cutwatch.watch.ConditionParser;
import io.cutwatch.watch.Term;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Makes the next base from an earlier one and the histories since. It reads those once, or twice if
 * the cut takes a search, and holds the flags of one history at a time. What it writes follows what
 * has changed since.
 */
public final class BaseMaker {
  private final Base parent;
  private final HistorySource source;
  private final Map<Long, Long> lengths = new TreeMap<>();
  private final List<Needs> needs;
  private final @Nullable List<String> roster;
  private final Cut cut;
  private Set<Long> leaving = Set.of();

  /**
   * Finds the cut.
   *
   * @param confirmed the lengths of the histories in the store
   * @param needs of checkers that go by the newest base, and that between them check all of the
   *     run's watches
   */
  public BaseMaker(
      Base parent,
      HistorySource stored,
      Map<Long, Long> confirmed,
      RunFacts facts,
      List<Needs> needs) {
    this.parent = parent;
    this.needs = needs;
    roster = facts.roster();
    source = parent.over(stored);
    parent.cutoffs().forEach(at -> lengths.put(at.history(), parent.length(at.history(), 0)));
    confirmed.forEach((history, length) -> lengths.put(history, parent.length(history, length)));
    lengths.keySet().removeIf(parent.forgotten()::has);
    var lost =
        facts.losses().stream()
            .map(RunFacts.Loss::history)
            .filter(Objects::nonNull)
            .collect(Collectors.toSet());
    Cut offered = LamportCut.offeredBy(needs, parent, confirmed, this::spare);
    cut =
        offered != null && lost.isEmpty()
            ? offered
            : new ConsistentCut(parent, source, lengths, this::spare, lost, ended());
  }

  private Set<Long> ended() {
    return needs.stream().flatMap(checker -> checker.ended().stream()).collect(Collectors.toSet());
  }

  private long spare(long history) {
    return needs.stream()
        .mapToLong(checker -> checker.spare().getOrDefault(history, 0L))
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /**
   * The new base is to forget these histories. It must be the parent's successor, every checker
   * must find them {@link Needs#forgettable}, and no process may be able to go on with one.
   */
  public void forget(Set<Long> histories) {
    leaving = histories;
  }

  /** Whether the cut is beyond the parent's. */
  public boolean advances() {
    return cut.advances();
  }

  /** Whether the cut has all of another base's. If not, some watches start again. */
  public boolean reaches(Base other) {
    return other.number() == parent.number()
        || other.cutoffs().stream()
            .allMatch(
                at ->
                    cut.lastTime(at.history()) > at.time()
                        && cut.bytes(at.history()) >= parent.length(at.history(), at.offset()));
  }

  /** The late histories that held the cut back. */
  public List<Needs.Hold> holds() {
    return cut.holds();
  }

  /**
   * Hands over the base's bytes, in order.
   *
   * @param watchIds by key, the id of each arming of the run's watches
   * @return the numbers of the earlier bases whose bytes must be kept for as long as this one
   */
  public Set<Long> write(Map<String, Long> watchIds, Forgetting forgetting, Consumer<byte[]> sink) {
    Map<String, WatchCoverage> coverages = new TreeMap<>();
    for (Needs checker : needs) {
      checker.coverages().forEach(own -> coverages.merge(own.watch(), own, WatchCoverage::and));
    }
    coverages.keySet().retainAll(watchIds.keySet());
    Map<String, Condition> conditions = new TreeMap<>();
    coverages.forEach(
        (watch, own) -> conditions.put(watch, ConditionParser.parse(own.condition())));

    var out = new Output(sink);
    CountsWriter writer = parent.nextCounts(forgetting, out);
    Forgotten forgotten = forgottenAfter(coverages.values());
    var preludeMaker =
        new PreludeMaker(
            parent, source, List.copyOf(conditions.values()), roster, cut, writer, forgotten);

    Map<Long, Contents.HistoryEntry> histories = new LinkedHashMap<>();
    boolean droppedTables = !leaving.isEmpty();
    boolean keepsFirstNews = parent.keepsFirstNews();
    for (long history : lengths.keySet()) {
      if (leaving.contains(history)) {
        keepsFirstNews &= !cut.leaveOutNewsOf(history);
      } else if (cut.bytes(history) > 0) {
        var entry = preludeMaker.write(history, out);
        histories.put(history, entry);
        droppedTables |= !entry.tables().keySet().containsAll(parent.tables(history).keySet());
      }
    }
    Counts counts = writer.finish(droppedTables, Contents.latestWall(histories));
    Map<String, Contents.WatchEntry> watches = new LinkedHashMap<>();
    watchIds.forEach(
        (watch, id) -> {
          WatchCoverage coverage = Objects.requireNonNull(coverages.get(watch), watch);
          Condition condition = Objects.requireNonNull(conditions.get(watch));
          long[] before = parent.uncounted(condition);
          List<Long> uncounted = new ArrayList<>();

          for (PreludeMaker.TermKeys more : preludeMaker.keysByTerm(condition)) {
            uncounted.add(before[uncounted.size()] + more.uncounted);
          }
          var sights = parent.blindness(condition).map(Blindness::firstSights).orElse(Map.of());
          watches.put(
              watch,
              new Contents.WatchEntry(
                  id, coverage.without(forgotten), uncounted, forgotten.strikeFrom(sights)));
        });
    long hidden = Math.max(parent.hiddenThrough(), cut.hiddenThrough());
    Map<Long, Long> untraced = new TreeMap<>(cut.untraced());
    parent.untraced().forEach((history, time) -> untraced.merge(history, time, Math::max));
    out.write(
        new Contents(
                true,
                hidden,
                parent.hasUnnamedLosses(),
                forgotten.strikeFrom(untraced),
                keepsFirstNews,
                counts,
                histories,
                watches,
                forgotten)
            .encode(out.offset()));
    return counts.layers().stream()
        .map(CountLayer::base)
        .filter(base -> base != CountLayer.OWN_BASE)
        .collect(Collectors.toSet());
  }

  private Forgotten forgottenAfter(Collection<WatchCoverage> watches) {
    Forgotten before = parent.forgotten();
    if (leaving.isEmpty()) {
      return before;
    }
    List<Cutoff> ends = leaving.stream().sorted().map(parent::cutoff).toList();
    List<Remnant> remnants = ends.stream().map(end -> new Remnant(parent, end.history())).toList();
    Set<String> names = roster == null ? null : Set.copyOf(roster);
    Map<String, List<Forgotten.Totals>> totals = new TreeMap<>();
    for (WatchCoverage watch : watches) {
      Condition given = ConditionParser.parse(watch.condition());
      Condition condition = FlagsOnly.recorded(given);
      List<Forgotten.Totals> byTerm = new ArrayList<>();
      for (Term term : condition.terms()) {
        Forgotten.Totals sum = before.totalsOf(given, byTerm.size());
        for (int i = 0; i < ends.size(); i++) {
          String process = ends.get(i).process();
          if (condition.applies(term, process) && !term.leavesOut(process, names)) {
            sum = sum.plus(remnants.get(i).totalsOf(term));
          }
        }
        byTerm.add(sum);
      }
      if (!byTerm.stream().allMatch(Forgotten.Totals.NONE::equals)) {
        totals.put(watch.condition(), byTerm);
      }
    }
    return before.and(parent.number() + 1, ends, totals);
  }
}
