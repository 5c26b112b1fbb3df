package io.cutwatch.checker.longruns;

import static io.cutwatch.checker.longruns.Relay.TWO_HOLDERS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.checker.TaskRunner;
import io.cutwatch.checker.longruns.Relay.Shape;
import io.cutwatch.model.Detection;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Bounds on counted work, which is the same on every machine. A search that falls back on a slower
 * way still gives right answers, so no other test would notice.
 */
class EffortTest {
  private static final int ROUNDS_PER_TICK = 10;
  private static final long AMPLE_BYTES = 256 << 20;
  private static final Shape SMALL = new Shape(100, 500, 2, 0, 5);

  private Relay relay;
  private Checking checking;

  private void start(Shape shape, long memoryBytes) {
    relay = new Relay(shape);
    var shipping = new Shipping(relay.actors, 0, Shipping.Mode.PAGES, 4, 0);
    checking = new Checking(shipping, memoryBytes, TaskRunner.INLINE);
  }

  /** Returns the effort that it took to keep up. */
  private long keepUp(int ticks) {
    long before = checking.checker.effort();
    for (int left = ticks; left > 0; left--) {
      relay.play(ROUNDS_PER_TICK);
      checking.shipAll();
      checking.catchUp();
    }
    return checking.checker.effort() - before;
  }

  @ParameterizedTest(name = "{0} hops, {1} hubs, queued for {2} rounds")
  @CsvSource({"1, 0, 10, 220", "4, 0, 10, 1100", "8, 0, 10, 650", "2, 2, 30, 400", "4, 8, 30, 400"})
  void aHandOffCostsLittleHoweverItWasQueued(int hops, int hubs, int queued, long mostEffort) {
    start(new Shape(1_000, 500, hops, hubs, queued), AMPLE_BYTES);
    checking.watch(TWO_HOLDERS);
    keepUp(8);
    long before = relay.handoffs;
    long effort = keepUp(8);
    assertThat(effort / (relay.handoffs - before)).isLessThan(mostEffort);
    assertThat(checking.detections).isEmpty();
  }

  @Test
  void aKeyThatHasRestedNeedsNoSearch() {
    start(new Shape(200, 1, 2, 0, 5), AMPLE_BYTES);
    checking.watch("rested[$k]@$a AND rested[$k]@$b");
    int keys = 20 * relay.actors.size();
    holdEach(keys, 0);
    keepUp(150);
    holdEach(keys, 7);

    // Taking a rise and a fall counts 60, and the shortest search 76 more.
    assertThat(keepUp(1) / keys).isLessThan(70);
    assertThat(checking.detections).isEmpty();
  }

  private void holdEach(int keys, int shift) {
    for (int key = 0; key < keys; key++) {
      int size = relay.actors.size();
      Actor holder = relay.actors.get((key + shift * (1 + key / size)) % size);
      holder.set("rested", Integer.toString(key).getBytes(UTF_8), true, null);
      holder.set("rested", Integer.toString(key).getBytes(UTF_8), false, null);
    }
  }

  @ParameterizedTest(name = "{0} hubs")
  @ValueSource(ints = {0, 2})
  void nothingIsReadAgainWhileALiveRunKeepsUp(int hubs) {
    start(new Shape(100, 200, 4, hubs, 10), 2 << 20);
    checking.watch(TWO_HOLDERS);
    // The index keeps more pages once searches have missed some.
    keepUp(50);
    long atFirst = checking.checker.bytesReadAgain();
    keepUp(100);
    assertThat(checking.checker.bytesReadAgain()).isEqualTo(atFirst);

    checking.watch("lock[$key]@$a AND lock[$key]@$b");
    checking.catchUp();
    assertThat(checking.checker.bytesReadAgain())
        .as("once the run has outgrown memory")
        .isGreaterThan(atFirst);
  }

  @Test
  void aWalkThroughOldHistoryCostsAtMostTwiceWhatLiveInputDoes() {
    start(new Shape(300, 500, 6, 0, 10), 24 << 20);
    checking.watch(TWO_HOLDERS);
    long live = keepUp(1_200);
    checking.checker.removeWatch(TWO_HOLDERS);
    long before = checking.checker.effort();
    checking.watch("lock[$key]@$a AND lock[$key]@$b");
    checking.catchUp();
    assertThat(checking.checker.effort() - before).isLessThan(2 * live);
    long stored = relay.actors.stream().mapToLong(Actor::length).sum();
    assertThat(checking.checker.bytesReadAgain()).isBetween(stored / 2, stored * 3 / 2);
  }

  @Test
  void aLateWatchHoldsUpNoOther() {
    start(SMALL, 4 << 20);
    checking.watch(TWO_HOLDERS);
    keepUp(100);
    checking.watch("lock[$key]@$a AND lock[$key]@$b");
    assertPromptWhileBusy();
  }

  @Test
  void aHardWatchHoldsUpNoOther() {
    start(SMALL, AMPLE_BYTES);
    checking.watch(TWO_HOLDERS);
    // Every choice of five processes is a match.
    checking.watch("v@$a AND w@$b AND x@$c AND y@$d AND z@$e");
    for (String flag : List.of("v", "w", "x", "y", "z")) {
      relay.actors.forEach(actor -> actor.set(flag, true, null));
    }
    assertPromptWhileBusy();
  }

  @Test
  void aFloodThatArrivesAtOnceHoldsUpNoOtherWatch() {
    start(new Shape(4, 1, 1, 0, 1), AMPLE_BYTES);
    checking.watch(TWO_HOLDERS);
    checking.watch("loud[$k]@$a AND loud[$k]@$b");
    for (int key = 0; key < 100_000; key++) {
      for (Actor actor : relay.actors.subList(2, 4)) {
        actor.set("loud", Integer.toString(key).getBytes(UTF_8), true, null);
        actor.set("loud", Integer.toString(key).getBytes(UTF_8), false, null);
      }
      if (key % 10_000 == 9_999) {
        checking.shipAll();
      }
    }
    for (int tick = 0; tick < 12; tick++) {
      String key = "stolen-" + tick;
      relay.actors.subList(0, 2).forEach(a -> a.set("lock", key.getBytes(UTF_8), true, null));
      checking.shipAll();
      checking.step();
      assertThat(checking.step()).as("the flood goes on").isTrue();
      assertThat(checking.detections.stream().filter(found -> isOf(found, key))).hasSize(1);
    }
  }

  /** Two processes take a key unasked, at each of several ticks. */
  private void assertPromptWhileBusy() {
    for (int tick = 0; tick < 4; tick++) {
      relay.play(ROUNDS_PER_TICK);
      String key = "stolen-" + tick;
      relay.actors.subList(0, 2).forEach(a -> a.set("lock", key.getBytes(UTF_8), true, null));
      checking.shipAll();
      long before = checking.checker.effort();
      checking.step();
      assertThat(checking.step()).as("the other watch is still busy").isTrue();
      assertThat(checking.detections.stream().filter(found -> isOf(found, key))).hasSize(1);
      assertThat(checking.checker.effort() - before).isLessThan(1_500_000);
    }
  }

  private static boolean isOf(Detection found, String key) {
    return found.watch().equals(TWO_HOLDERS) && key.equals(found.bindings().get("k"));
  }

  @Test
  void aProofCostsLittleBetweenBusyProcessesThatNeverTalk() {
    int keys = 2_000;
    start(SMALL, AMPLE_BYTES);
    checking.watch(TWO_HOLDERS);
    for (Actor actor : relay.actors.subList(0, 2)) {
      for (int key = 0; key < keys; key++) {
        actor.set("lock", ("own-" + key).getBytes(UTF_8), true, null);
        actor.set("lock", ("own-" + key).getBytes(UTF_8), false, null);
      }
    }
    checking.shipAll();
    checking.catchUp();
    assertThat(checking.detections).hasSize(keys);
    // Each detection is charged 4,000, whatever its proof.
    assertThat(checking.checker.effort() / keys).isLessThan(4_000 + 2_500);
  }

  @Test
  void endedProcessesAddNoWork() {
    long few = effortAfterVisitors(50);
    long many = effortAfterVisitors(3_000);
    assertThat(many).isLessThan(few + few / 4);
  }

  /** Each visitor holds one key in its turn, and ends. Then the key goes on among the living. */
  private long effortAfterVisitors(int visitors) {
    start(SMALL, AMPLE_BYTES);
    checking.watch(TWO_HOLDERS);
    Actor keeper = relay.actors.get(0);
    for (int i = 0; i < visitors; i++) {
      Actor visitor = relay.add();
      borrow(keeper, visitor);
      visitor.close();
    }
    keepUp(5);
    long effort = 0;
    for (int i = 1; i < 20; i++) {
      borrow(keeper, relay.actors.get(i));
      effort += keepUp(1);
    }
    assertThat(checking.detections).isEmpty();
    return effort;
  }

  private static void borrow(Actor keeper, Actor borrower) {
    byte[] key = "lent".getBytes(UTF_8);
    borrower.accept(keeper.stamp());
    borrower.set("lock", key, true, null);
    borrower.set("lock", key, false, null);
    keeper.accept(borrower.stamp());
  }
}
