package io.cutwatch.checker.match.elimination;

import io.cutwatch.checker.index.Attendance;
import io.cutwatch.checker.index.Breaks;
import io.cutwatch.checker.index.Life;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.history.Death;
import io.cutwatch.model.Clocks;
import io.cutwatch.model.Clocks.Distance;
import io.cutwatch.model.Gap;
import io.cutwatch.model.RunFacts;
import io.cutwatch.watch.Names;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The lives of a run's processes, and how far they are all known. */
final class Lives {
  /** A shipper that is at work finds a new spool well within this time. */
  private static final long DISCOVERY_MICROS = 500_000;

  /** A flag is raised only once its spool exists, and a roll call lists the spools afresh. */
  private static final long RAISE_MICROS = 10_000;

  /** A life, which began at this time: at an opening or a restart, or once it had inherited. */
  record Lived(Timeline process, long birth, long bornMicros, Life life) {
    static final Comparator<Lived> BY_BIRTH =
        Comparator.comparingLong(Lived::bornMicros)
            .thenComparingLong(lived -> lived.process().history())
            .thenComparingLong(Lived::birth);

    static final Comparator<Lived> BY_DEATH =
        Comparator.<Lived>comparingLong(lived -> lived.life().aliveMicros())
            .thenComparing(BY_BIRTH);

    Reading born() {
      return new Reading(process, bornMicros);
    }

    Reading lastSeen() {
      return new Reading(process, life.aliveMicros());
    }

    /** A live process may live on unseen, and a log may lack the last events of a life. */
    Reading deadBy() {
      boolean known =
          process.isScripted() ? !process.breaks().isInGap(life.end() - 1) : life.isOver();
      return new Reading(process, known ? life.deadByMicros() : Clocks.FOREVER);
    }

    @Nullable Gap unseenDeath() {
      Death death = life.death();
      return death == null ? null : WallGaps.ofDeath(process, death);
    }
  }

  private final RunIndex run;

  /** Those that a restart has ended. Finding one may read old history again. */
  private final Map<Timeline, List<Lived>> former = new HashMap<>();

  private long surveyedVersion = -1;
  private @Nullable Timeline leastHeard;
  private @Nullable Timeline leastHeardEnded;
  private boolean awaitsHosts;

  Lives(RunIndex run) {
    this.run = run;
  }

  /** Oldest first. Its cost does not grow with the lives that it has found before. */
  List<Lived> of(Timeline process) {
    Breaks breaks = process.breaks();
    List<Lived> over = former.getOrDefault(process, List.of());
    long birth = over.isEmpty() ? 0 : over.get(over.size() - 1).life.end();
    while (birth <= process.known()) {
      if (breaks.isUnborn(birth)) {
        birth = breaks.nextSplit(birth);
        continue;
      }
      var lived = new Lived(process, birth, process.wallAt(birth), process.lifeAfter(birth));
      birth = lived.life.end();
      if (birth > process.known()) {
        return plus(over, lived);
      }
      over = former.computeIfAbsent(process, first -> new ArrayList<>());
      over.add(lived);
    }
    return over;
  }

  private static List<Lived> plus(List<Lived> over, Lived last) {
    int count = over.size();
    return new AbstractList<>() {
      @Override
      public Lived get(int index) {
        return index == count ? last : over.get(index);
      }

      @Override
      public int size() {
        return count + 1;
      }
    };
  }

  /** The last life that began by this time. */
  @Nullable Lived at(Timeline process, long time) {
    List<Lived> all = of(process);
    int born = all.size() - from(all, lived -> lived.birth > time).size();
    return born == 0 ? null : all.get(born - 1);
  }

  /** Of one history's lives, those that pass a test which every later life passes too. */
  static List<Lived> from(List<Lived> lives, Predicate<Lived> isLateEnough) {
    int low = 0;
    int high = lives.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (isLateEnough.test(lives.get(middle))) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return lives.subList(low, lives.size());
  }

  List<List<Lived>> byHistory() {
    return run.opened().stream().map(this::of).filter(some -> !some.isEmpty()).toList();
  }

  Stream<Lived> all() {
    return run.opened().stream().flatMap(process -> of(process).stream());
  }

  /**
   * A history whose host has yet to show which processes it started by this time, on any host's
   * clock. Any history stands in for a host that has none. Null if all hosts have shown it.
   */
  @Nullable Timeline unheardBy(long wallMicros) {
    survey();
    return unheard(leastHeard, wallMicros, answerNeededFor(wallMicros));
  }

  /** The same for the processes that raised a flag by then. A restart takes as long to find. */
  @Nullable Timeline unheardRaisesBy(long wallMicros) {
    survey();
    boolean mayHaveRestarted =
        leastHeardEnded != null && heardThrough(leastHeardEnded) < answerNeededFor(wallMicros);
    return mayHaveRestarted || !run.attendance().callsTheRoll()
        ? unheardBy(wallMicros)
        : unheard(
            leastHeard, wallMicros, run.clocks().latest(wallMicros, RAISE_MICROS, Distance.APART));
  }

  private void survey() {
    if (surveyedVersion != run.version()) {
      surveyedVersion = run.version();
      List<Timeline> awaited = run.hasReadEveryList() ? List.of() : run.all();
      leastHeard = leastHeardOf(awaited.stream());
      leastHeardEnded = leastHeardOf(awaited.stream().filter(Timeline::hasEnded));
    }
  }

  @Nullable Timeline unheardAmong(List<Timeline> histories, long wallMicros) {
    return unheard(leastHeardOf(histories.stream()), wallMicros, answerNeededFor(wallMicros));
  }

  private @Nullable Timeline unheard(@Nullable Timeline least, long wallMicros, long needed) {
    if (least == null || heardThrough(least) < needed) {
      return least;
    }
    awaitsHosts = !run.attendance().isCompleteBy(wallMicros, needed);
    return awaitsHosts ? least : null;
  }

  /** Whether lost history may hide a life of this name between two times. */
  boolean mayBeLostBetween(String name, long fromMicros, long toMicros) {
    return run.facts().losses().stream()
        .anyMatch(loss -> deadBy(loss) > fromMicros && mayHideALife(loss, name, toMicros));
  }

  /**
   * Whether no lost host can hide a namesake by this time. It may have started one since its last
   * roll call, and a history that it named then may be one until it is read.
   */
  Lasted areKnownOnLostHosts(Timeline process, long wallMicros) {
    Attendance attendance = run.attendance();
    if (!run.hasLostAHost()) {
      return Lasted.YES;
    }
    boolean answered = answerNeededFor(wallMicros) <= attendance.lostHostsAnsweredThrough();
    if (answered && attendance.hasReadAllThatLostHostsNamed()) {
      return Lasted.YES;
    }
    return answered && !run.hasReadEveryList()
        ? Lasted.awaiting(process)
        : Lasted.unknown(WallGaps.ofLostLife(process));
  }

  private long answerNeededFor(long wallMicros) {
    return run.clocks().latest(wallMicros, DISCOVERY_MICROS, Distance.APART);
  }

  /** Whether the rest of its history is lost, but it was dead by this time on any clock. */
  boolean wasKilledBy(Timeline process, long wallMicros) {
    return process.lossCause() != null
        && run.facts().losses().stream()
            .filter(loss -> Objects.equals(loss.history(), process.history()))
            .anyMatch(loss -> deadBy(loss) <= wallMicros);
  }

  /** By when each history of this name that ends in a loss was dead, where that is known. */
  LongStream killings(String name) {
    return run.facts().losses().stream()
        .filter(loss -> loss.process().equals(name) && loss.deadByMicros() != null)
        .mapToLong(this::deadBy);
  }

  private long deadBy(RunFacts.Loss loss) {
    Long micros = loss.deadByMicros();
    return micros == null ? Long.MAX_VALUE : run.clocks().latest(micros, 0, Distance.APART);
  }

  private boolean mayHideALife(RunFacts.Loss loss, String name, long wallMicros) {
    return run.named(name).stream()
        .filter(process -> Objects.equals(loss.history(), process.history()))
        .findAny()
        .map(process -> process.hasEnded() && process.lastSeenDownWall() < wallMicros)
        .orElse(loss.process().equals(name));
  }

  /** A host that the last question found silent, or nothing. */
  String waitingFor() {
    List<String> silent = awaitsHosts ? run.attendance().silentHosts() : List.of();
    return silent.isEmpty() ? "" : "the shipper of host " + Names.excerpt(silent.get(0));
  }

  private static @Nullable Timeline leastHeardOf(Stream<Timeline> histories) {
    return histories.min(Comparator.comparingLong(Lives::heardThrough)).orElse(null);
  }

  /** A trace's processes appear in no order, but the trace soon ends. */
  private static long heardThrough(Timeline process) {
    if (process.isSpent() && !process.isScripted()) {
      return Clocks.FOREVER - 1;
    }
    return !process.isOpened() || process.isScripted() ? Long.MIN_VALUE : process.lastLookWall();
  }
}
