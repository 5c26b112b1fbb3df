package io.cutwatch.oracle;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The lives in a scenario, and what FOR makes of the time in which no living process of a name has
 * a flag.
 */
final class Downtime {
  /** When a life is taken to end, of the last time that it was seen and its restart or end step. */
  enum Deaths {
    /** As in a trace: an end step has the exact time, and a restart follows the last one seen. */
    EXACT,
    /** Somewhere between, wherever that counts least towards an outage. */
    AGAINST,
    /** Somewhere between, wherever that counts most. */
    IN_FAVOUR
  }

  private static final long LONG_AGO = Long.MIN_VALUE / 4;
  private static final long NEVER = Long.MAX_VALUE / 4;

  /** One that no step has ended has {@link Integer#MAX_VALUE} as its last. */
  private record Life(
      String process, int firstStep, int lastStep, long born, long seen, long found) {
    boolean has(Interval interval) {
      return interval.startStep() < 0
          ? firstStep < 0
          : firstStep <= interval.startStep() && interval.startStep() < lastStep;
    }
  }

  /** Since when a part has held, or if it has from the start, when the name first lived. */
  private record Since(long micros, boolean opening) {}

  private final Execution execution;
  private final UnaryOperator<String> nameOf;
  private final Deaths deaths;
  private final Uptime uptime;
  private final List<Life> lives = new ArrayList<>();

  Downtime(Scenario scenario, Execution execution, UnaryOperator<String> nameOf, Deaths deaths) {
    this.execution = execution;
    this.nameOf = nameOf;
    this.deaths = deaths;
    List<Step> steps = scenario.steps();
    Map<String, Life> living = new HashMap<>();
    for (int i = 0; i < steps.size(); i++) {
      take(i, steps.get(i), living);
    }
    lives.addAll(living.values());
    lives.sort(Comparator.comparingLong(Life::born).thenComparingInt(Life::firstStep));
    uptime =
        new Uptime(
            lives.stream().map(life -> new Uptime.Stretch(life.born, aliveUntil(life))).toList());
  }

  private void take(int index, Step step, Map<String, Life> living) {
    String process = step.process();
    boolean restarts = step.op() instanceof Step.Restart;
    long time = requireNonNullElse(step.wallMicros(), LONG_AGO);
    long opened = restarts ? LONG_AGO : time;
    Life life =
        living.getOrDefault(
            process, new Life(process, -1, Integer.MAX_VALUE, opened, opened, opened));
    long now = Math.max(life.seen, time);
    living.remove(process);
    if (restarts || step.op() instanceof Step.End) {
      long seen = restarts || deaths != Deaths.EXACT ? life.seen : now;
      long found = deaths == Deaths.EXACT ? seen : now;
      lives.add(new Life(process, life.firstStep, index, life.born, seen, found));
    } else {
      living.put(process, new Life(process, life.firstStep, life.lastStep, life.born, now, now));
    }
    if (restarts) {
      living.put(process, new Life(process, index, Integer.MAX_VALUE, now, now, now));
    }
  }

  static boolean applies(Watch watch, Set<Fact> part) {
    return watch.forMicros() != null && !watch.whileAlive() && part.stream().noneMatch(Fact::value);
  }

  /**
   * The intervals of a part of NOT terms that stand for a stretch in which its name has none of the
   * flags: those of the process that had one last or, before any had, that opened first.
   */
  List<Interval> intervals(Set<Fact> part) {
    String process = part.iterator().next().process();
    List<Life> ofName =
        lives.stream()
            .filter(life -> nameOf.apply(life.process).equals(nameOf.apply(process)))
            .toList();
    List<Uptime.Stretch> othersUp =
        ofName.stream()
            .filter(life -> !life.process.equals(process))
            .flatMap(life -> upIn(life, part))
            .toList();
    List<Interval> standing = new ArrayList<>();
    for (Interval own : ownIntervals(part)) {
      Long start = own.startMicros();
      long raised =
          othersUp.stream()
              .filter(up -> start == null || up.toMicros() >= start)
              .mapToLong(Uptime.Stretch::fromMicros)
              .min()
              .orElse(NEVER);
      if (start == null ? ofName.get(0).process.equals(process) : raised >= start) {
        long end = Math.min(raised, requireNonNull(own.aliveMicros()));
        standing.add(own.lasting(start, end, requireNonNull(own.openedMicros()), uptime));
      }
    }
    return standing;
  }

  /** The stretches of a life in which one of the part's flags was up. */
  private Stream<Uptime.Stretch> upIn(Life life, Set<Fact> part) {
    return part.stream()
        .flatMap(
            fact -> execution.intervals(Set.of(new Fact(life.process, fact.flag(), true))).stream())
        .filter(life::has)
        .map(
            up ->
                new Uptime.Stretch(
                    requireNonNullElse(up.startMicros(), LONG_AGO),
                    up.endedByItself()
                        ? requireNonNullElse(up.endMicros(), LONG_AGO)
                        : death(life)));
  }

  /** As if the process had no namesake. */
  private List<Interval> ownIntervals(Set<Fact> part) {
    String process = part.iterator().next().process();
    List<Life> own = lives.stream().filter(life -> life.process.equals(process)).toList();
    List<Interval> all = new ArrayList<>();
    for (Life life : own) {
      for (Interval interval : execution.intervals(part).stream().filter(life::has).toList()) {
        long alive = requireNonNullElse(interval.aliveMicros(), LONG_AGO);
        long end = interval.endedByItself() ? alive : downUntil(life);
        all.add(extended(interval, since(interval, life, part), end));
      }
    }
    Life last = own.get(own.size() - 1);
    if (last.lastStep != Integer.MAX_VALUE && lastIn(last, part) == null) {
      int position = execution.positionAfter(last.lastStep, process);
      var life = new Interval.Life(Integer.MAX_VALUE, true, last.seen);
      var atDeath =
          new Interval(
              process,
              all.size() + 1,
              position,
              position + 1,
              last.lastStep,
              Integer.MAX_VALUE,
              null,
              last.seen,
              null,
              false,
              life,
              own.get(0).born,
              null,
              false);
      all.add(extended(atDeath, new Since(death(last), false), downUntil(last)));
    }
    return all;
  }

  private Interval extended(Interval interval, Since since, long endMicros) {
    return interval.lasting(since.opening ? null : since.micros, endMicros, since.micros, uptime);
  }

  private Since since(Interval interval, Life life, Set<Fact> part) {
    if (interval.startStep() != life.firstStep) {
      return new Since(requireNonNullElse(interval.startMicros(), LONG_AGO), false);
    }
    Life before =
        lives.stream().filter(other -> other.lastStep == life.firstStep).findAny().orElse(null);
    if (before == null) {
      return new Since(life.born, true);
    }
    Interval last = lastIn(before, part);
    return last == null ? new Since(death(before), false) : since(last, before, part);
  }

  /** The interval in which the same terms held as that life ended, if they did. */
  private @Nullable Interval lastIn(Life life, Set<Fact> part) {
    Set<Fact> same =
        part.stream()
            .map(fact -> new Fact(life.process, fact.flag(), false))
            .collect(Collectors.toSet());
    return execution.intervals(same).stream()
        .filter(interval -> life.has(interval) && !interval.endedByItself())
        .findAny()
        .orElse(null);
  }

  private long death(Life life) {
    return deaths == Deaths.IN_FAVOUR ? life.seen : life.found;
  }

  /** When the process next lives. */
  private long downUntil(Life life) {
    if (life.lastStep == Integer.MAX_VALUE) {
      return life.seen;
    }
    return lives.stream()
        .filter(other -> other.firstStep == life.lastStep)
        .mapToLong(other -> Math.max(other.born, life.seen))
        .min()
        .orElse(NEVER);
  }

  private long aliveUntil(Life life) {
    return deaths == Deaths.IN_FAVOUR ? life.found : life.seen;
  }

  /** The interval, lasting until this time or else for ever, whether its process lives or not. */
  Interval outlasting(Interval interval, @Nullable Long endMicros) {
    long opened =
        lives.stream()
            .filter(life -> life.process.equals(interval.process()))
            .findFirst()
            .orElseThrow()
            .born;
    return interval.lasting(
        interval.startMicros(), requireNonNullElse(endMicros, NEVER), opened, uptime);
  }

  /** An outage that never ends lasts as long as the run. */
  boolean runLastsUntil(@Nullable Long micros) {
    return micros == null || uptime.lastsUntil(micros);
  }
}
