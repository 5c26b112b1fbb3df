package io.cutwatch.verify;

import static io.cutwatch.history.HistoryFormat.NO_WALL;

import io.cutwatch.history.Death;
import io.cutwatch.history.Provenance;
import io.cutwatch.model.Clocks;
import io.cutwatch.model.Clocks.Distance;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import io.cutwatch.model.HistoryIds;
import io.cutwatch.model.WallOverlap;
import io.cutwatch.watch.Condition;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.function.ToLongBiFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** How long the intervals of one cut lasted on the wall clock. */
final class WallTimes implements WallOverlap.Hosts {
  private static final Comparator<WallTime> BY_TIME = Comparator.comparingLong(WallTime::micros);

  /**
   * So long after each of some times, or after any one of them.
   *
   * @param times the one that matters most comes first
   */
  private record Deadline(List<WallTime> times, long laterByMicros, boolean anyWillDo) {
    /** Where it may lie on one clock. */
    WallTime bound(HostClock clock, ToLongBiFunction<HostClock, WallTime> onClock) {
      LongStream all = times.stream().mapToLong(time -> onClock.applyAsLong(clock, time));
      return new WallTime(clock, (anyWillDo ? all.min() : all.max()).orElseThrow());
    }

    Deadline plus(long micros) {
      return new Deadline(times, laterByMicros + micros, anyWillDo);
    }

    boolean isSurelyReachedBy(List<WallTime> lived) {
      return holdsFor(
          time ->
              lived.stream().anyMatch(at -> at.micros() >= at.clock().latest(time, laterByMicros)));
    }

    boolean mayBeReachedBy(WallTime end) {
      return holdsFor(time -> end.micros() >= end.clock().earliest(time, laterByMicros));
    }

    private boolean holdsFor(Predicate<WallTime> test) {
      return anyWillDo ? times.stream().anyMatch(test) : times.stream().allMatch(test);
    }
  }

  private final LongFunction<Moments> histories;
  private final List<StoredInterval> cut;

  WallTimes(LongFunction<Moments> histories, List<StoredInterval> cut) {
    this.histories = histories;
    this.cut = cut;
  }

  /**
   * For an interval at an entry of the cut, why it did not surely last long enough for the watch.
   *
   * @param all the run's histories
   */
  Function<StoredInterval, Optional<Objection>> judge(
      Condition condition, @Nullable Long sinceMicros, Collection<Long> all) {
    if (condition.wallKeyword() == null && sinceMicros == null && !condition.hasOnce()) {
      return any -> Optional.empty();
    }
    Downtime downtime =
        condition.findsOutages() || condition.hasOnce() ? new Downtime(histories, all, cut) : null;
    Deadline start = latestStart(downtime);
    boolean allMayBeDown = cut.stream().allMatch(StoredInterval::outlastsItsProcess);
    Long within = condition.withinMicros();
    Long lasting = condition.forMicros();
    long blackout =
        downtime != null && lasting != null && allMayBeDown
            ? blackout(downtime, start, lasting)
            : 0;
    Deadline armed = sinceMicros == null ? null : onNodesClock(sinceMicros);
    return interval -> {
      String process = interval.entry.process();
      String own = "the interval of " + process;
      StoredInterval.End end = interval.end();
      try {
        List<WallTime> raises = List.of();
        if (downtime != null && interval.holdsWhileDown) {
          end = withDowntime(interval, downtime, sinceMicros);
          raises = downtime.raisesOfNamesakes(interval);
        } else if (downtime != null && interval.once != null) {
          end = asOnce(interval, downtime, sinceMicros);
          raises = downtime.risesOutsideTheCut(interval);
          requireNoneBefore(start, raises, process);
        }
        if (armed != null) {
          require(interval, end, armed, own + " ends before the watch applies");
          requireNoneBefore(armed, raises, process);
        }
        if (lasting != null) {
          require(interval, end, start.plus(lasting + blackout), own + " ends too soon for FOR");
          requireNoneBefore(start.plus(lasting + blackout), raises, process);
        }
        if (start.anyWillDo) {
          return Optional.empty();
        }
        if (within != null) {
          String late = "an interval starts too long after the end at " + process;
          require(interval, end, start.plus(-within), late);
          if (lasting == null) {
            requireUnseenDeathsWithin(within, interval, late);
          }
        }
        if (condition.whileAlive() && !end.byItself() && interval.once == null) {
          require(interval, end, start, "an interval starts after " + process + " was last alive");
        }
        StoredInterval.End life = interval.diedTooSoon();
        if (life != null) {
          require(
              interval, life, start, "an interval starts after the life of " + process + " ended");
        }
        return Optional.empty();
      } catch (Objection objection) {
        return Optional.of(objection);
      }
    };
  }

  /** What a death starts has the time of the last sighting, but may have begun later. */
  private void requireUnseenDeathsWithin(long within, StoredInterval interval, String otherwise) {
    for (StoredInterval other : cut) {
      Death death =
          other.startsAtDeath() && !other.entry.equals(interval.entry) ? other.end().death() : null;
      if (death != null && death.deadByMicros() > death.lastSeenMicros()) {
        var found = new WallTime(clockOf(other), death.deadByMicros());
        if (!new Deadline(List.of(found), -within, false)
            .isSurelyReachedBy(timesLived(interval, interval.end()))) {
          throw Objection.unproven(
              otherwise + ", if " + other.entry.process() + " lived on unseen");
        }
      }
    }
  }

  /** By the clock of the time that matters most. If several tie, each gives a true bound. */
  private static long blackout(Downtime downtime, Deadline start, long lastingMicros) {
    return start.times.stream()
        .filter(time -> time.micros() == start.times.get(0).micros())
        .mapToLong(time -> blackout(downtime, start, lastingMicros, time.clock()))
        .min()
        .orElseThrow();
  }

  /** Wherever the start lies among the hosts' clocks. */
  private static long blackout(
      Downtime downtime, Deadline start, long lastingMicros, HostClock own) {
    WallTime earliest = start.bound(own, (clock, time) -> clock.earliest(time, 0));
    WallTime latest = start.bound(own, (clock, time) -> clock.latest(time, 0));
    long counted = lastingMicros + latest.micros() - earliest.micros();
    LongUnaryOperator end =
        more -> earliest.micros() + counted + more + downtime.blackout(earliest, counted + more);
    return downtime.blackout(
        earliest, counted + earliest.clock().ownView().errorOfCount(earliest.micros(), end));
  }

  /** If no interval has a start, it is the first opening. */
  private Deadline latestStart(@Nullable Downtime downtime) {
    List<Downtime.Start> starts = cut.stream().map(each -> startOf(each, downtime)).toList();
    boolean opening = starts.stream().allMatch(Downtime.Start::opening);
    Comparator<WallTime> order = opening ? BY_TIME.reversed() : BY_TIME;
    Map<List<Long>, WallTime> byHost = new LinkedHashMap<>();
    for (Downtime.Start start : starts) {
      Provenance host = start.time().clock().provenance();
      if (start.opening() == opening) {
        byHost.merge(
            List.of(host.machine(), host.spool()), start.time(), BinaryOperator.maxBy(order));
      }
    }
    return new Deadline(byHost.values().stream().sorted(order.reversed()).toList(), 0, opening);
  }

  private Downtime.Start startOf(StoredInterval interval, @Nullable Downtime downtime) {
    return downtime != null && interval.holdsWhileDown
        ? downtime.startOf(interval)
        : new Downtime.Start(
            new WallTime(clockOf(interval), interval.start().wall()), interval.entry.from() == 0);
  }

  /** A node's time needs the tolerance only if the cut's own times do. */
  private Deadline onNodesClock(long micros) {
    HostClock first = clockOf(cut.get(0));
    Provenance host = first.provenance();
    boolean apart =
        cut.stream().anyMatch(each -> clockOf(each).distanceTo(first) == Distance.APART);
    // No history has these origins, unless it is a trace's.
    Provenance node =
        apart
            ? Provenance.named("a node")
            : new Provenance(host.machine(), ~host.spool(), host.bootMicros());
    HostClock clock = first.checked() ? new HostClock(node, true, first.clocks()) : first;
    return new Deadline(List.of(new WallTime(clock, micros)), 0, false);
  }

  /** Also checks the start that the entry gives. Release 0.3.0 gave that of the starting event. */
  private static StoredInterval.End withDowntime(
      StoredInterval interval, Downtime downtime, @Nullable Long sinceMicros) {
    Long claimed = interval.entry.startMicros();
    Downtime.Start start = downtime.startOf(interval);
    boolean untimed = start.opening() || start.time().micros() == NO_WALL;
    if (!downtime.hasNamesake(interval)
        && !Objects.equals(claimed, untimed ? null : start.time().micros())
        && !Objects.equals(claimed, interval.startMicros())) {
      String outage = "the outage of " + interval.entry.process();
      Long ownMicros = interval.startMicros();
      // A blind watch follows an outage back across a restart only as far as the trim.
      boolean mayStartAtTrim =
          claimed != null
              && ownMicros != null
              && claimed < ownMicros
              && (untimed || claimed > start.time().micros())
              && downtime.isRunTrimmed();
      throw mayStartAtTrim
          ? Objection.unproven(outage + " may be dated from a trim")
          : Objection.refuted(outage + " starts at another wall time");
    }
    StoredInterval.End end = interval.end();
    boolean down =
        end.death() != null && (sinceMicros == null || downtime.runLastsUntil(sinceMicros));
    return down ? end.lasting(downtime.downUntil(interval)) : end;
  }

  /** Only a rise ends it. Otherwise it lasts as long as its history or, after a death, the run. */
  private static StoredInterval.End asOnce(
      StoredInterval interval, Downtime downtime, @Nullable Long sinceMicros) {
    StoredInterval.End end = interval.end();
    boolean endless =
        interval.entry.neverEnds()
            || (end.open()
                && end.death() != null
                && (sinceMicros == null || downtime.runLastsUntil(sinceMicros)));
    return endless ? end.lasting(Clocks.FOREVER - 1) : end;
  }

  private static void requireNoneBefore(Deadline needed, List<WallTime> raises, String process) {
    for (WallTime raise : raises) {
      if (!needed.isSurelyReachedBy(List.of(raise))) {
        String reason =
            "the interval of " + process + " ends too soon, by another process of that name";
        throw raise.clock().checked() ? Objection.unproven(reason) : Objection.refuted(reason);
      }
    }
  }

  private void require(
      StoredInterval interval, StoredInterval.End end, Deadline needed, String otherwise) {
    HostClock clock = clockOf(interval);
    if (needed.isSurelyReachedBy(List.of(new WallTime(clock, end.aliveMicros())))) {
      return;
    }
    Death death = end.death();
    long atMost = Math.max(end.aliveMicros(), death == null ? NO_WALL : death.deadByMicros());
    if (!needed.mayBeReachedBy(new WallTime(clock, atMost))) {
      if (!clock.ownView().breachesAndJumpsIn(atMost, atMost).isEmpty()) {
        // A sighting may have shown that it lasted longer than the time that its end then got.
        throw Objection.unproven(otherwise + ", by a clock that may have been set back");
      }
      // An outage is measured from the last moment at which a live process may have died.
      boolean exact =
          !clock.checked() || cut.stream().noneMatch(StoredInterval::outlastsItsProcess);
      throw exact ? Objection.refuted(otherwise) : Objection.unproven(otherwise);
    }
    if (!needed.isSurelyReachedBy(timesLived(interval, end))) {
      throw Objection.unproven(
          otherwise
              + (needed.mayBeReachedBy(new WallTime(clock, end.aliveMicros()))
                  ? ", for all that the hosts' clocks show"
                  : ", unless that process lived on unseen"));
    }
  }

  /** When it was last seen, and the times of the last events that it had heard of. */
  private List<WallTime> timesLived(StoredInterval interval, StoredInterval.End end) {
    List<WallTime> times =
        new ArrayList<>(List.of(new WallTime(clockOf(interval), end.aliveMicros())));
    // With vector stamps, what a seal records was heard after the last event.
    var past = new Past(histories, Map.of(interval.history, end.time() + (end.open() ? 1 : 0)));
    past.readFor(cut.stream().map(member -> member.history).toList());
    for (StoredInterval other : cut) {
      long heard = other.history == interval.history ? 0 : past.reached(other.history);
      if (heard > 0) {
        times.add(new WallTime(clockOf(other), histories.apply(other.history).at(heard).wall));
      }
    }
    return times;
  }

  /** A process was alive at each event that it heard of, though not after it was found dead. */
  private long aliveMicros(StoredInterval interval, StoredInterval.End end) {
    Death death = end.death();
    if (death == null || death.deadByMicros() <= end.aliveMicros()) {
      return end.aliveMicros();
    }
    return Math.min(
        death.deadByMicros(), Collections.max(timesLived(interval, end), BY_TIME).micros());
  }

  private HostClock clockOf(StoredInterval interval) {
    return histories.apply(interval.history).clock();
  }

  private HostClock clockOf(CutEntry entry) {
    return histories.apply(HistoryIds.parse(entry.history())).clock();
  }

  @Override
  public Object hostOf(CutEntry entry) {
    return clockOf(entry).provenance().host();
  }

  @Override
  public Clocks.Order order(CutEntry entry, long wall, CutEntry other, long otherWall) {
    HostClock theirs = clockOf(other);
    return theirs
        .viewWith(clockOf(entry))
        .order(wall, otherWall, clockOf(entry).distanceTo(theirs));
  }

  /** Gives its {@link WallOverlap#unsettled} entries their ends. Only those must have been read. */
  Detection settle(Detection detection, Clocks clocks) {
    List<CutEntry> unsettled = WallOverlap.unsettled(detection.cut(), clocks, this);
    List<CutEntry> entries = new ArrayList<>();
    Map<String, Long> mayHaveLivedUntil = new HashMap<>();
    for (StoredInterval interval : cut) {
      boolean read = unsettled.contains(interval.entry);
      entries.add(read ? withEnd(interval) : interval.entry);
      Death death = read ? interval.end().death() : null;
      if (death != null && death.isUncertain()) {
        mayHaveLivedUntil.put(interval.entry.history(), death.deadByMicros());
      }
    }
    Boolean overlap =
        WallOverlap.of(
            entries, this, e -> mayHaveLivedUntil.getOrDefault(e.history(), Long.MIN_VALUE));
    for (StoredInterval interval : cut) {
      Death death =
          interval.seesGaugesDie && interval.startsAtDeath() ? interval.end().death() : null;
      if (death != null) {
        overlap =
            WallOverlap.ifStartedBy(
                death.deadByMicros(), interval.entry.history(), entries, overlap);
      }
    }
    return new Detection(
        detection.watch(),
        detection.instance(),
        detection.bindings(),
        entries,
        detection.join(),
        overlap,
        detection.allAlive(),
        detection.exitsCounted(),
        detection.afterGaps());
  }

  private CutEntry withEnd(StoredInterval interval) {
    CutEntry entry = interval.entry;
    StoredInterval.End end = interval.end();
    Long endMicros =
        interval.once != null && end.open()
            ? Long.valueOf(Math.max(end.aliveMicros(), Objects.requireNonNull(entry.endMicros())))
            : aliveMicros(interval, end);
    boolean exited = end.death() != null && interval.once == null;
    return entry.copy().end(end.until(), endMicros, end.open(), exited).make();
  }
}
