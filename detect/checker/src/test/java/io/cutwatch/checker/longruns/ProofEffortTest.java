package io.cutwatch.checker.longruns;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.checker.MemoryPageFile;
import io.cutwatch.checker.TaskRunner;
import io.cutwatch.checker.base.Base;
import io.cutwatch.checker.index.Hearers;
import io.cutwatch.checker.index.Receives;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Thresholds;
import io.cutwatch.checker.longruns.Relay.Shape;
import io.cutwatch.checker.scratch.Pager;
import io.cutwatch.checker.scratch.ScratchFile;
import io.cutwatch.checker.scratch.SpareMemory;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;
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

  @Test
  void aProofDoesNotScanBackToAHolderThatFellSilentBeforeThePagesBegin() {
    int keys = 40;
    var relay = new Relay(new Shape(200, 0, 1, 0, 1));
    List<Actor> clients = List.copyOf(relay.actors.subList(0, 50));
    Actor hung = relay.add();
    relay.actors.forEach(each -> each.set("started", true, null));
    IntStream.range(0, keys)
        .forEach(key -> hung.set("lock", new byte[] {(byte) ('0' + key)}, true, null));
    clients.get(0).accept(hung.stamp());
    relay.play(2_000);
    for (int turn = 0; turn < keys * clients.size(); turn++) {
      byte[] key = {(byte) ('0' + turn % keys)};
      clients.get(turn / keys).set("lock", key, true, null);
      clients.get(turn / keys).set("lock", key, false, null);
      relay.play(1);
    }
    var shipping = new Shipping(relay.actors, 0, Shipping.Mode.LENGTHS, 1, 0);
    var checking = new Checking(shipping, 8 << 20, TaskRunner.INLINE);
    checking.watch(Relay.TWO_HOLDERS);
    checking.shipAll();
    checking.catchUp();

    assertThat(checking.detections).hasSize(keys * clients.size());
    assertThat(checking.checker.effort() / checking.detections.size()).isLessThan(6_000);
  }

  @Test
  void pagesThatAreReadAgainShowThatNobodyHeardOfAnEventFromBeforeTheyBegin() {
    var relay = new Relay(new Shape(50, 0, 1, 0, 1));
    Actor hung = relay.add();
    relay.actors.forEach(each -> each.set("started", true, null));
    relay.play(40_000);
    var shipping = new Shipping(relay.actors, 0, Shipping.Mode.LENGTHS, 1, 0);
    Pager pager = new ScratchFile(new MemoryPageFile()).newPager(1 << 16, new SpareMemory(0));
    var run = new RunIndex(Base.START, shipping, pager.newScratch(), 4 << 20, Thresholds.USUAL);
    shipping.shipAll(run::offer, run::grew);
    while (run.hasBacklog()) {
      run.passes().read(TaskRunner.INLINE);
      run.review(0);
    }
    long middle = run.timeline(relay.actors.get(0).history()).known() / 2;
    for (int step = 1; step <= 8; step++) {
      long old = middle * step / 8; // Such misses are what makes it read old history again.
      run.all().forEach(each -> new Receives(run).read(each.number(), 0, old, 1));
      run.revisit().walkFrom(middle, middle);
      run.revisit().read(TaskRunner.INLINE);
      run.revisit().readAhead(TaskRunner.INLINE, TaskRunner.INLINE::runAll);
    }
    var hearers = new Hearers(run);
    int talker = run.timeline(relay.actors.get(0).history()).number();

    assertThat(hearers.moveTo(talker, middle + 1, middle + 1)).as("it was read again").isTrue();
    assertThat(hearers.moveTo(talker, 1, middle + 1)).isFalse();
    assertThat(hearers.moveTo(run.timeline(hung.history()).number(), 1, middle + 1)).isTrue();
  }
}
