package io.cutwatch.verify;

import io.cutwatch.model.Clocks;
import io.cutwatch.verify.Parts.FlagId;
import io.cutwatch.verify.Parts.Need;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.stream.Collectors;

/**
 * How far the intervals of one cut reach into the time in which their processes were down. It gives
 * the least that the stored histories show.
 */
final class Downtime {
  /** When a part began to hold or, if it held from the start, when its name first lived. */
  record Start(WallTime time, boolean opening) {}

  private record Question(long history, Set<FlagId> flags) {}

  private static final Comparator<StoredLife> BY_BIRTH =
      Comparator.<StoredLife>comparingLong(life -> life.bornMicros)
          .thenComparingLong(life -> life.history)
          .thenComparingLong(life -> life.birth);

  private final LongFunction<Moments> histories;
  private final Collection<Long> all;
  private final List<StoredInterval> cut;
  private final Map<Question, List<StoredLife>> read = new HashMap<>();
  private final Map<String, List<Long>> byName = new HashMap<>();

  /**
   * A shipper's sightings are in no history, so a live process is taken to have lived until this.
   */
  private final long claimedMicros;

  Downtime(LongFunction<Moments> histories, Collection<Long> all, List<StoredInterval> cut) {
    this.histories = histories;
    this.all = all;
    this.cut = cut;
    all.forEach(
        id ->
            byName
                .computeIfAbsent(histories.apply(id).process(), name -> new ArrayList<>())
                .add(id));
    claimedMicros =
        cut.stream()
            .map(interval -> interval.entry.endMicros())
            .filter(Objects::nonNull)
            .reduce(Long.MIN_VALUE, Math::max);
  }

  boolean hasNamesake(StoredInterval interval) {
    return namesakes(interval).size() > 1;
  }

  private List<Long> namesakes(StoredInterval interval) {
    return byName.getOrDefault(interval.start().process(), List.of(interval.history));
  }

  Start startOf(StoredInterval interval) {
    StoredInterval.Start start = interval.start();
    var own = new WallTime(histories.apply(interval.history).clock(), start.wall());
    if (start.position() == 0 && !hasNamesake(interval)) {
      return new Start(own, true);
    }
    List<StoredLife> lives = livesOfName(interval);
    StoredLife life = lifeOf(interval, lives);
    if (life.birth != start.position() && !interval.startsAtDeath()) {
      return new Start(own, false);
    }
    WallTime since = interval.startsAtDeath() ? life.lastUp() : null;
    while (since == null) {
      StoredLife later = life;
      StoredLife before =
          lives.stream()
              .filter(other -> BY_BIRTH.compare(other, later) < 0)
              .max(Comparator.comparingLong(this::seen).thenComparing(BY_BIRTH))
              .orElse(null);
      if (before == null || (before.history != life.history && isApart(before, life, interval))) {
        return new Start(life.born(), before == null);
      }
      since = before.lastUp();
      life = before;
    }
    return new Start(since, false);
  }

  /** Whether a namesake may still have lived as the later life began, or counts by itself. */
  private boolean isApart(StoredLife before, StoredLife later, StoredInterval interval) {
    return deadBy(before) > before.clock.earliest(later.born(), 0)
        || (before.history != interval.history
            && cut.stream().anyMatch(member -> member.history == before.history));
  }

  /** For one that lasted until its process's death: until when that name was surely down. */
  long downUntil(StoredInterval interval) {
    List<StoredLife> lives = livesOfName(interval);
    StoredLife own = lifeOf(interval, lives);
    long until = Clocks.FOREVER - 1;
    for (StoredLife other : lives) {
      var end = new WallTime(other.clock, deadBy(other));
      long tie = BY_BIRTH.compare(other, own) > 0 ? 1 : 0;
      boolean outlives =
          other.history == own.history
              ? other.birth > own.birth
              : own.clock.latest(end, tie) > own.seenMicros;
      long born =
          other.history == own.history ? other.bornMicros : own.clock.earliest(other.born(), 0);
      until = outlives ? Math.min(until, born) : until;
    }
    return Math.max(until, own.seenMicros);
  }

  /**
   * For how long after the start no process lived, until so much other time had passed. It is past
   * every wall time if that never happened.
   */
  long blackout(WallTime start, long countedMicros) {
    long amongCut = blackout(start, countedMicros, cut.stream().map(i -> i.history).toList());
    return amongCut == 0 ? 0 : blackout(start, countedMicros, all);
  }

  private long blackout(WallTime start, long countedMicros, Collection<Long> witnesses) {
    HostClock clock = start.clock();
    List<StoredLife> lives =
        witnesses.stream()
            .flatMap(history -> livesOf(history, Set.of()).stream())
            .sorted(Comparator.comparingLong(life -> clock.latest(life.born(), 0)))
            .toList();
    long left = countedMicros;
    long now = start.micros();
    for (StoredLife life : lives) {
      long from = Math.max(now, clock.latest(life.born(), 0));
      long alive = Math.min(left, clock.earliest(new WallTime(life.clock, seen(life)), 0) - from);
      if (alive > 0) {
        left -= alive;
        now = from + alive;
      }
    }
    return left == 0 ? now - start.micros() - countedMicros : 2 * Clocks.FOREVER;
  }

  /** An outage that never ends lasts as long as the run. */
  boolean runLastsUntil(long wallMicros) {
    return all.stream()
        .flatMap(history -> livesOf(history, Set.of()).stream())
        .anyMatch(life -> seen(life) >= wallMicros);
  }

  private long seen(StoredLife life) {
    return life.over || !life.clock.checked()
        ? life.seenMicros
        : Math.max(life.seenMicros, claimedMicros);
  }

  private long deadBy(StoredLife life) {
    return Math.max(life.deadByMicros, seen(life));
  }

  private static StoredLife lifeOf(StoredInterval interval, List<StoredLife> lives) {
    return lives.stream()
        .filter(life -> life.history == interval.history && life.birth <= interval.entry.from())
        .max(BY_BIRTH)
        .orElseThrow(() -> Objection.refuted(interval.entry.process() + " had yet to live"));
  }

  private List<StoredLife> livesOfName(StoredInterval interval) {
    Set<FlagId> flags = interval.part.stream().map(Need::flag).collect(Collectors.toSet());
    return namesakes(interval).stream().flatMap(id -> livesOf(id, flags).stream()).toList();
  }

  private List<StoredLife> livesOf(long history, Set<FlagId> flags) {
    return read.computeIfAbsent(
        new Question(history, flags), first -> StoredLife.read(histories.apply(history), flags));
  }
}
