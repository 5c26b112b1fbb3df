package io.cutwatch.checker.match.retention;

import static java.util.Objects.requireNonNull;

import io.cutwatch.checker.base.Base;
import io.cutwatch.checker.base.PartsSeen;
import io.cutwatch.checker.base.Remnant;
import io.cutwatch.checker.causality.Cone;
import io.cutwatch.checker.derived.FlagsOnly;
import io.cutwatch.checker.index.Breaks;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.history.Caveats;
import io.cutwatch.model.Clocks;
import io.cutwatch.model.ForgottenIds;
import io.cutwatch.watch.AtLeast;
import io.cutwatch.watch.Condition;
import io.cutwatch.watch.KeyParts;
import io.cutwatch.watch.Term;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Deque;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Finds the processes that a run can forget without changing any answer. Such a one has been given
 * up, all of its history has been trimmed, no watch has an interval left on it, and whatever else a
 * watch may ask of it, a process that stays answers alike. It works in slices between steps.
 */
public final class Forgettable {
  private static final int PROCESSES_PER_SLICE = 256;
  private static final int WITNESSES = 3;

  private final RunIndex run;
  private final Base newest;
  private final int least;
  private final Map<Timeline, Remnant> candidates = new LinkedHashMap<>();
  private final Deque<Runnable> slices = new ArrayDeque<>();

  /** By witness, the candidates that its last event in the cut follows. */
  private final Map<Timeline, BitSet> followed = new HashMap<>();

  /** It finds none unless there are at least so many. */
  public Forgettable(RunIndex run, Base newest, long goneAfterMicros, int least) {
    this.run = run;
    this.newest = newest;
    this.least = least;
    List<Timeline> over = run.opened().stream().filter(p -> isOver(p, goneAfterMicros)).toList();
    if (over.size() >= least
        && !newest.recallsAny()
        && run.opened().stream().noneMatch(process -> process.keySpelling().hasOldKey())) {
      List<Runnable> first =
          slicesOf(
              over.stream().sorted(Comparator.comparingLong(Timeline::history)).toList(),
              process -> candidates.put(process, new Remnant(newest, process.history())));
      slices.addAll(first);
      slices.add(this::keepTheRosters);
      slices.add(this::keepOneOfEachTrait);
    }
  }

  /** A vector stamp names all that its sender has ever heard of, so those stay. */
  private boolean isOver(Timeline process, long goneAfterMicros) {
    return process.hasEnded()
        && process.endedForMicros() >= goneAfterMicros
        && process.isAllTrimmed()
        && process.readProgress().unreadBytes() == 0
        && process.isDirect()
        && process.lossCause() == null
        && !run.frontier().isBehind(process.number())
        && process.breaks().firstHole() == Breaks.NEVER
        && process.breaks().lastDoubt(process.known()) == 0;
  }

  private static List<Runnable> slicesOf(List<Timeline> all, Consumer<Timeline> action) {
    List<Runnable> parts = new ArrayList<>();
    for (int from = 0; from < all.size(); from += PROCESSES_PER_SLICE) {
      List<Timeline> part = all.subList(from, Math.min(all.size(), from + PROCESSES_PER_SLICE));
      parts.add(() -> part.forEach(action));
    }
    return parts;
  }

  private void doNext(List<Runnable> parts) {
    for (int i = parts.size() - 1; i >= 0; i--) {
      slices.addFirst(parts.get(i));
    }
  }

  /** Call for each watch, before {@link #advance}. */
  public void consult(Origin watch) {
    if (!slices.isEmpty()) {
      // The traits come last, since those that a watch keeps may have them.
      Runnable last = slices.removeLast();
      slices.add(() -> keepFor(watch));
      slices.add(last);
    }
  }

  /** Does a little, and returns whether there is more to do. */
  public boolean advance() {
    if (!slices.isEmpty()) {
      slices.remove().run();
    }
    return !slices.isEmpty();
  }

  /** Once there is no more to do. */
  public Set<Long> histories() {
    return candidates.size() < least
        ? Set.of()
        : candidates.keySet().stream().map(Timeline::history).collect(Collectors.toSet());
  }

  /** A name of the roster has to have appeared. */
  private void keepTheRosters() {
    Set<String> roster = run.roster();
    for (Timeline process :
        roster == null ? List.<Timeline>of() : List.copyOf(candidates.keySet())) {
      List<Timeline> namesakes = run.named(process.process());
      if (requireNonNull(roster).contains(process.process())
          && process == namesakes.get(namesakes.size() - 1)) {
        candidates.remove(process);
      }
    }
  }

  private void keepOneOfEachTrait() {
    Set<Object> lacking = new HashSet<>();
    candidates.values().forEach(remnant -> lacking.addAll(remnant.traits()));
    slices.addFirst(() -> candidates.values().removeIf(each -> lacking.removeAll(each.traits())));
    doNext(
        slicesOf(
            run.opened().stream().filter(process -> !candidates.containsKey(process)).toList(),
            other -> {
              if (!lacking.isEmpty()) {
                lacking.removeAll(new Remnant(newest, other.history()).traits());
              }
            }));
  }

  private void keepFor(Origin watch) {
    if (candidates.size() < least
        || watch.base().number() != newest.number()
        || needsFirstHolds(watch)) {
      candidates.clear();
      return;
    }
    Condition condition = FlagsOnly.recorded(watch.condition());
    if (condition.countsDowntime()) {
      keepThoseThatLivedAlone();
    }
    Participants participants = watch.participants();
    List<Timeline> parties = participants.all().stream().filter(candidates::containsKey).toList();
    parties.stream()
        .filter(
            party ->
                hasAnIntervalLeft(party, condition, participants) || hasAnArcLeft(party, watch))
        .forEach(candidates::remove);
    condition.terms().forEach(term -> keepExamples(term, condition, participants.admitted()));
    if (!participants.isSolo() && !parties.isEmpty()) {
      keepThoseThatNobodyFollows(watch, parties);
    }
  }

  /**
   * Once any process is forgotten, a {@link Latecomers latecomer} is a gap. That is put off while
   * the run has room, if the watch has had some.
   */
  private boolean needsFirstHolds(Origin watch) {
    return run.all().size() < ForgottenIds.KEPT / 2
        && !watch.latecomers().areNone()
        && watch.latecomers().all().stream().anyMatch(rise -> !watch.reckonsWith(rise.process()));
  }

  /** Time counts towards an outage only while some process lives. */
  private void keepThoseThatLivedAlone() {
    Timeline elder =
        run.opened().stream()
            .filter(each -> !each.hasEnded() && each.breaks().nextSplit(0) == Breaks.NEVER)
            .min(Comparator.comparingLong(each -> each.wallAt(0)))
            .orElse(null);
    long margin = 2 * run.clocks().toleranceMicros();
    candidates
        .keySet()
        .removeIf(
            process ->
                elder == null
                    || process.wallAt(0) < elder.wallAt(0) + margin
                    || process.lastSeenDownWall() + margin > elder.lastAliveWall());
  }

  /** An interval that a death leaves open may match any later one, and so may a lasting fact. */
  private boolean hasAnIntervalLeft(
      Timeline party, Condition condition, Participants participants) {
    Remnant remnant = requireNonNull(candidates.get(party));
    return participants.names(party)
        || participants.holdsUnraised(party)
        || condition.terms().stream()
            .filter(term -> condition.applies(term, party.process()))
            .anyMatch(
                term ->
                    (term.isTwice() || term.once())
                        ? remnant.hasRaised(term)
                        : !term.negated()
                            && !participants.isSolo()
                            && remnant.leftRaised(term.flag()));
  }

  /** An arc that a death left open may be in a ring until the sweep has passed that death. */
  private boolean hasAnArcLeft(Timeline party, Origin watch) {
    return watch.condition().hasCycle()
        && requireNonNull(candidates.get(party)).leftRaised(watch.condition().terms().get(0).flag())
        && party.lifeAfter(party.known()).deadByMicros()
            >= run.clocks().earliest(watch.sweptUntil(), 0, Clocks.Distance.APART);
  }

  /** A term's gaps go by how many processes it is about, by their keys' parts, and by caveats. */
  private void keepExamples(Term term, Condition condition, List<Timeline> admitted) {
    long lacking = term.process() instanceof AtLeast some ? some.count() : 0;
    List<Timeline> own =
        admitted.stream().filter(p -> condition.applies(term, p.process())).toList();
    lacking -= own.stream().filter(process -> !candidates.containsKey(process)).count();
    Set<PartsSeen> seen = EnumSet.of(PartsSeen.NO_KEY);
    String caveat = Caveats.mayBeTrue(term.flag());
    for (Timeline process : own) {
      Remnant remnant = candidates.get(process);
      if (remnant != null
          && (lacking-- > 0
              || remnant.leftRaised(caveat)
              || (term.key() instanceof KeyParts && seen.add(remnant.partsSeen(term))))) {
        candidates.remove(process);
      }
    }
  }

  /**
   * A stranger must follow the last event in the cut of each party. It cannot be asked that of one
   * that is forgotten, so another party's last event must follow that one's.
   */
  private void keepThoseThatNobodyFollows(Origin watch, List<Timeline> parties) {
    List<Timeline> witnesses =
        watch.participants().all().stream()
            .sorted(Comparator.comparingLong(this::lastEvent).reversed())
            .limit(WITNESSES)
            .toList();
    List<Runnable> parts = new ArrayList<>();
    for (Timeline witness : witnesses) {
      if (followed.putIfAbsent(witness, new BitSet()) == null) {
        parts.addAll(searchFrom(witness, watch.handoffs().cones().create()));
      }
    }
    parts.add(
        () ->
            parties.stream()
                .filter(party -> lastEvent(party) > 0)
                .filter(p -> witnesses.stream().noneMatch(w -> followedBy(w).get(p.number())))
                .forEach(candidates::remove));
    doNext(parts);
  }

  private List<Runnable> searchFrom(Timeline witness, Cone past) {
    past.add(witness, lastEvent(witness));
    return slicesOf(
        candidates.keySet().stream()
            .filter(process -> process != witness)
            .sorted(Comparator.comparingLong(this::lastEvent).reversed())
            .toList(),
        each -> followedBy(witness).set(each.number(), past.reaches(each, lastEvent(each))));
  }

  private BitSet followedBy(Timeline witness) {
    return requireNonNull(followed.get(witness));
  }

  private long lastEvent(Timeline process) {
    return newest.cutoff(process.history()).lastEvent();
  }
}
