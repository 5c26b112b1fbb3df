package io.cutwatch.checker.match.results;

import io.cutwatch.checker.base.Base;
import io.cutwatch.checker.index.Effort;
import io.cutwatch.checker.index.EventCursor;
import io.cutwatch.checker.index.FlagNames;
import io.cutwatch.checker.index.Key;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.elimination.Shard;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.watch.Condition;
import io.cutwatch.watch.Name;
import io.cutwatch.watch.Term;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Counts how often each of a watch's terms with a literal key came to hold. The index counts only
 * whole flags, so this scans each process's events, once for all the terms.
 */
public final class KeyCounts {
  /** The change that makes a term hold. */
  private record Onset(int flag, Key key, boolean raises) {}

  /**
   * The onsets on one process, from its first raise of the flag. A late roster may leave it out.
   */
  private static final class Counter {
    final RunIndex.FirstRaise since;
    long onsets;

    Counter(RunIndex.FirstRaise since) {
      this.since = since;
    }
  }

  private record Scan(EventCursor cursor, Map<Onset, Counter> counters) {}

  private final RunIndex run;
  private final Effort effort;
  private final Condition condition;
  private final Map<String, List<Term>> termsByFlag = new HashMap<>();
  private final Map<Term, List<Counter>> countersByTerm = new HashMap<>();
  private final Map<Timeline, Scan> scans = new LinkedHashMap<>();
  private final BitSet scannedFlags = new BitSet();
  private int firstRaisesSeen;

  public KeyCounts(Shard shard, Condition condition, List<Term> terms) {
    run = shard.run();
    effort = shard.effort();
    this.condition = condition;
    terms.stream()
        .filter(term -> term.key() instanceof Name)
        .distinct()
        .forEach(
            term -> termsByFlag.computeIfAbsent(term.flag(), f -> new ArrayList<>()).add(term));
  }

  /** Returns whether the effort ran out before the counts were up to date. */
  public boolean step() {
    while (!termsByFlag.isEmpty() && firstRaisesSeen < run.firstRaises().size()) {
      if (effort.exhausted()) {
        return true;
      }
      followNext();
    }
    for (Scan scan : scans.values()) {
      for (EventCursor event = scan.cursor; event.hasNext(); event.skip()) {
        if (effort.exhausted()) {
          return true;
        }
        effort.spend(1);
        if (scannedFlags.get(event.flag())) {
          count(scan, event);
        }
      }
    }
    return false;
  }

  private static void count(Scan scan, EventCursor change) {
    Counter counter = scan.counters.get(new Onset(change.flag(), change.key(), change.raises()));
    if (counter != null && change.time() >= counter.since.time()) {
      counter.onsets++;
    }
  }

  private void followNext() {
    RunIndex.FirstRaise first = run.firstRaises().get(firstRaisesSeen++);
    Timeline process = first.timeline();
    List<Term> terms = termsOn(first.flag());
    effort.spend(1L + terms.size());
    for (Term term : terms) {
      if (term.key() instanceof Name key && condition.applies(term, process.process())) {
        Scan scan =
            scans.computeIfAbsent(
                process,
                p -> new Scan(EventCursor.after(p, first.time() - 1), new LinkedHashMap<>()));
        var onset = new Onset(first.flag(), Key.of(key.text()), !term.negated());
        Counter counter = scan.counters.computeIfAbsent(onset, added -> new Counter(first));
        countersByTerm.computeIfAbsent(term, added -> new ArrayList<>()).add(counter);
        scannedFlags.set(first.flag());
      }
    }
  }

  private List<Term> termsOn(int flag) {
    return FlagNames.isKeyed(flag)
        ? termsByFlag.getOrDefault(run.flagNames().name(flag), List.of())
        : List.of();
  }

  /** 0 for a term with no literal key. */
  long of(Term term) {
    Set<String> roster = run.roster();
    return countersByTerm.getOrDefault(term, List.of()).stream()
        .filter(counter -> !term.leavesOut(counter.since.timeline().process(), roster))
        .mapToLong(counter -> counter.onsets)
        .sum();
  }

  public boolean hasPassed(Base base) {
    return termsByFlag.isEmpty()
        || (run.firstRaisesIn(base, firstRaisesSeen)
                .allMatch(first -> termsOn(first.flag()).isEmpty())
            && scans.values().stream().allMatch(scan -> scan.cursor.hasPassed(base)));
  }

  public void save(Saver out) {
    out.put(firstRaisesSeen);
    for (Scan scan : scans.values()) {
      scan.cursor.save(out);
      scan.counters.values().forEach(counter -> out.put(counter.onsets));
    }
  }

  public void load(Loader in) {
    for (int seen = in.nextInt(); firstRaisesSeen < seen; ) {
      followNext();
    }
    for (Scan scan : scans.values()) {
      scan.cursor.load(in);
      scan.counters.values().forEach(counter -> counter.onsets = in.nextLong());
    }
  }
}
