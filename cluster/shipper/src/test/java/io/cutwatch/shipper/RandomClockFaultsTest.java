package io.cutwatch.shipper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import io.cutwatch.model.Clocks;
import io.cutwatch.model.Clocks.Distance;
import io.cutwatch.shipper.AbsentClocksTest.Absence;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Shippers are killed, paused and cut off, nodes restart, and clocks are set. Each host has a
 * record at each moment, and no two that have been shipped may seem to be of different moments.
 */
class RandomClockFaultsTest extends ClockFixture {
  private static final long STEP_MICROS = 500_000;
  private static final int STEPS = 160;

  private final List<Host> all = new ArrayList<>();
  private final Map<Host, Absence> away = new HashMap<>();
  private final Set<Host> started = new HashSet<>();

  /** For each moment, what the clock of each host with a process showed. */
  private final List<Map<Host, Long>> moments = new ArrayList<>();

  private final Map<Host, Integer> shipped = new HashMap<>();

  /** A clock that is set and set back before the ledger has heard of either leaves no trace. */
  private final Set<Host> setUnheard = new HashSet<>();

  static LongStream seeds() {
    return LongStream.range(0, 40L * Integer.getInteger("scale", 1));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noTwoShippedTimesOfOneMomentAreOrdered(long seed) {
    play(new SplittableRandom(seed), true);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void rightClocksEndInNoBreach(long seed) {
    play(new SplittableRandom(seed), false);

    assertThat(clocks().breachesAndJumpsIn(-Clocks.FOREVER, Clocks.FOREVER)).isEmpty();
  }

  private void play(SplittableRandom random, boolean wrong) {
    for (int i = 2 + random.nextInt(3); i > 0; i--) {
      all.add(new Host("host-" + i, wrong && random.nextInt(20) == 0 ? SECOND : 0));
    }
    // A breach that reaches back to the run's start would hide any mistake, so most begin well.
    all.stream().filter(host -> random.nextInt(6) > 0).map(Host::inRun).forEach(started::add);
    pass(2 * SECOND);
    for (int step = 0; step < STEPS; step++) {
      if (random.nextInt(16) == 0) {
        strike(random, wrong);
      }
      Map<Host, Long> walls = new HashMap<>();
      started.forEach(host -> walls.put(host, host.wallMicros()));
      moments.add(walls);
      pass(STEP_MICROS);
      ship();
    }
    finish();
    all.stream().filter(away::containsKey).forEach(host -> away.get(host).end(host));
    pass(3 * SECOND);
    all.forEach(Host::list);
    ship();
  }

  private void strike(SplittableRandom random, boolean wrong) {
    Host host = all.get(random.nextInt(all.size()));
    switch (random.nextInt(wrong ? 12 : 6)) {
      case 0 -> {
        if (away.get(host) != Absence.PAUSED && started.add(host)) {
          host.inRun();
        }
      }
      case 1, 2, 3, 4 -> {
        if (away.containsKey(host)) {
          away.remove(host).end(host);
        } else {
          away.put(host, Absence.values()[random.nextInt(3)]);
          away.get(host).begin(host);
        }
      }
      case 5 -> restartNodes();
      case 6 -> set(host, random.nextInt(3) * SECOND);
      default -> {
        long ahead = host.aheadMicros == 0 ? SECOND : 0;
        all.stream().filter(each -> !away.containsKey(each)).forEach(each -> set(each, ahead));
      }
    }
  }

  private void set(Host host, long aheadMicros) {
    if (setUnheard.add(host)) {
      host.aheadMicros = aheadMicros;
    }
  }

  private void ship() {
    for (Host host : all) {
      if (host.mayShip()) {
        shipped.put(host, moments.size());
        setUnheard.remove(host);
      }
    }
    Clocks clocks = clocks();
    for (Host one : all) {
      for (Host other : all) {
        int both = Math.min(shipped.getOrDefault(one, 0), shipped.getOrDefault(other, 0));
        Clocks pair =
            clocks.between(one.watch.provenance()::isAmong, other.watch.provenance()::isAmong);
        for (int moment = 0; moment < both; moment++) {
          Long wall = moments.get(moment).get(one);
          Long otherWall = moments.get(moment).get(other);
          if (wall != null
              && otherWall != null
              && pair.order(wall, otherWall, Distance.APART) == Clocks.Order.BEFORE) {
            fail(
                "%s seems before %s at step %d of %d, by %s",
                one.name, other.name, moment, moments.size(), pair);
          }
        }
      }
    }
  }
}
