package io.cutwatch.checker.longruns;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.checker.TaskRunner;
import io.cutwatch.checker.longruns.Relay.Shape;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Bounds on the counted work of a checker that is behind. */
@Tag("slow")
class BacklogEffortTest {
  private static Checking behind(Relay relay, long memoryBytes, String condition) {
    var shipping = new Shipping(relay.actors, 0, Shipping.Mode.LENGTHS, 1, 0);
    var checking = new Checking(shipping, memoryBytes, TaskRunner.INLINE);
    checking.watch(condition);
    checking.shipAll();
    return checking;
  }

  @Test
  void theWorkOnABacklogDoesNotDependOnHowLongAStepTakes() {
    var relay = new Relay(new Shape(200, 0, 1, 0, 1));
    for (int tick = 0; tick < 400; tick++) {
      relay.play(20);
      for (Actor actor : relay.actors.subList(1, relay.actors.size())) {
        actor.set("idle", tick % 2 == 0, null);
      }
    }
    relay.actors.forEach(actor -> actor.set("idle", true, null));

    Checking quick = caughtUpInStepsOf(1_000_000, relay);
    Checking slow = caughtUpInStepsOf(1_000_000_000, relay);

    assertThat(slow.checker.effort()).isLessThan(quick.checker.effort() * 3 / 2);
    assertThat(quick.checker.bytesReadAgain())
        .isLessThan(relay.actors.stream().mapToLong(Actor::length).sum() / 4);
  }

  private static Checking caughtUpInStepsOf(long stepNanos, Relay relay) {
    Checking checking = behind(relay, 48 << 20, "ALL idle@*");
    checking.stepNanos = stepNanos;
    checking.catchUp();
    assertThat(checking.detections).hasSize(1);
    return checking;
  }

  @Test
  void aCheckerThatStoodStillInALiveRunCatchesUpCheaplyAndReturnsToPages() {
    long live = effortWith(Pause.NONE, 3);

    assertThat(effortWith(Pause.OF_THE_CHECKER, 3)).isLessThan(live * 5 / 4);
    assertThat(effortWith(Pause.OF_THE_CLUSTER, 12)).isLessThan(live * 5 / 4);
  }

  private enum Pause {
    NONE,
    OF_THE_CHECKER,
    OF_THE_CLUSTER
  }

  private static long effortWith(Pause pause, int hosts) {
    var relay = new Relay(new Shape(1_000, 100, 4, 8, 5));
    var shipping = new Shipping(relay.actors, 0, Shipping.Mode.PAGES, hosts, 0);
    var checking = new Checking(shipping, 64 << 20, TaskRunner.inOrder(4));
    checking.watch(Relay.TWO_HOLDERS);
    for (int tick = 0; tick < 150; tick++) {
      relay.play(32);
      boolean paused = pause != Pause.NONE && tick >= 10 && tick < 34;
      if (!paused || pause == Pause.OF_THE_CHECKER) {
        checking.shipAll();
      }
      if (!paused && pause == Pause.OF_THE_CHECKER) {
        checking.step();
      } else if (pause == Pause.NONE) {
        checking.catchUp();
      } else if (!paused) {
        checking.step();
        checking.step();
      }
    }
    assertThat(checking.checker.lagBytes()).isZero();
    assertThat(shipping.reads.sum()).isLessThan(25L * relay.actors.size());
    assertThat(checking.detections).isEmpty();
    return checking.checker.effort();
  }

  @Test
  void aWatchTakesFewEventsOfOtherFlagsBetweenItsOwn() {
    int changes = 200;
    var relay = new Relay(new Shape(2, 0, 1, 0, 1));
    for (int change = 0; change < changes; change++) {
      Actor actor = relay.actors.get(0);
      actor.set("up", change % 2 == 0, null);
      for (int other = 0; other < 300; other++) {
        actor.set("other", other % 2 == 0, null);
      }
    }
    relay.actors.get(1).accept(relay.actors.get(0).stamp());
    relay.actors.forEach(actor -> actor.set("up", true, null));

    Checking checking = behind(relay, 64 << 20, "up@p0 AND up@p1");
    checking.catchUp();

    assertThat(checking.detections).hasSize(1);
    assertThat(checking.checker.effort()).isLessThan(50 * changes);
  }
}
