package io.cutwatch.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.probe.Hold;
import io.cutwatch.probe.Probe;
import io.cutwatch.probe.scripted.ScriptedProbe;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Permits go from holder to holder by way of a third process, amid other messages. So a newcomer
 * has often heard of the end of another permit than its own, and a process may get two at once.
 */
class PermitsEffortTest {
  private static final int TICKS = 600;
  private static final int TICKS_PER_SHIPMENT = 50;
  private static final int MAX_DELAY_TICKS = 4;

  @ParameterizedTest
  @CsvSource({"600, 10", "600, 3", "600, 30", "40, 10"})
  void countingHoldersCostsLittleMoreThanCountingHolds(int processes, int permits) {
    String tooMany = "AT LEAST " + (permits + 1);
    long ofHolds = new Peers(tooMany + " HOLDS permit[$k]@*", processes).effortToPass(permits);
    long ofHolders = new Peers(tooMany + " permit[$k]@*", processes).effortToPass(permits);
    assertThat(ofHolders).isLessThan(2 * ofHolds);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " HOLDS"})
  void aPermitCostsAtMostThreeTimesAsMuchAmongTenTimesAsMany(String count) {
    long few = new Peers("AT LEAST 6" + count + " permit[$k]@*", 600).effortToPass(5);
    long many = new Peers("AT LEAST 51" + count + " permit[$k]@*", 600).effortToPass(50);
    assertThat(many / 50).isLessThan(3 * few / 5);
  }

  @Test
  void itIsCheapAgainAfterOneHolderTooMany() {
    var peers = new Peers("AT LEAST 11 permit[$k]@*", 600);
    long before = peers.effortToPass(10);
    peers.slip();
    peers.play();
    assertThat(peers.play()).isLessThan(2 * before);
    assertThat(peers.run.detections).hasSize(1);
  }

  private static final class Peers {
    private final Random random = new Random(1);
    private final ScriptedRun run;
    private final ScriptedProbe[] all;
    private final List<List<Runnable>> dueByTick =
        Stream.<List<Runnable>>generate(ArrayList::new).limit(MAX_DELAY_TICKS + 1).toList();
    private int tick;

    Peers(String condition, int processes) {
      run = new ScriptedRun(256 << 20, condition);
      all =
          IntStream.range(0, processes)
              .mapToObj(i -> run.openLive("p" + i))
              .toArray(ScriptedProbe[]::new);
    }

    long effortToPass(int permits) {
      IntStream.range(0, permits).forEach(permit -> use(anyone()));
      long effort = play();
      assertThat(run.detections).isEmpty();
      return effort;
    }

    void slip() {
      Hold extra = anyone().keyedFlag("permit").hold(0);
      later(extra::close);
    }

    long play() {
      long before = run.checker.effort();
      for (int left = TICKS; left > 0; left--) {
        tick++;
        for (int message = 0; message < all.length * 2 / 5; message++) {
          send(anyone(), anyone(), () -> {});
        }
        dueIn(0).forEach(Runnable::run);
        dueIn(0).clear();
        if (tick % TICKS_PER_SHIPMENT == 0) {
          run.sight(tick, all);
        }
      }
      return run.checker.effort() - before;
    }

    private void use(Probe holder) {
      Hold hold = holder.keyedFlag("permit").hold(0);
      Probe relay = anyone();
      Probe next = anyone();
      later(
          () -> {
            hold.close();
            send(holder, relay, () -> send(relay, next, () -> use(next)));
          });
    }

    private void send(Probe from, Probe to, Runnable then) {
      byte[] stamp = from.stamp();
      later(
          () -> {
            to.accept(stamp);
            then.run();
          });
    }

    private void later(Runnable action) {
      dueIn(1 + random.nextInt(MAX_DELAY_TICKS)).add(action);
    }

    private List<Runnable> dueIn(int ticks) {
      return dueByTick.get((tick + ticks) % dueByTick.size());
    }

    private Probe anyone() {
      return all[random.nextInt(all.length)].probe();
    }
  }
}
