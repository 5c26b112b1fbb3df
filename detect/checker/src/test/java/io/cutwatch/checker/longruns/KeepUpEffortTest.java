package io.cutwatch.checker.longruns;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.checker.TaskRunner;
import io.cutwatch.checker.longruns.Relay.Shape;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Bounds on the counted work of a wide watch that one part holds up, as in {@link EffortTest}. */
@Tag("slow")
class KeepUpEffortTest {
  private static final int PROCESSES = 600;
  private static final int TICKS = 250;

  private final Relay relay = new Relay(new Shape(PROCESSES, 0, 1, 0, 1));
  private final Checking checking =
      new Checking(
          new Shipping(relay.actors, 0, Shipping.Mode.PAGES, 4, 0), 256 << 20, TaskRunner.INLINE);

  /** The watch is on p1, p10 to p19 and p100 to p199. All but the first change this flag. */
  private long effortWhileChanging(String flag, int ticks) {
    long before = checking.checker.effort();
    for (int tick = 0; tick < ticks; tick++) {
      relay.play(6);
      for (Actor actor : relay.actors.subList(2, tick % 25 == 0 ? 200 : 2)) {
        actor.set(flag, tick % 2 == 0, null);
      }
      checking.shipAll();
      checking.catchUp();
    }
    return checking.checker.effort() - before;
  }

  @Test
  void theOtherPartsKeepUpWithFewSearches() {
    checking.watch("ALL idle@p1*");

    effortWhileChanging("idle", 100);
    assertThat(effortWhileChanging("idle", TICKS)).isLessThan(5_000);

    relay.actors.forEach(actor -> actor.set("idle", true, null));
    effortWhileChanging("other", 2);
    assertThat(checking.detections).hasSize(1);
  }

  @Test
  void theEventsOfOtherFlagsArePassedOver() {
    checking.watch("ALL idle@p1*");
    relay.actors.get(0).set("idle", true, null);
    effortWhileChanging("other", 10);
    assertThat(effortWhileChanging("other", 100)).isLessThan(100);
  }
}
