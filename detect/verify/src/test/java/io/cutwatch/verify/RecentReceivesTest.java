package io.cutwatch.verify;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.probe.StampKind;
import io.cutwatch.probe.scripted.ScriptedProbe;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Histories that are long enough for their rings to wrap, and for bookmarks. */
class RecentReceivesTest {
  private static final int PROCESSES = 5;
  private static final int STEPS = 12_000;
  private static final int QUESTIONS = 200;

  static LongStream seeds() {
    return LongStream.range(0, 12);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void theRingGivesWhatReadingFromTheStartDoesOrSaysThatItCannot(long seed) {
    var random = new Random(seed);
    StoredRun run = play(random, seed % 2 == 0 ? StampKind.DIRECT : StampKind.VECTOR);
    var history = new Moments(new HistoryBytes(run, 1), PROCESSES);
    long lastTime = new Moments(new HistoryBytes(run, 1), PROCESSES).at(Long.MAX_VALUE).eventTime;
    int answered = 0;
    for (int question = 1; question <= QUESTIONS; question++) {
      long time = Math.max(1, (lastTime + 200) * question / QUESTIONS - random.nextInt(300));
      long floor = Math.max(1, time - random.nextInt(1 << random.nextInt(13)));
      Moment truth = new Moments(new HistoryBytes(run, 1), PROCESSES).at(time);
      Map<Integer, Long> heard = new HashMap<>();
      long missing =
          history.replayRecent(
              floor, time, (peer, heardAt, sentAt) -> heard.merge(peer, sentAt, Math::max));

      assertThat(history.at(time)).usingRecursiveComparison().isEqualTo(truth);
      if (missing != Moments.NOT_AT_HAND) {
        answered++;
        assertThat(missing).isEqualTo(truth.missingUpTo);
        assertThat(heard).isEqualTo(heardFrom(floor, truth));
      }
    }
    assertThat(answered).isBetween(QUESTIONS / 2, QUESTIONS - 1);
  }

  private static Map<Integer, Long> heardFrom(long floor, Moment moment) {
    Map<Integer, Long> heard = new HashMap<>();
    IntStream.range(0, moment.heard.length)
        .filter(peer -> moment.heard[peer] >= floor)
        .forEach(peer -> heard.put(peer, moment.heard[peer]));
    return heard;
  }

  private static StoredRun play(Random random, StampKind kind) {
    List<ScriptedProbe> all =
        IntStream.rangeClosed(1, PROCESSES)
            .mapToObj(id -> ScriptedProbe.open("run", "p" + id, id, kind))
            .toList();
    ScriptedProbe first = all.get(0);
    for (int step = 0; step < STEPS; step++) {
      ScriptedProbe sender = all.get(random.nextInt(PROCESSES));
      sender.probe().flag("up").set(random.nextBoolean());
      all.get(random.nextInt(PROCESSES)).probe().accept(sender.probe().stamp());
      if (step % 3_000 == 1_000) {
        first.beginGap();
      } else if (step % 3_000 == 1_100) {
        first.endGap();
      }
    }
    byte[] bytes = first.bytes();
    return new StoredRun(
        null,
        false,
        Map.of(first.id(), (long) bytes.length),
        (id, offset, length) -> Arrays.copyOfRange(bytes, (int) offset, (int) offset + length));
  }
}
