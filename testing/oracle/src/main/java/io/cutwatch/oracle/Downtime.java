package io.cutwatch.oracle;

import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The lives in a scenario, and what FOR makes of the time in which a name has none. */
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

  /** The intervals of a part of NOT terms, in an instance over these processes. */
  List<Interval> intervals(Set<Fact> part, Set<String> processes) {
    String process = part.iterator().next().process();
    List<Life> own = lives.stream().filter(life -> life.process.equals(process)).toList();
    List<Interval> all = new ArrayList<>();
    for (Life life : own) {
      for (Interval interval : execution.intervals(part).stream().filter(life::has).toList()) {
        long alive = requireNonNullElse(interval.aliveMicros(), LONG_AGO);
        long end = interval.endedByItself() ? alive : downUntil(life);
        all.add(extended(interval, since(interval, life, part, processes), end));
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
              null);
      all.add(extended(atDeath, new Since(death(last), false), downUntil(last)));
    }
    return all;
  }

  private Interval extended(Interval interval, Since since, long endMicros) {
    return interval.lasting(since.opening ? null : since.micros, endMicros, since.micros, uptime);
  }

  private Since since(Interval interval, Life life, Set<Fact> part, Set<String> processes) {
    if (interval.startStep() != life.firstStep) {
      return new Since(requireNonNullElse(interval.startMicros(), LONG_AGO), false);
    }
    String process = part.iterator().next().process();
    Life before =
        namesakes(life).stream()
            .filter(other -> lives.indexOf(other) < lives.indexOf(life))
            .max(Comparator.comparingLong(Life::seen).thenComparingInt(lives::indexOf))
            .orElse(null);
    if (before == null) {
      return new Since(life.born, true);
    }
    boolean countsByItself = !before.process.equals(process) && processes.contains(before.process);
    boolean ranBesideOwn =
        !before.process.equals(process)
            && lives.subList(0, lives.indexOf(life)).stream()
                .anyMatch(own -> own.process.equals(process) && before.born <= own.seen);
    if (ranBesideOwn
        || (!before.process.equals(life.process) && (before.seen > life.born || countsByItself))) {
      return new Since(life.born, false);
    }
    Interval last = lastIn(before, part);
    return last == null ? new Since(death(before), false) : since(last, before, part, processes);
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

  /** When the name next lives, or the life's own end if a namesake outlives it. */
  private long downUntil(Life life) {
    if (life.lastStep == Integer.MAX_VALUE) {
      return life.seen;
    }
    return namesakes(life).stream()
        .filter(other -> other.seen > life.seen || other.firstStep == life.lastStep)
        .mapToLong(other -> Math.max(other.born, life.seen))
        .min()
        .orElse(NEVER);
  }

  private List<Life> namesakes(Life life) {
    String name = nameOf.apply(life.process);
    return lives.stream().filter(other -> nameOf.apply(other.process).equals(name)).toList();
  }

  private long aliveUntil(Life life) {
    return deaths == Deaths.IN_FAVOUR ? life.found : life.seen;
  }

  /** An outage that never ends lasts as long as the run. */
  boolean runLastsUntil(@Nullable Long micros) {
    return micros == null || uptime.lastsUntil(micros);
  }
}
