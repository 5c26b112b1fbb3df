package io.cutwatch.checker.base;

import io.cutwatch.checker.HistorySource;
import io.cutwatch.model.RunFacts;
import io.cutwatch.watch.Condition;
import io.cutwatch.watch.ConditionParser;
import java.util.ArrayList;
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
    var preludeMaker =
        new PreludeMaker(parent, source, List.copyOf(conditions.values()), roster, cut, writer);

    Map<Long, Contents.HistoryEntry> histories = new LinkedHashMap<>();
    boolean droppedTables = false;
    for (long history : lengths.keySet()) {
      if (cut.bytes(history) > 0) {
        var entry = preludeMaker.condense(history, out);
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
          watches.put(watch, new Contents.WatchEntry(id, coverage, uncounted, sights));
        });
    long hidden = Math.max(parent.hiddenThrough(), cut.hiddenThrough());
    Map<Long, Long> untraced = new TreeMap<>(cut.untraced());
    parent.untraced().forEach((history, time) -> untraced.merge(history, time, Math::max));
    out.write(
        new Contents(
                true,
                hidden,
                parent.hasUnnamedLosses(),
                untraced,
                parent.keepsFirstNews(),
                counts,
                histories,
                watches)
            .encode(out.offset()));
    return counts.layers().stream()
        .map(CountLayer::base)
        .filter(base -> base != CountLayer.OWN_BASE)
        .collect(Collectors.toSet());
  }
}
