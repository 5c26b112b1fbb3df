package io.cutwatch.checker.longruns;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.checker.TaskRunner;
import io.cutwatch.checker.longruns.Relay.Shape;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A checker that is further behind than its memory for unread bytes reaches. */
@Tag("slow")
class FarBehindTest {
  private static final int PROCESSES = 400;
  private static final int TICKS_BEHIND = 150;

  @Test
  void itCatchesUpInLongReadsAtAboutTheLiveEffort() {
    var live = new Play();
    var behind = new Play();
    live.checking.watch(Relay.TWO_HOLDERS);
    behind.checking.watch(Relay.TWO_HOLDERS);
    for (int tick = 0; tick < 2 * TICKS_BEHIND; tick++) {
      live.tick();
      live.checking.catchUp();
    }

    behind.standStill(TICKS_BEHIND);
    behind.catchUpWhileTheRunGoesOn();

    assertThat(behind.bytesFetchedToIndex()).isLessThan(behind.writtenBytes());
    assertThat(behind.shipping.reads.sum()).isLessThan(behind.writtenBytes() / 4_000);
    assertThat(behind.checking.checker.effort()).isLessThan(live.checking.checker.effort() * 3 / 2);
  }

  @Test
  void itAsksTheStoreOnlyForWhatItsPagesLackedAndThenReturnsToThem() {
    var play = new Play();
    long lacking = 0;
    for (int outage = 0; outage < 3; outage++) {
      play.standStill(2);
      lacking += play.missPages(15);
      play.checking.catchUp();
    }
    play.standStill(2);
    play.catchUpWhileTheRunGoesOn();

    assertThat(play.bytesFetchedToIndex()).isBetween(lacking, lacking * 5 / 4);
  }

  /** The pages after a hole are of no use until that has been read. */
  @Test
  void withSeveralHolesAtOnceItFetchesNoMoreThanWhatFollowsTheFirst() {
    var play = new Play();
    play.standStill(20);
    long beforeTheHoles = play.writtenBytes();
    long lacking = 0;
    for (int outage = 0; outage < 3; outage++) {
      lacking += play.missPages(15);
      play.standStill(outage < 2 ? 20 : TICKS_BEHIND);
    }
    play.stepWhileTheRunGoesOn();
    play.catchUpWhileTheRunGoesOn();

    assertThat(play.bytesFetchedToIndex()).isBetween(lacking, play.writtenBytes() - beforeTheHoles);
    assertThat(play.shipping.reads.sum()).isLessThan(play.writtenBytes() / 2_000);
    long fetched = play.bytesFetchedToIndex();
    play.standStill(2);
    play.checking.catchUp();
    assertThat(play.bytesFetchedToIndex()).isEqualTo(fetched);
  }

  private final class Play {
    final Relay relay = new Relay(new Shape(PROCESSES, 100, 4, 8, 5));
    final Shipping shipping = new Shipping(relay.actors, 0, Shipping.Mode.PAGES, 3, 0);
    final Checking checking = new Checking(shipping, 24 << 20, TaskRunner.inOrder(4));

    void tick() {
      relay.play(32);
      checking.shipAll();
    }

    void standStill(int ticks) {
      IntStream.range(0, ticks).forEach(each -> tick());
    }

    /** Returns how many bytes they had. */
    long missPages(int ticks) {
      long before = writtenBytes();
      relay.play(32 * ticks);
      shipping.shipAll(missed -> {}, checking.checker::historyGrew);
      shipping.tellLengths(checking.checker::historyGrew);
      return writtenBytes() - before;
    }

    void stepWhileTheRunGoesOn() {
      for (int tick = 0; tick < TICKS_BEHIND; tick++) {
        tick();
        checking.step();
      }
    }

    void catchUpWhileTheRunGoesOn() {
      stepWhileTheRunGoesOn();
      assertThat(checking.checker.hasUnreadHistory()).isFalse();
    }

    long writtenBytes() {
      return relay.actors.stream().mapToLong(Actor::length).sum();
    }

    long bytesFetchedToIndex() {
      return shipping.bytesRead.sum() - checking.checker.bytesReadAgain();
    }
  }

  static LongStream seeds() {
    return Seeds.first(6);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyMatchIsFoundWhateverThePagesLack(long seed) {
    var random = new SplittableRandom(seed);
    var relay = new Relay(new Shape(60, 20, 2, 0, 3));
    var mode = seed % 2 == 0 ? Shipping.Mode.PAGES : Shipping.Mode.MIXED;
    var shipping = new Shipping(relay.actors, seed, mode, 4, 3);
    var checking = new Checking(shipping, 1 << 20, TaskRunner.inOrder(2));
    checking.watch(Relay.TWO_HOLDERS);

    int plants = 0;
    for (int tick = 0; tick < 1_500; tick++) {
      relay.play(1 + random.nextInt(8));
      if (tick % 50 == 0) {
        byte[] key = ("plant" + plants++).getBytes(UTF_8);
        for (Actor holder : relay.actors.subList(plants, plants + 2)) {
          holder.set("lock", key, true, null);
          holder.set("lock", key, false, null);
        }
      }
      checking.ship(relay.actors.stream().mapToInt(Actor::length).toArray());
      if (random.nextInt(tick % 500 < 400 ? 200 : 5) == 0) {
        checking.step();
      }
    }
    relay.actors.forEach(Actor::close);
    checking.finish();

    assertThat(checking.detections).hasSize(plants);
    assertThat(checking.checker.lagBytes()).isZero();
  }
}
