package io.cutwatch.checker.longruns;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.checker.TaskRunner;
import io.cutwatch.checker.longruns.Relay.Shape;
import java.util.ArrayDeque;
import java.util.Deque;
import org.junit.jupiter.api.Test;

/** Bounds on the counted work for a match's clocks, as in {@link EffortTest}. */
class ProofEffortTest {
  @Test
  void anEntryFarBelowItsProcessesLamportTimeTakesFewProbes() {
    Relay relay = new Relay(new Shape(3, 0, 1, 0, 1));
    var shipping = new Shipping(relay.actors, 0, Shipping.Mode.PAGES, 4, 0);
    var checking = new Checking(shipping, 256 << 20, TaskRunner.INLINE);
    checking.watch(Relay.TWO_HOLDERS);
    Actor hub = relay.actors.get(0);
    Actor prompt = relay.actors.get(1);
    Actor lagging = relay.actors.get(2);
    byte[] key = "1".getBytes(UTF_8);
    lagging.set("lock", key, true, null);
    Deque<Actor.Stamp> queue = new ArrayDeque<>();
    for (int round = 0; round < 2_000; round++) {
      for (int other = 0; other < 10; other++) {
        prompt.accept(hub.stamp());
        hub.accept(prompt.stamp());
      }
      queue.add(hub.stamp());
      if (queue.size() > 500) {
        lagging.accept(queue.remove());
      }
      lagging.set("busy", round % 2 == 0, null);
      hub.accept(lagging.stamp());
      if (round == 1_000) {
        prompt.set("lock", key, true, null);
      }
    }
    checking.shipAll();
    checking.catchUp();
    assertThat(checking.detections).hasSize(1);
    // The hub had heard of the lock, and of the flag's changes in a thousand rounds.
    assertThat(checking.detections.get(0).cut().get(0).clock()).containsEntry("p2", 1_001L);
    assertThat(checking.checker.effort()).isLessThan(12_000);
  }
}
