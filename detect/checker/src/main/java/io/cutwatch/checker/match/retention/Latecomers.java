package io.cutwatch.checker.match.retention;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.cutwatch.checker.base.Base;
import io.cutwatch.checker.base.Cutoff;
import io.cutwatch.checker.base.FirstHolds;
import io.cutwatch.checker.base.WatchCoverage;
import io.cutwatch.checker.index.EventCursor;
import io.cutwatch.checker.index.FlagNames;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.RunIndex.FirstRaise;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.elimination.HistoryChoices;
import io.cutwatch.checker.match.pattern.Pattern;
import io.cutwatch.model.Arming;
import io.cutwatch.watch.Condition;
import io.cutwatch.watch.Name;
import io.cutwatch.watch.Term;
import io.cutwatch.watch.Variable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the intervals whose matches in a base's cut are known, though they were trimmed. Such a
 * <em>latecomer</em> is a process's first interval of a flag and key, which began before the
 * process had heard anything, and which does not end in the cut. No interval in the cut precedes it
 * or follows it. So under a watch of two terms it matches each of the base's {@link FirstHolds},
 * and those matches are the earliest of their instances.
 */
public final class Latecomers {
  /** The start of a latecomer. The key is empty for a flag without keys. */
  record Rise(Timeline process, int flag, String key, long wall) {}

  private record Raiser(Timeline process, int flag) {}

  private final RunIndex run;
  private final Base base;
  private final Condition condition;
  private final List<String> named;
  private final boolean decidable;
  private final Map<Long, Long> vouched;
  private final List<Rise> found = new ArrayList<>();
  private final Map<Raiser, Set<String>> keysFound = new HashMap<>();

  /** For those that may yet raise a further key before they hear anything, the next event. */
  private final Map<Raiser, EventCursor> unheard = new LinkedHashMap<>();

  private long scannedVersion = -1;
  private int raisesSeen;

  Latecomers(RunIndex run, Base base, Arming arming, Condition condition) {
    this.run = run;
    this.base = base;
    this.condition = condition;
    vouched = base.coverage(arming).vouched();
    named =
        condition.terms().stream()
            .flatMap(term -> Pattern.namedBy(term.process(), List.of()).stream())
            .distinct()
            .toList();
    decidable =
        !base.isEmpty()
            && base.hiddenThrough() == 0
            && base.generation() == 0
            && base.covers(arming)
            && arming.spec().sinceMicros() == null
            && isPlainPair(condition)
            && condition.terms().stream().allMatch(this::hasAllFirstHolds);
  }

  /** Each new base asks this of every watch, while no detection can be made. */
  private boolean hasAllFirstHolds(Term term) {
    for (Cutoff at : base.cutoffs()) {
      if (condition.applies(term, at.process()) && holdsOf(at.history(), term) == null) {
        return false;
      }
    }
    return true;
  }

  private static boolean isPlainPair(Condition condition) {
    return condition.terms().size() == 2
        && !condition.hasGauges()
        && !condition.hasOnce()
        && condition.slackMicros() == null
        && !condition.whileAlive()
        && condition.terms().stream()
            .allMatch(
                term ->
                    !term.negated()
                        && (term.process() instanceof Name || term.process() instanceof Variable));
  }

  private List<Term> termsOn(String process) {
    return condition.terms().stream().filter(term -> condition.applies(term, process)).toList();
  }

  /** Whether they are matched. That can cease, when ever more processes share a name. */
  public boolean areMatched() {
    return decidable && !HistoryChoices.hasTooManyCasts(run, named);
  }

  public boolean areNone() {
    return !decidable || all().isEmpty() || !areMatched();
  }

  /** The rises that start them, in the order in which those were read. */
  List<Rise> all() {
    for (; decidable && raisesSeen < run.firstRaises().size(); raisesSeen++) {
      FirstRaise first = run.firstRaises().get(raisesSeen);
      termsOn(first.timeline().process()).stream()
          .filter(term -> flagOf(term) == first.flag())
          .findAny()
          .ifPresent(term -> consider(first, term));
    }
    if (scannedVersion != run.version()) {
      scannedVersion = run.version();
      unheard.entrySet().removeIf(each -> !scan(each.getKey(), each.getValue()));
    }
    return found;
  }

  private void consider(FirstRaise first, Term term) {
    Timeline process = first.timeline();
    var raiser = new Raiser(process, first.flag());
    Map<String, FirstHolds.Hold> inCut = holdsOf(process.history(), term);
    boolean keyed = term.key() != null;
    // The base kept all that such a process can match, and looking for its keys costs a scan.
    boolean reckonedWith = vouched.getOrDefault(process.history(), 0L) == WatchCoverage.FOR_GOOD;
    if (inCut == null || process.breaks().isForked() || (keyed && reckonedWith)) {
      return;
    }
    inCut.forEach(
        (key, hold) -> {
          if (hold.heardNothing() && hold.end() == null) {
            add(raiser, key, hold.startWall());
          }
        });
    if (!requireNonNull(base.firstHolds(process.history())).heardNothing()) {
      return;
    }
    if (keyed) {
      unheard.put(raiser, new EventCursor(process, base.cutoff(process.history()).position()));
      scannedVersion = -1;
    } else if (inCut.isEmpty() && hasHeardNothing(process, first.time())) {
      add(raiser, "", process.wallAt(first.time()));
    }
  }

  /** Returns whether later events may start a further one. */
  private boolean scan(Raiser raiser, EventCursor event) {
    Timeline process = raiser.process;
    Set<String> inCut = keysInCut(process, raiser.flag).keySet();
    for (; event.hasNext(); event.skip()) {
      if (event.raises() && event.flag() == raiser.flag) {
        String key = event.key().text();
        Set<String> keys = keysFound.getOrDefault(raiser, Set.of());
        if (!inCut.contains(key) && !keys.contains(key)) {
          if (keys.size() >= FirstHolds.MAX_KEYS || !hasHeardNothing(process, event.time())) {
            return false;
          }
          add(raiser, key, event.wall());
        }
      }
    }
    return true;
  }

  private void add(Raiser raiser, String key, long wall) {
    keysFound.computeIfAbsent(raiser, first -> new HashSet<>()).add(key);
    found.add(new Rise(raiser.process, raiser.flag, key, wall));
  }

  private @Nullable Map<String, FirstHolds.Hold> holdsOf(long history, Term term) {
    FirstHolds inCut = base.firstHolds(history);
    return inCut == null ? null : inCut.of(term.flag(), term.key() != null);
  }

  /**
   * Whether this rise has lost no match to the cut. A flag that had a latecomer at an earlier base
   * has not either, unless the process has since died, and so may have been given up.
   */
  boolean covers(Timeline process, EventCursor rise) {
    if (!areMatched()) {
      return false;
    }
    String key = rise.key().text();
    FirstHolds.Hold hold = keysInCut(process, rise.flag()).get(key);
    return keysOf(process, rise.flag()).contains(key)
        || (hold != null && hold.heardNothing() && process.breaks().lastSplit(rise.time()) == 0);
  }

  private Map<String, FirstHolds.Hold> keysInCut(Timeline process, int flag) {
    FirstHolds inCut = base.firstHolds(process.history());
    return requireNonNullElse(
        inCut == null ? null : inCut.of(run.flagNames().name(flag), FlagNames.isKeyed(flag)),
        Map.of());
  }

  /** The flag's keys that have their latecomer on the process. */
  private Set<String> keysOf(Timeline process, int flag) {
    return areMatched() && !all().isEmpty()
        ? keysFound.getOrDefault(new Raiser(process, flag), Set.of())
        : Set.of();
  }

  /** Whether a flag without keys has its latecomer on the process. */
  boolean hasWhole(Timeline process, int flag) {
    return !FlagNames.isKeyed(flag) && !keysOf(process, flag).isEmpty();
  }

  boolean hasAnyOn(Timeline process) {
    return termsOn(process.process()).stream().anyMatch(t -> !keysOf(process, flagOf(t)).isEmpty());
  }

  /** Whether {@link #hasWhole} holds for every term that the process could fill. */
  boolean fillsEveryTerm(Timeline process) {
    return hasAnyOn(process)
        && termsOn(process.process()).stream().allMatch(term -> hasWhole(process, flagOf(term)));
  }

  private int flagOf(Term term) {
    return run.flagNames().find(term.flag(), term.key() != null);
  }

  /** For a process that had heard nothing in the cut. */
  private boolean hasHeardNothing(Timeline process, long by) {
    return !process.breaks().isTainted(by)
        && process.breaks().firstHole() > by
        && !hasHeardSinceCut(process, by);
  }

  private boolean hasHeardSinceCut(Timeline process, long by) {
    return process.lastReceive(base.cutoff(process.history()).time(), by).isPresent();
  }
}
