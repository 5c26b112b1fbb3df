package io.cutwatch.checker.match.once;

import io.cutwatch.checker.causality.Answer;
import io.cutwatch.checker.match.elimination.Elimination;
import io.cutwatch.checker.match.elimination.Elimination.Outcome;
import io.cutwatch.checker.match.elimination.Intervals;
import io.cutwatch.checker.match.elimination.Obstacle;
import io.cutwatch.checker.match.elimination.WatchContext;
import io.cutwatch.checker.match.keys.TrackedIntervals;
import io.cutwatch.checker.match.pattern.Instance;
import io.cutwatch.checker.match.results.Flaw;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One try at an instance with ONCE. The elimination runs on its local parts and the intervals that
 * every match needs. Where a count leaves a choice, each option is then judged beside those heads.
 * That is enough: the options of one watch either have no ends or no starts, and so never rule each
 * other out.
 */
public final class OnceCut {
  /** What counts as one: a process or a name. Any one of its options will do, but all of that. */
  private record Unit(List<List<OnceInterval>> options) {}

  private record Count(int needed, List<Unit> units) {}

  /** An option that is not ruled out. */
  private record Fit(List<OnceInterval> option, Standing standing) {}

  private enum Standing {
    MATCHES,
    LATE,
    LOST
  }

  private final WatchContext watch;
  private final List<TrackedIntervals> parts;
  private final List<OnceInterval> certain = new ArrayList<>();
  private final List<Count> counts = new ArrayList<>();
  private final Set<Intervals> culprits = new HashSet<>();
  private List<Intervals> heads = List.of();
  private boolean lacking;
  private @Nullable Group group;
  private @Nullable OnceCut inner;

  /** The group's elimination, if that is where the last decision stopped. */
  private @Nullable Elimination stoppedIn;

  /** The last count needs a process of the roster that has yet to appear. */
  private boolean isAwaited;

  OnceCut(WatchContext watch, List<TrackedIntervals> parts) {
    this.watch = watch;
    this.parts = parts;
  }

  /** It needs so many of the groups, each whole. An empty one has yet to appear. */
  void need(int needed, List<List<OnceInterval>> groups) {
    add(needed, groups.stream().map(group -> new Unit(List.of(group))).toList());
  }

  /** It needs one interval each from so many of the groups. */
  void needAnyOfEach(int needed, List<List<OnceInterval>> groups) {
    add(
        needed,
        groups.stream().map(group -> new Unit(group.stream().map(List::of).toList())).toList());
  }

  void needGroup(Group terms, OnceCut own) {
    group = terms;
    inner = own;
    lacking |= watch.origin().mayLackAGroupsMatch();
  }

  /** The one that can say why the last decision found no match. */
  public Elimination lastOf(Elimination outer) {
    return stoppedIn == null ? outer : stoppedIn;
  }

  /** On a match, its starts join the intervals that every match of the watch needs. */
  private Outcome decideGroup(Group terms, OnceCut own) {
    var instance =
        new Instance(
            own.withParts(own.certain).stream().flatMap(each -> each.literals().stream()).toList());
    terms.resume(instance, own.parts);
    Outcome outcome = own.decide(terms.elimination);
    terms.suspend(instance, own.parts);
    if (outcome == Outcome.MATCHED) {
      own.heads.forEach(head -> certain.add(OnceInterval.from(head)));
    } else {
      stoppedIn = terms.elimination;
      lacking |=
          own.needsARise()
              || (outcome == Outcome.STARVED
                  && own.parts.stream().anyMatch(TrackedIntervals::needsARise));
    }
    return outcome;
  }

  private void add(int needed, List<Unit> units) {
    lacking |= units.size() < needed;
    if (units.size() > needed) {
      counts.add(new Count(needed, units));
      return;
    }
    for (Unit unit : units) {
      if (unit.options.size() == 1 && !unit.options.get(0).isEmpty()) {
        certain.addAll(unit.options.get(0));
      } else {
        counts.add(new Count(1, List.of(unit)));
      }
    }
  }

  /** Those of the last decision: on a match, its cut. */
  public List<Intervals> heads() {
    return heads;
  }

  /** After a decision: whether only a further rise could bring a match. */
  public boolean needsARise() {
    return lacking || heads.stream().anyMatch(head -> head.once() != null && !head.findHead());
  }

  /** All that a later try may need of the histories. */
  public List<Intervals> toKeep() {
    Stream<OnceInterval> optional =
        counts.stream()
            .flatMap(count -> count.units.stream())
            .flatMap(unit -> unit.options.stream())
            .flatMap(List::stream);
    return withParts(
        Stream.concat(certain.stream(), optional.filter(Intervals::isNotOnce))
            .filter(each -> each.isOpen() || each.end() > watch.origin().floor(each.timeline()))
            .toList());
  }

  public Outcome decide(Elimination elimination) {
    if (group != null && inner != null && !lacking) {
      Outcome outcome = decideGroup(group, inner);
      if (outcome != Outcome.MATCHED) {
        return outcome;
      }
    }
    while (!lacking) {
      heads = withParts(certain);
      Outcome outcome = heads.isEmpty() ? Outcome.MATCHED : elimination.decide(heads);
      if (outcome != Outcome.MATCHED || counts.isEmpty()) {
        return outcome;
      }
      List<OnceInterval> chosen = new ArrayList<>(certain);
      if (counts.stream().allMatch(count -> choose(count, elimination, chosen))) {
        heads = withParts(chosen);
        return elimination.decide(heads);
      }
      if (!movesOn()) {
        return lacking ? Outcome.STARVED : Outcome.POSTPONED;
      }
      if (watch.shard().effort().exhausted()) {
        return Outcome.INTERRUPTED;
      }
    }
    return Outcome.STARVED;
  }

  /** Two terms can have the same interval, and a cut has it once. */
  private List<Intervals> withParts(List<OnceInterval> others) {
    Map<Object, Intervals> all = new LinkedHashMap<>();
    parts.forEach(part -> all.put(part, part));
    others.forEach(each -> all.putIfAbsent(each.inGroup() == null ? each.literals() : each, each));
    return List.copyOf(all.values());
  }

  /** Adds the options that stand best. Returns false if too few stand at all. */
  private boolean choose(Count count, Elimination elimination, List<OnceInterval> chosen) {
    culprits.clear();
    List<Fit> fits = new ArrayList<>();
    int matching = 0;
    for (int i = 0; i < count.units.size() && matching < count.needed; i++) {
      Fit best = null;
      for (List<OnceInterval> option : count.units.get(i).options) {
        Standing standing = judge(option, elimination);
        if (standing != null && (best == null || standing.compareTo(best.standing) < 0)) {
          best = new Fit(option, standing);
        }
      }
      if (best != null) {
        fits.add(best);
        matching += best.standing == Standing.MATCHES ? 1 : 0;
      }
    }
    fits.sort(Comparator.comparing(Fit::standing));
    List<Fit> taken = fits.subList(0, Math.min(fits.size(), count.needed));
    taken.forEach(fit -> chosen.addAll(fit.option));
    isAwaited =
        taken.size() == count.needed && taken.stream().anyMatch(fit -> fit.option.isEmpty());
    return taken.size() == count.needed && !isAwaited;
  }

  /** Null if it is ruled out. It leaves every head as it was. */
  private @Nullable Standing judge(List<OnceInterval> option, Elimination elimination) {
    if (option.isEmpty()) {
      return Standing.LATE;
    }
    List<OnceInterval> others = Stream.concat(certain.stream(), option.stream()).toList();
    long[] places = parts.stream().mapToLong(TrackedIntervals::from).toArray();
    Obstacle obstacle = elimination.judge(withParts(others), () -> false);
    for (int i = 0; i < places.length; i++) {
      parts.get(i).moveTo(places[i]);
    }
    others.forEach(OnceInterval::restore);
    if (obstacle == null) {
      return Standing.MATCHES;
    }
    if (obstacle.tooSoon() == Answer.YES) {
      culprits.add(obstacle.head());
      return null;
    }
    return obstacle.tooSoon() == Answer.LATE ? Standing.LATE : Standing.LOST;
  }

  /** Drops the head of a local part, if that is what leaves a count short. */
  private boolean movesOn() {
    List<TrackedIntervals> guilty = parts.stream().filter(culprits::contains).toList();
    if (isAwaited) {
      return false;
    }
    if (guilty.size() != 1) {
      lacking = true;
      // Only ALL ONCE can have several, if namesakes have each raised its flag.
      if (!guilty.isEmpty()) {
        watch.note(Flaw.RIVAL_RISES);
      }
      return false;
    }
    TrackedIntervals part = guilty.get(0);
    if (!part.findHead() || part.isOpen()) {
      return false; // Its process died too soon, but may restart.
    }
    part.drop();
    return true;
  }
}
