package io.cutwatch.checker.longruns;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.checker.TaskRunner;
import io.cutwatch.checker.longruns.Relay.Shape;
import org.junit.jupiter.api.Test;

/** The watches go through an outage in step with the index, so that it is decoded only once. */
class AfterAnOutageTest {
  private final Relay relay = new Relay(new Shape(400, 20, 4, 0, 5));
  private final Shipping shipping = new Shipping(relay.actors, 0, Shipping.Mode.PAGES, 1, 0);
  private final Checking checking = new Checking(shipping, 128 << 20, TaskRunner.inOrder(4));

  @Test
  void aHistoryWhoseBacklogWaitsInPagesIsReadInStepWithTheOthers() {
    playLive(10);
    playWithoutPages(300, 6 * relay.actors.get(0).length());
    checking.step();
    for (int tick = 0; tick < 10; tick++) {
      playTick();
      checking.shipAll();
    }

    checking.catchUp();

    assertLittleWasReadAgain();
  }

  @Test
  void pagesAreNoLongerRebuiltOnceTheirWatchHasReachedTheIndex() {
    playWithoutPages(300, Integer.MAX_VALUE);
    for (int step = 0; step < 6; step++) {
      checking.step();
    }
    checking.restoreFromSnapshot();
    checking.watch(Relay.TWO_HOLDERS);

    checking.catchUp();

    assertLittleWasReadAgain();
  }

  /** A pass has more changes than a watch takes from the logs, so it walks. */
  private void playTick() {
    for (int round = 0; round < 32; round++) {
      relay.play(1);
      for (Actor actor : relay.actors.subList(0, 40)) {
        actor.set("lock", actor.name().getBytes(UTF_8), round % 2 == 0, null);
      }
    }
  }

  private void playLive(int ticks) {
    checking.watch(Relay.TWO_HOLDERS);
    for (int tick = 0; tick < ticks; tick++) {
      playTick();
      checking.shipAll();
      checking.catchUp();
    }
  }

  private void playWithoutPages(int ticks, int mostOfFirstHistory) {
    for (int tick = 0; tick < ticks; tick++) {
      playTick();
    }
    int[] lengths = relay.actors.stream().mapToInt(Actor::length).toArray();
    lengths[0] = Math.min(lengths[0], mostOfFirstHistory);
    shipping.ship(lengths, missed -> {}, checking.checker::historyGrew);
    shipping.tellLengths(checking.checker::historyGrew);
  }

  private void assertLittleWasReadAgain() {
    long written = relay.actors.stream().mapToLong(Actor::length).sum();
    assertThat(checking.checker.bytesReadAgain()).isLessThan(written * 3 / 10);
    assertThat(checking.checker.lagBytes()).isZero();
    assertThat(checking.detections).isEmpty();
  }
}
