package io.cutwatch.checker.match;

import io.cutwatch.checker.base.Base;
import io.cutwatch.checker.base.FirstHolds;
import io.cutwatch.checker.index.ReceiveWindow;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.RunIndex.FirstRaise;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.model.Arming;
import io.cutwatch.watch.Condition;
import io.cutwatch.watch.Name;
import io.cutwatch.watch.Term;
import io.cutwatch.watch.Variable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the intervals whose matches in a base's cut are known, though they were trimmed. Such a
 * <em>latecomer</em> is a process's first interval of a flag, which began before the process had
 * heard anything, and which does not end in the cut. No interval in the cut precedes it or follows
 * it. So under a watch of two plain flags it matches each of the base's {@link FirstHolds}, and
 * those matches are the earliest of their instances.
 */
final class Latecomers {
  private final RunIndex run;
  private final Base base;
  private final Condition condition;
  private final List<String> named;
  private final boolean decidable;
  private final List<FirstRaise> found = new ArrayList<>();
  private final Map<Timeline, Set<Integer>> flagsByProcess = new HashMap<>();
  private int raisesSeen;

  Latecomers(RunIndex run, Base base, Arming arming, Condition condition) {
    this.run = run;
    this.base = base;
    this.condition = condition;
    named =
        condition.terms().stream()
            .flatMap(term -> Pattern.namedBy(term.process(), List.of()).stream())
            .distinct()
            .toList();
    decidable =
        !base.isEmpty()
            && base.hiddenThrough() == 0
            && base.covers(arming)
            && arming.spec().sinceMicros() == null
            && isPlainPair(condition)
            && base.cutoffs().stream()
                .filter(at -> !termsOn(at.process()).isEmpty())
                .allMatch(at -> base.firstHolds(at.history()) != null);
  }

  private static boolean isPlainPair(Condition condition) {
    return condition.terms().size() == 2
        && condition.slackMicros() == null
        && !condition.whileAlive()
        && condition.terms().stream()
            .allMatch(
                term ->
                    !term.negated()
                        && term.key() == null
                        && (term.process() instanceof Name || term.process() instanceof Variable));
  }

  private List<Term> termsOn(String process) {
    return condition.terms().stream().filter(term -> condition.applies(term, process)).toList();
  }

  /** Whether they are matched. That can cease, when ever more processes share a name. */
  boolean areMatched() {
    return decidable && !HistoryChoices.hasTooManyCasts(run, named);
  }

  /** The rises that start them, in the order in which those were read. */
  List<FirstRaise> all() {
    for (; decidable && raisesSeen < run.firstRaises().size(); raisesSeen++) {
      FirstRaise rise = run.firstRaises().get(raisesSeen);
      for (Term term : condition.terms()) {
        if (flagOf(term) == rise.flag()
            && condition.applies(term, rise.timeline().process())
            && startsOne(rise, term.flag())
            && flagsByProcess
                .computeIfAbsent(rise.timeline(), p -> new HashSet<>())
                .add(rise.flag())) {
          found.add(rise);
        }
      }
    }
    return found;
  }

  /** The flags whose every instance with this process has lost no match to the cut. */
  Set<Integer> flagsOf(Timeline process) {
    return areMatched() && !all().isEmpty()
        ? flagsByProcess.getOrDefault(process, Set.of())
        : Set.of();
  }

  /** Whether {@link #flagsOf} has the flag of every term that the process could fill. */
  boolean fillsEveryTerm(Timeline process) {
    Set<Integer> flags = flagsOf(process);
    return !flags.isEmpty()
        && termsOn(process.process()).stream().map(this::flagOf).allMatch(flags::contains);
  }

  private int flagOf(Term term) {
    return run.flagNames().find(term.flag(), false);
  }

  private boolean startsOne(FirstRaise rise, String flag) {
    Timeline process = rise.timeline();
    FirstHolds inCut = base.firstHolds(process.history());
    if (inCut == null || process.breaks().isForked()) {
      return false;
    }
    FirstHolds.Hold hold = inCut.byFlag().get(flag);
    if (hold != null) {
      return hold.heardNothing() && hold.end() == null;
    }
    return inCut.heardNothing()
        && !process.breaks().isTainted(rise.time())
        && process.breaks().firstHole() > rise.time()
        && !hasHeardSinceCut(process, rise.time());
  }

  private boolean hasHeardSinceCut(Timeline process, long by) {
    for (long time = by; time > base.cutoff(process.history()).time(); ) {
      ReceiveWindow receives = process.receivesBy(time);
      if (receives.lastBy(time) > receives.first()) {
        return true;
      }
      time = receives.startTime();
    }
    return false;
  }
}
