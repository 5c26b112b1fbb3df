package io.cutwatch.verify;

import io.cutwatch.history.Provenance;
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
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How far the intervals of one cut reach into the time in which their processes were down. It gives
 * the least that the stored histories show.
 */
final class Downtime {
  /** When a part began to hold or, if it held from the start, when its name first lived. */
  record Start(WallTime time, boolean opening) {}

  private record Question(long history, Set<FlagId> flags) {}

  /** When another process of an interval's name had its flags, before and after its start. */
  private static final class Namesake {
    @Nullable WallTime opened;
    @Nullable WallTime lastUp;
    @Nullable WallTime nextUp;
  }

  private final LongFunction<Moments> histories;
  private final Collection<Long> all;
  private final List<StoredInterval> cut;
  private final Map<Question, List<StoredLife>> read = new HashMap<>();
  private final Map<String, List<Long>> byName = new HashMap<>();
  private final Map<StoredInterval, List<Namesake>> beside = new HashMap<>();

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

  boolean isRunTrimmed() {
    return all.stream().anyMatch(id -> histories.apply(id).tape.trimmedEvents > 0);
  }

  private List<Long> namesakes(StoredInterval interval) {
    return byName.getOrDefault(interval.start().process(), List.of(interval.history));
  }

  /** A name has a flag while any living process of that name has it. */
  Start startOf(StoredInterval interval) {
    Start own = ownStartOf(interval);
    Start start = own;
    for (Namesake other : namesakesOf(interval)) {
      if (other.lastUp != null) {
        HostClock clock = own.time.clock();
        long lastUp = clock.latest(other.lastUp, 0);
        start =
            new Start(
                new WallTime(clock, start.opening ? lastUp : Math.max(lastUp, start.time.micros())),
                false);
      } else if (start.opening
          && other.opened != null
          && other.opened.micros() < start.time.micros()) {
        start = new Start(other.opened, true);
      }
    }
    return start;
  }

  private Start ownStartOf(StoredInterval interval) {
    StoredInterval.Start start = interval.start();
    var own = new WallTime(histories.apply(interval.history).clock(), start.wall());
    if (start.position() == 0) {
      return new Start(own, true);
    }
    List<StoredLife> lives = livesOf(interval.history, flagsOf(interval));
    int index = indexOfLife(interval, lives);
    if (lives.get(index).birth != start.position() && !interval.startsAtDeath()) {
      return new Start(own, false);
    }
    for (int before = interval.startsAtDeath() ? index : index - 1; before >= 0; before--) {
      WallTime lastUp = lives.get(before).lastUp();
      if (lastUp != null) {
        return new Start(lastUp, false);
      }
    }
    return new Start(lives.get(0).born(), true);
  }

  /** When each namesake first had one of the interval's flags after its start. */
  List<WallTime> raisesOfNamesakes(StoredInterval interval) {
    return namesakesOf(interval).stream()
        .flatMap(other -> Stream.ofNullable(other.nextUp))
        .toList();
  }

  /**
   * For NOT ONCE, which needs every process of the name: when each that the cut leaves out first
   * had the flag, or may have had it.
   */
  List<WallTime> risesOutsideTheCut(StoredInterval interval) {
    Need once = Objects.requireNonNull(interval.once);
    List<WallTime> rises = new ArrayList<>();
    for (long history : once.value() ? List.<Long>of() : namesakes(interval)) {
      if (history != interval.history
          && cut.stream().noneMatch(each -> each.history == history && once.equals(each.once))) {
        List<WallTime> own = new ArrayList<>();
        StoredLife.read(histories.apply(history), Set.of(once.flag()), up -> own.add(up.from()));
        own.stream().limit(1).forEach(rises::add);
      }
    }
    return rises;
  }

  private List<Namesake> namesakesOf(StoredInterval interval) {
    return beside.computeIfAbsent(
        interval,
        first ->
            namesakes(interval).stream()
                .filter(id -> id != interval.history)
                .map(id -> readNamesake(id, interval))
                .toList());
  }

  private Namesake readNamesake(long history, StoredInterval interval) {
    Long claimed = interval.entry.startMicros();
    var other = new Namesake();
    List<StoredLife> lives =
        StoredLife.read(
            histories.apply(history),
            flagsOf(interval),
            up -> {
              if (claimed != null && up.to().micros() <= claimed) {
                other.lastUp = up.to();
              } else if (claimed != null
                  && up.seen().micros() <= claimed
                  && wasRebooted(up, interval)) {
                other.lastUp = new WallTime(histories.apply(interval.history).clock(), claimed);
              } else if (other.nextUp == null) {
                requireKept(history, up);
                other.nextUp = up.from();
              }
            });
    other.opened = lives.isEmpty() ? null : lives.get(0).born();
    return other;
  }

  /** A reboot is in no history. But the same spool root under another boot id shows one. */
  private boolean wasRebooted(StoredLife.Up up, StoredInterval interval) {
    Provenance its = up.to().clock().provenance();
    if (up.to().micros() != Clocks.FOREVER
        || !up.to().clock().checked()
        || its.machine() == provenanceOf(interval.history).machine()) {
      return false;
    }
    if (its.spool() == 0
        || all.stream()
            .map(this::provenanceOf)
            .noneMatch(other -> other.spool() == its.spool() && other.machine() != its.machine())) {
      throw Objection.unproven("no history shows the death of a process of the same name");
    }
    return true;
  }

  private Provenance provenanceOf(long history) {
    return histories.apply(history).clock().provenance();
  }

  /** A prelude keeps only the last raise, so an earlier one may have ended the outage. */
  private void requireKept(long namesake, StoredLife.Up up) {
    long trimmed = histories.apply(namesake).tape.trimmedEvents;
    if (trimmed > 0 && up.fromPosition() <= trimmed) {
      throw Objection.unproven("a process of the same name may have ended the outage sooner");
    }
  }

  /** For one that lasted until its process's death: until when that process was down. */
  long downUntil(StoredInterval interval) {
    List<StoredLife> lives = livesOf(interval.history, flagsOf(interval));
    int next = indexOfLife(interval, lives) + 1;
    return next < lives.size() ? lives.get(next).bornMicros : Clocks.FOREVER - 1;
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

  private static int indexOfLife(StoredInterval interval, List<StoredLife> lives) {
    long born = lives.stream().filter(life -> life.birth <= interval.entry.from()).count();
    if (born == 0) {
      throw Objection.refuted(interval.entry.process() + " had yet to live");
    }
    return (int) born - 1;
  }

  private static Set<FlagId> flagsOf(StoredInterval interval) {
    return interval.part.stream().map(Need::flag).collect(Collectors.toSet());
  }

  private List<StoredLife> livesOf(long history, Set<FlagId> flags) {
    return read.computeIfAbsent(
        new Question(history, flags),
        first -> StoredLife.read(histories.apply(history), flags, any -> {}));
  }
}
