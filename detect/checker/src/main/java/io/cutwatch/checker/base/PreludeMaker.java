package io.cutwatch.checker.base;

import static io.cutwatch.history.HistoryDecoder.INCOMPLETE;

import io.cutwatch.checker.HistorySource;
import io.cutwatch.checker.derived.FlagsOnly;
import io.cutwatch.checker.derived.LocalTest;
import io.cutwatch.history.HistoryDecoder;
import io.cutwatch.history.HistoryFormat;
import io.cutwatch.watch.Condition;
import io.cutwatch.watch.FlagName;
import io.cutwatch.watch.Term;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns the start of each history into a prelude, and counts its intervals and changes. */
final class PreludeMaker {
  private static final int BUFFER_BYTES = 256 << 10;

  private final Base parent;
  private final HistorySource source;
  private final ByProcess conditions;
  private final ByProcess countedBefore;
  private final ByProcess recorded;
  private final Prelude.Wanted wanted;
  private final Cut cut;
  private final byte[] buffer = new byte[BUFFER_BYTES];
  private final CountsWriter counts;
  private final @Nullable Set<String> roster;
  private final Map<Condition, Map<Term, TermKeys>> keys = new HashMap<>();

  /** A history that has not grown, as most that have ended, can then keep its prelude. */
  private final boolean wantsTheSame;

  /** By the text of each shape met so far: {@link PartShape#mayBeForgotten}. */
  private final Map<String, Boolean> forgettableByShape = new HashMap<>();

  /** {@code source} has the parent's preludes. */
  PreludeMaker(
      Base parent,
      HistorySource source,
      List<Condition> conditions,
      @Nullable List<String> roster,
      Cut cut,
      CountsWriter counts,
      Forgotten forgotten) {
    this.roster = roster == null ? null : Set.copyOf(roster);
    this.cut = cut;
    this.counts = counts;
    this.parent = parent;
    this.source = source;
    wantsTheSame = parent.wasMadeFor(conditions) && forgotten.generation() == parent.generation();
    List<Condition> derived = oneForEachListOfTerms(conditions.stream());
    this.conditions = new ByProcess(derived);
    countedBefore =
        new ByProcess(oneForEachListOfTerms(conditions.stream().filter(parent::hasCounted)));
    List<Condition> recorded = conditions.stream().map(FlagsOnly::recorded).toList();
    List<Term> terms =
        Stream.concat(recorded.stream(), derived.stream())
            .flatMap(each -> each.terms().stream())
            .toList();
    for (Condition condition : recorded) {
      Map<Term, TermKeys> own = keys.computeIfAbsent(condition, first -> new HashMap<>());
      condition.terms().stream().filter(Term::selectsKeys).forEach(t -> own.put(t, new TermKeys()));
    }
    this.recorded =
        new ByProcess(
            recorded.stream()
                .distinct()
                .filter(each -> each.terms().stream().anyMatch(Term::selectsKeys))
                .toList());
    // An old value that a prelude keeps must be seen to end, as under NOT.
    Set<FlagKind> onceTests =
        flagsOf(conditions.stream().flatMap(each -> FlagsOnly.testsUnderOnce(each).stream()));
    wanted =
        new Prelude.Wanted(
            flagsOf(terms.stream()),
            flagsOf(terms, term -> term.negated() && !term.once(), onceTests),
            flagsOf(
                terms, term -> term.once() && !HistoryFormat.isGaugeFlag(term.flag()), onceTests),
            flagsOf(terms, term -> LocalTest.isNamed(term.flag()), onceTests),
            cut.silent(),
            forgotten);
  }

  /** Parts follow from the terms and orders alone, and hundreds of watches may have the same. */
  private static List<Condition> oneForEachListOfTerms(Stream<Condition> conditions) {
    Set<List<?>> seen = new HashSet<>();
    return conditions
        .map(Condition::withoutOnce)
        .map(FlagsOnly::derived)
        .filter(condition -> seen.add(List.of(condition.terms(), condition.orders())))
        .toList();
  }

  private static Set<FlagKind> flagsOf(Stream<Term> terms) {
    return terms.map(FlagKind::of).collect(Collectors.toSet());
  }

  private static Set<FlagKind> flagsOf(List<Term> terms, Predicate<Term> test, Set<FlagKind> more) {
    Set<FlagKind> all = new HashSet<>(more);
    all.addAll(flagsOf(terms.stream().filter(test)));
    return all;
  }

  /** What the cut has of a term that selects keys. */
  static final class TermKeys {
    /** How many more of its changes are now in no prelude. */
    long uncounted;

    private void take(Term term, Replay change, int sign) {
      uncounted += comesToHold(term, change.key(), change.raises()) ? sign : 0;
    }
  }

  List<TermKeys> keysByTerm(Condition given) {
    Condition condition = FlagsOnly.recorded(given);
    Map<Term, TermKeys> own = keys.getOrDefault(condition, Map.of());
    return condition.terms().stream().map(term -> own.getOrDefault(term, new TermKeys())).toList();
  }

  /** Writes the prelude of the history's part of the cut. */
  Contents.HistoryEntry write(long history, Output out) {
    Contents.HistoryEntry old = parent.entry(history);
    if (wantsTheSame
        && old != null
        && cut.bytes(history) == old.preludeBytes()
        && old.abridged() != null
        && forgettableByShape.keySet().containsAll(old.tables().keySet())) {
      byte[] prelude = parent.prelude(history);
      // The counts must hear of the keys that are still held.
      if (!Replay.raisesAKey(prelude)) {
        old.tables()
            .forEach(
                (shape, table) ->
                    counts.keep(
                        history, table, Objects.requireNonNull(forgettableByShape.get(shape))));
        long offset = out.offset();
        out.write(prelude);
        return old.at(offset);
      }
    }
    return condense(history, out);
  }

  private Contents.HistoryEntry condense(long history, Output out) {
    var replay = new Replay(source, history, cut.bytes(history), buffer);
    replay.limit(parent.length(history, 0), cut.lastTime(history));
    var prelude = new Prelude(replay, wanted, cut.newsOfSuspects(history));
    prelude.take(replay.next());

    var tables = new Tables(history, prelude.process());
    PreludeIntervals.count(parent, history, tables.uncounted(), tables);
    var intervals = new IntervalCounter(tables.shapes.values(), tables);
    intervals.take(HistoryFormat.OPEN, replay);
    List<HoldCounter> holds = holdCounters(prelude.process(), tables);
    long preludeBytes = parent.length(history, 0);
    var omitted = new Omitted(prelude.process(), parent.omittedChanges(history));
    var first = new FirstHoldsMaker(parent.firstHolds(history), replay.record);
    var parts = new PartCounts.Maker(parent.partCounts(history));
    for (int type = replay.next(); type != INCOMPLETE; type = replay.next()) {
      tables.inPrelude = replay.offset() <= preludeBytes;
      for (HoldCounter counter : holds) {
        counter.take(type, replay, tables.inPrelude);
      }
      intervals.take(type, replay);
      omitted.take(replay, 1);
      prelude.take(type);
      first.take(type, replay, tables.inPrelude);
      if (type == HistoryFormat.RAISE_KEY) {
        parts.takeRaisedKey(replay);
      }
      if (!first.wantsReceive()) {
        prelude.skipReceives();
      }
    }
    holds.forEach(HoldCounter::finish);
    byte[] condensed = prelude.finish();
    for (Replay kept = Replay.of(condensed); kept.next() != INCOMPLETE; ) {
      omitted.take(kept, -1);
    }
    long offset = out.offset();
    out.write(condensed);
    HistoryDecoder last = replay.record;
    var cutoff =
        new Cutoff(
            history,
            prelude.process(),
            parent.cutoff(history).offset() + replay.offset() - parent.length(history, 0),
            last.time(),
            last.position(),
            last.wall(),
            Math.max(prelude.lastEvent(), parent.cutoff(history).lastEvent()));
    return new Contents.HistoryEntry(
        cutoff,
        offset,
        condensed.length,
        tables.numbers,
        omitted.changes,
        omitted.abridged(parent.abridgement(history).kinds()),
        first.finish(),
        parts.finish());
  }

  private List<HoldCounter> holdCounters(String process, Tables tables) {
    Set<String> seen = new HashSet<>();
    return conditions.about(process).stream()
        .flatMap(condition -> condition.terms().stream())
        .filter(
            term ->
                term.countsHolds()
                    && term.appliesTo(process)
                    && seen.add(HoldCounter.tableOf(term)))
        .map(term -> new HoldCounter(term, tables.history, parent, counts, tables.numbers))
        .toList();
  }

  /** One history's tables of {@link Counts}. A shape gets its table with its first count. */
  private final class Tables implements IntervalCounter.Totals {
    final long history;
    final Map<String, PartShape> shapes = new LinkedHashMap<>();
    final Map<String, Long> numbers;
    final IdentityHashMap<PartShape, Long> byShape = new IdentityHashMap<>();

    /** The parent's prelude is being read again, whose intervals have been counted. */
    boolean inPrelude;

    /** The shapes for which the parent has counted its prelude's intervals too. */
    final Set<String> whole;

    Tables(long history, String process) {
      this.history = history;
      whole = new HashSet<>(parent.hasWholeCounts() ? parent.tables(history).keySet() : Set.of());
      countedBefore
          .about(process)
          .forEach(each -> PartShape.of(each, process).forEach(s -> whole.add(s.text())));
      for (Condition condition : conditions.about(process)) {
        PartShape.of(condition, process).forEach(shape -> shapes.putIfAbsent(shape.text(), shape));
      }
      shapes.forEach((text, shape) -> forgettableByShape.put(text, shape.mayBeForgotten()));
      numbers = new HashMap<>(parent.tables(history));
      numbers.keySet().retainAll(shapes.keySet());
      numbers.forEach(
          (text, table) ->
              counts.keep(
                  history, table, Objects.requireNonNull(shapes.get(text)).mayBeForgotten()));
    }

    @Override
    public void add(PartShape shape, List<String> binding, long more) {
      if (!inPrelude) {
        counts.add(history, tableOf(shape), PartShape.spell(binding), more);
      } else if (shape.mayBeForgotten()) {
        counts.stillHeld(binding);
      }
    }

    @Override
    public void addOne(PartShape shape, long key) {
      if (!inPrelude) {
        counts.addOne(history, tableOf(shape), key);
      } else {
        IntervalCounter.Totals.super.addOne(shape, key);
      }
    }

    List<PartShape> uncounted() {
      return shapes.values().stream().filter(shape -> !whole.contains(shape.text())).toList();
    }

    private long tableOf(PartShape shape) {
      return byShape.computeIfAbsent(
          shape,
          first ->
              numbers.computeIfAbsent(
                  shape.text(), absent -> counts.newTable(shape.mayBeForgotten())));
    }
  }

  /** Counts one history's changes up, and those of its new prelude down. */
  private final class Omitted {
    final Map<FlagKind, List<Map.Entry<Term, TermKeys>>> terms = new HashMap<>();
    final ByKind<List<Map.Entry<Term, TermKeys>>> termsByKind =
        new ByKind<>(flag -> terms.getOrDefault(flag, List.of()));
    long[] changes;

    /** By {@link Replay#kind}. Those of further holds count too, and omissions do not. */
    long[] records = {};

    Omitted(String process, long[] before) {
      changes = before.clone();
      for (Condition condition : recorded.about(process)) {
        for (Map.Entry<Term, TermKeys> term :
            Objects.requireNonNull(keys.get(condition)).entrySet()) {
          if (condition.applies(term.getKey(), process)
              && !term.getKey().leavesOut(process, roster)) {
            terms.computeIfAbsent(FlagKind.of(term.getKey()), flag -> new ArrayList<>()).add(term);
          }
        }
      }
    }

    BitSet abridged(BitSet before) {
      var kinds = (BitSet) before.clone();
      IntStream.range(0, records.length).filter(kind -> records[kind] != 0).forEach(kinds::set);
      return kinds;
    }

    void take(Replay replay, int sign) {
      if (!replay.isChange()) {
        return;
      }
      int kind = replay.kind();
      records = kind < records.length ? records : Arrays.copyOf(records, 2 * kind + 1);
      records[kind] += replay.isOmission() ? 0 : sign;
      if (replay.isOfAFurtherHold()) {
        return;
      }
      FlagKind flag = replay.flag();
      int index =
          Base.indexOfChanges((int) replay.record.argument(), flag.keyed(), replay.raises());
      changes = index < changes.length ? changes : Arrays.copyOf(changes, index + 1);
      changes[index] += sign;
      for (Map.Entry<Term, TermKeys> term : termsByKind.of(replay)) {
        term.getValue().take(term.getKey(), replay, sign);
      }
    }
  }

  private static boolean comesToHold(Term term, String key, boolean raised) {
    return term.negated() != raised && term.isAbout(new FlagName(term.flag(), key));
  }
}
