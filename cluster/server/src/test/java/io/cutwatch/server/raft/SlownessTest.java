package io.cutwatch.server.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.DoubleStream;
import org.junit.jupiter.api.Test;

class SlownessTest {
  private final Slowness slowness = new Slowness();
  private boolean marked;
  private int changes;

  @Test
  void aNodeIsMarkedOnlyIfMostVotersAreFarQuicker() {
    sample(100, 80, 80, 80);
    sample(100, 80, 80, 1);
    sample(100, 9, 0.1, 0.1);
    sample(100, 80, 80, 80, 1, 1);
    assertThat(changes).isZero();

    sample(12, 40, 80, 1, 1, 1);
    assertThat(marked).isTrue();
  }

  @Test
  void aNodeAtTheThresholdStaysAsItIs() {
    for (int round = 0; round < 100; round++) {
      sample(30, 13, 1, 1);
      sample(30, 11, 1, 1);
    }
    assertThat(changes).isOne();
  }

  @Test
  void aNodeThatKeepsRelapsingStaysMarkedAndIsForgivenInTheEnd() {
    for (int round = 0; round < 100; round++) {
      sample(30, 40, 1, 1);
      sample(30, 1, 1, 1);
    }
    assertThat(changes).isEqualTo(7);

    sample(700, 1, 1, 1);
    sample(13, 40, 1, 1);
    sample(5, 1, 1, 1);
    assertThat(changes).isEqualTo(10);
  }

  /** Its samples come five times as often as the others' while it is suspected. */
  @Test
  void aDayOnALoadedMachineMarksNobody() {
    var random = new Random(1);
    for (int second = 0; second < 86_400; second++) {
      double[] others = {noise(random), noise(random)};
      for (int sample = 0; sample == 0 || (sample < 5 && slowness.isSuspected()); sample++) {
        sample(1, noise(random), others);
      }
    }
    assertThat(changes).isZero();
  }

  /** A median of 7 ms, and one in a hundred over 200. */
  private static double noise(Random random) {
    return Math.exp(2 + 1.5 * random.nextGaussian());
  }

  private void sample(int times, double ownMillis, double... othersMillis) {
    List<Long> voters = new ArrayList<>(List.of((long) (ownMillis * 1e6)));
    DoubleStream.of(othersMillis).forEach(millis -> voters.add((long) (millis * 1e6)));
    for (int i = 0; i < times; i++) {
      boolean slow = slowness.judge(marked, voters.get(0), voters);
      changes += slow == marked ? 0 : 1;
      marked = slow;
    }
  }
}
