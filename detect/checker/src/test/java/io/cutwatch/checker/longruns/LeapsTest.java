package io.cutwatch.checker.longruns;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.checker.TaskRunner;
import io.cutwatch.checker.longruns.BruteForce.Interval;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import io.cutwatch.probe.StampKind;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A wide watch on a flag that keeps changing leaves most of its intervals unread. */
@Tag("slow")
class LeapsTest {
  /**
   * Whoever has the token is busy, and stays so until the next one is. So they are never all idle.
   */
  private static final class Workers {
    final SplittableRandom random;
    final List<Actor> actors;
    final Checking checking;
    private final boolean[] idle;
    private int token;
    int changes;

    Workers(long seed, int count, int clockWidth) {
      random = new SplittableRandom(seed);
      actors =
          IntStream.range(0, count)
              .mapToObj(i -> new Actor(i, StampKind.DIRECT, clockWidth))
              .toList();
      idle = new boolean[count];
      actors.forEach(actor -> actor.set("busy", true, null));
      actors.get(1).accept(actors.get(0).stamp());
      checking =
          new Checking(
              new Shipping(actors, seed, Seeds.mode(seed), 3, 0), 64 << 20, TaskRunner.INLINE);
      checking.stepNanos = 50_000_000;
    }

    void set(int worker, boolean isIdle) {
      if (idle[worker] != isIdle) {
        idle[worker] = isIdle;
        actors.get(worker).set("idle", isIdle, null);
        actors.get(worker).set("busy", !isIdle, null);
        changes++;
      }
    }

    int another() {
      return (token + 1 + random.nextInt(idle.length - 1)) % idle.length;
    }

    void restart(int worker) {
      actors.get(worker).restart();
      actors.get(worker).set("busy", true, null);
      idle[worker] = false;
    }

    /** The first so many workers change their flags. */
    void playTick(int changing) {
      for (int i = 0; i < 10 * idle.length; i++) {
        actors.get(random.nextInt(idle.length)).accept(actors.get(i % idle.length).stamp());
        int worker = another();
        if (i % 4 == 0 && worker < changing) {
          set(worker, !idle[worker]);
        }
      }
      int next = another();
      set(next, false);
      actors.get(token).accept(actors.get(next).stamp());
      token = next;
      checking.shipAll();
      checking.catchUp();
    }
  }

  static LongStream seeds() {
    return Seeds.first(6);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aMatchAfterManyLeapsHasTheRightIntervals(long seed) {
    var workers = new Workers(seed, 40, 40);
    workers.checking.watch("ALL idle@*");
    workers.checking.watch("ALL NOT busy@* AND idle@p1");
    for (int tick = 0, ticks = workers.random.nextInt(150, 300); tick < ticks; tick++) {
      workers.playTick(tick / 40 % 3 == 2 ? 30 : 40);
      if (tick % 16 == 15 && seed % 2 == 0) {
        workers.restart(workers.another());
      } else if (tick == 70 && seed % 3 == 0) {
        workers.checking.restoreFromSnapshot();
      }
    }
    assertThat(workers.checking.detections).isEmpty();
    IntStream.range(0, 40).forEach(worker -> workers.set(worker, true));
    workers.actors.forEach(Actor::close);
    workers.checking.finish();

    List<Interval> earliest =
        BruteForce.earliest(
                workers.actors.stream()
                    .map(each -> BruteForce.intervals(each, "idle", null))
                    .toList())
            .orElseThrow();
    assertThat(workers.checking.detections).hasSize(2);
    for (Detection found : workers.checking.detections) {
      for (CutEntry entry : found.cut()) {
        Interval real = earliest.get(Integer.parseInt(entry.process().substring(1)));
        if (found.watch().equals("ALL idle@*")) {
          assertThat(entry.from()).isEqualTo(real.from());
          assertThat(entry.interval()).isEqualTo(real.number());
        } else if (real.actor().number != 1) {
          assertThat(entry.interval()).isEqualTo(intervalsNotBusy(real.actor(), entry.from()));
        }
      }
    }
  }

  /** One holds from the start, and each restart begins one. */
  private static long intervalsNotBusy(Actor actor, long position) {
    return 1
        + actor.events.stream()
            .limit(position)
            .filter(
                event -> event.flag() == null || (event.flag().equals("busy") && !event.raised()))
            .count();
  }

  @Test
  void aChangeCostsLessThanReadingIt() {
    var workers = new Workers(0, 400, 0);
    workers.checking.watch("ALL idle@*");
    IntStream.range(0, 60).forEach(tick -> workers.playTick(400));
    long effortBefore = workers.checking.checker.effort();
    workers.changes = 0;
    IntStream.range(0, 200).forEach(tick -> workers.playTick(400));
    assertThat(workers.checking.checker.effort() - effortBefore).isLessThan(workers.changes);
  }
}
