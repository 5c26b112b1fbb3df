package io.cutwatch.checker.base;

import static io.cutwatch.history.HistoryDecoder.INCOMPLETE;
import static io.cutwatch.probe.internal.HistoryFormat.GAP;
import static io.cutwatch.probe.internal.HistoryFormat.RESTART;
import static io.cutwatch.probe.internal.HistoryFormat.RESUME;

import io.cutwatch.checker.HistorySource;
import io.cutwatch.history.HistoryDecoder;
import io.cutwatch.watch.Condition;
import io.cutwatch.watch.Name;
import io.cutwatch.watch.Term;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Turns the start of each history into a prelude, and counts what the preludes leave out. */
final class Condenser {
  private static final int BUFFER_BYTES = 256 << 10;

  private final Base parent;
  private final HistorySource source;
  private final List<Condition> conditions;
  private final Prelude.Wanted wanted;
  private final CountsWriter counts;
  private final Map<Term, long[]> uncounted = new HashMap<>();

  /**
   * {@code source} has the parent's preludes. Nothing more will be heard from the {@code silent}.
   */
  Condenser(
      Base parent,
      HistorySource source,
      List<Condition> conditions,
      Set<Long> silent,
      CountsWriter counts) {
    this.counts = counts;
    this.parent = parent;
    this.source = source;
    this.conditions = conditions;
    conditions.forEach(each -> each.terms().forEach(term -> uncounted.put(term, new long[1])));
    Set<Term> terms = uncounted.keySet();
    wanted =
        new Prelude.Wanted(
            flagsOf(terms.stream()), flagsOf(terms.stream().filter(Term::negated)), silent);
  }

  private static Set<FlagKind> flagsOf(Stream<Term> terms) {
    return terms.map(FlagKind::of).collect(Collectors.toSet());
  }

  /** Of the changes that make the term hold, how many the parent showed and the preludes do not. */
  long uncounted(Term term) {
    return uncounted.getOrDefault(term, new long[1])[0];
  }

  /**
   * Condenses so many bytes into {@code out}.
   *
   * @param receives where those to keep end, in ascending order
   */
  Contents.HistoryEntry condense(long history, long bytes, long[] receives, Output out) {
    var replay = new Replay(source, history, bytes, BUFFER_BYTES);
    var prelude = new Prelude(replay, wanted, receives);
    prelude.take(replay.next());
    Replay.Receives ignored = (peer, heardAt, sentAt) -> prelude.ignores(peer);
    var tables = new Tables(history, prelude.process());
    count(
        replay,
        prelude.process(),
        tables,
        1,
        type -> {
          prelude.take(type);
          replay.skip(ignored);
        });
    byte[] condensed = prelude.finish();
    HistorySource again =
        (id, at, into, size) -> System.arraycopy(condensed, (int) at, into, 0, size);
    var kept = new Replay(again, history, condensed.length, BUFFER_BYTES);
    count(kept, prelude.process(), tables, -1, type -> {});

    long offset = out.offset();
    out.write(condensed);
    HistoryDecoder last = replay.record;
    var cutoff =
        new Cutoff(
            history,
            prelude.process(),
            parent.cutoff(history).offset() + bytes - parent.length(history, 0),
            last.time(),
            last.position(),
            last.wall(),
            Math.max(prelude.lastEvent(), parent.cutoff(history).lastEvent()));
    return new Contents.HistoryEntry(cutoff, offset, condensed.length, tables.numbers);
  }

  /** One history's tables of {@link Counts}. A shape gets its table with its first count. */
  private final class Tables {
    final long history;
    final Map<String, PartShape> shapes = new LinkedHashMap<>();
    final Map<String, Long> numbers;

    Tables(long history, String process) {
      this.history = history;
      for (Condition condition : conditions) {
        PartShape.of(condition, process).forEach(shape -> shapes.putIfAbsent(shape.text(), shape));
      }
      numbers = new HashMap<>(parent.tables(history));
      numbers.keySet().retainAll(shapes.keySet());
      numbers.values().forEach(table -> counts.keep(history, table));
    }

    void add(PartShape shape, List<String> binding, long more) {
      long table = numbers.computeIfAbsent(shape.text(), absent -> counts.newTable());
      counts.add(history, table, PartShape.spell(binding), more);
    }
  }

  private void count(Replay replay, String process, Tables tables, int sign, IntConsumer alsoTo) {
    var intervals =
        new IntervalCounter(
            tables.shapes.values(),
            (shape, binding, more) -> tables.add(shape, binding, sign * more));
    Map<FlagKind, List<Map.Entry<Term, long[]>>> terms = new HashMap<>();
    for (Map.Entry<Term, long[]> term : uncounted.entrySet()) {
      if (term.getKey().appliesTo(process)) {
        terms.computeIfAbsent(FlagKind.of(term.getKey()), flag -> new ArrayList<>()).add(term);
      }
    }
    for (int type = replay.next(); type != INCOMPLETE; type = replay.next()) {
      if (type == GAP || type == RESUME || type == RESTART) {
        intervals.split(type);
      } else if (replay.isChange()) {
        FlagKind flag = replay.flag();
        String key = replay.key();
        intervals.change(flag, key, replay.raises());
        for (Map.Entry<Term, long[]> term : terms.getOrDefault(flag, List.of())) {
          term.getValue()[0] += comesToHold(term.getKey(), key, replay.raises()) ? sign : 0;
        }
      }
      alsoTo.accept(type);
    }
  }

  private static boolean comesToHold(Term term, String key, boolean raised) {
    return term.negated() != raised
        && !(term.key() instanceof Name name && !name.text().equals(key));
  }
}
