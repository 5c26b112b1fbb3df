package io.cutwatch.checker.longruns;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.checker.TaskRunner;
import io.cutwatch.checker.longruns.Relay.Shape;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Bounds on the counted work for keys that have many holders, as in {@link EffortTest}. */
class SharedHoldsEffortTest {
  private static final int CLIENTS = 300;

  private final Random random = new Random(1);
  private final Relay relay = new Relay(new Shape(1 + CLIENTS, 0, 1, 0, 1));
  private final Actor server = relay.actors.get(0);
  private final Checking checking =
      new Checking(
          new Shipping(relay.actors, 0, Shipping.Mode.PAGES, 4, 0), 256 << 20, TaskRunner.INLINE);

  private Actor grant(String flag, int key, List<Actor> but) {
    Actor client = relay.actors.get(1 + random.nextInt(CLIENTS));
    if (but.contains(client)) {
      return grant(flag, key, but);
    }
    client.accept(server.stamp());
    client.set(flag, Integer.toString(key).getBytes(UTF_8), true, null);
    return client;
  }

  private void release(Actor client, String flag, int key) {
    client.set(flag, Integer.toString(key).getBytes(UTF_8), false, null);
    server.accept(client.stamp());
  }

  private Set<Actor> holdTogether(String flag, int key, int count) {
    List<Actor> holders = new ArrayList<>();
    while (holders.size() < count) {
      holders.add(grant(flag, key, holders));
    }
    holders.forEach(holder -> release(holder, flag, key));
    return Set.copyOf(holders);
  }

  private long effortToCheck() {
    long before = checking.checker.effort();
    checking.shipAll();
    checking.catchUp();
    return checking.checker.effort() - before;
  }

  @ParameterizedTest
  @CsvSource({
    "write[$k]@$w AND read[$k]@$a, 1, 300",
    "write[$k]@$w AND read[$k]@$a AND read[$k]@$b, 1, 300",
    "write[$k]@$w AND read[$k]@$a, 3, 800"
  })
  void aReadCostsAFewQuestions(String watch, int writers, long mostEffort) {
    checking.watch(watch);
    for (int round = 0; round < 500; round++) {
      holdTogether("read", round % 10, 10);
      holdTogether("write", round % 10, writers);
    }
    assertThat(effortToCheck() / 5_000).isLessThan(mostEffort);
    assertThat(checking.detections).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"2, false", "2, true", "30, false", "30, true"})
  void aPermitCostsAFewQuestions(int permits, boolean onceTooMany) {
    checking.watch("AT LEAST " + (permits + 1) + " permit[$k]@*");
    holdTogether("permit", 0, onceTooMany ? permits + 1 : permits);
    effortToCheck();
    List<Actor> holders = new ArrayList<>();
    for (int hold = 0; hold < 3_000; hold++) {
      while (holders.size() == permits || (!holders.isEmpty() && random.nextInt(4) == 0)) {
        release(holders.remove(random.nextInt(holders.size())), "permit", 0);
      }
      holders.add(grant("permit", 0, holders));
    }
    assertThat(effortToCheck() / 3_000).isLessThan(400);
  }

  /** Clients' clocks differ, so their holds are not taken in the order of the server's grants. */
  @ParameterizedTest
  @ValueSource(ints = {10, 45})
  void permitsThatAreGrantedInBatchesCostAFewQuestionsEach(int permits) {
    checking.watch("AT LEAST " + (permits + 1) + " permit[$k]@*");
    byte[] key = "0".getBytes(UTF_8);
    List<Actor> free = new ArrayList<>(relay.actors.subList(1, 2 * permits));
    List<Actor> holders = new ArrayList<>();
    for (int hold = 0; hold < 3_000; hold++) {
      for (int due = holders.size() == permits ? 1 + random.nextInt(permits) : 0; due > 0; due--) {
        Actor holder = holders.remove(random.nextInt(holders.size()));
        release(holder, "permit", 0);
        free.add(holder);
      }
      Actor next = free.remove(random.nextInt(free.size()));
      next.accept(server.stamp());
      for (int tick = random.nextInt(4) == 0 ? 2 * random.nextInt(100) : 0; tick > 0; tick--) {
        next.set("busy", key, tick % 2 == 0, null);
      }
      next.set("permit", key, true, null);
      holders.add(next);
      if (random.nextBoolean()) {
        Actor holder = holders.remove(random.nextInt(holders.size()));
        release(holder, "permit", 0);
        free.add(holder);
      }
    }

    assertThat(effortToCheck() / 3_000).isLessThan(200);
    assertThat(checking.detections).isEmpty();
  }

  /** A newcomer may have heard by chance of the end of another permit than its own. */
  @ParameterizedTest
  @CsvSource({"2", "4", "10"})
  void soDoesOneThatGoesFromHolderToHolder(int permits) {
    checking.watch("AT LEAST " + (permits + 1) + " permit[$k]@*");
    byte[] key = "0".getBytes(UTF_8);
    List<Actor> peers = relay.actors.subList(0, 30);
    List<Actor> free = new ArrayList<>(peers);
    List<Actor> holders = new ArrayList<>();
    List<Actor.Stamp> onTheirWay = new ArrayList<>(Collections.nCopies(permits, server.stamp()));
    for (int hold = 0; hold < 3_000; hold++) {
      while (onTheirWay.isEmpty() || (!holders.isEmpty() && random.nextBoolean())) {
        Actor holder = holders.remove(random.nextInt(holders.size()));
        holder.set("permit", key, false, null);
        onTheirWay.add(holder.stamp());
        free.add(holder);
      }
      for (int message = 0; message < peers.size(); message++) {
        peers.get(random.nextInt(peers.size())).accept(peers.get(message).stamp());
      }
      Actor next = free.remove(random.nextInt(free.size()));
      next.accept(onTheirWay.remove(random.nextInt(onTheirWay.size())));
      next.set("permit", key, true, null);
      holders.add(next);
    }

    assertThat(effortToCheck() / 3_000).isLessThan(900);
    assertThat(checking.detections).isEmpty();
  }

  /** Each time, the search for a place in the chains has to fail. */
  @ParameterizedTest
  @CsvSource({"2, 600", "10, 600", "100, 800"})
  void soDoesOneOfASemaphoreThatKeepsSlipping(int permits, long mostEffort) {
    checking.watch("AT LEAST " + (permits + 1) + " permit[$k]@*");
    for (int round = 0; round < 200; round++) {
      holdTogether("permit", 0, round % 4 == 0 ? permits + 1 : permits);
    }
    assertThat(effortToCheck() / (200 * permits)).isLessThan(mostEffort);
  }

  /** As a probe does for a second thread's hold. Neither a log nor its cover may count it. */
  @ParameterizedTest
  @CsvSource({"AT LEAST 4 read[$k]@*", "write[$k]@$w AND read[$k]@$a"})
  void aRepeatedRaiseLeavesNoHoldOpen(String watch) {
    checking.watch(watch);
    for (int round = 0; round < 500; round++) {
      Actor reader = grant("read", 0, List.of());
      reader.set("read", "0".getBytes(UTF_8), true, null);
      release(grant("read", 0, List.of(reader)), "read", 0);
      release(reader, "read", 0);
      holdTogether("write", 0, 1);
    }
    assertThat(effortToCheck() / 1_000).isLessThan(500);
    assertThat(checking.detections).isEmpty();
  }

  @Test
  void holdersAreNotCountedAgainOnceThereHaveBeenTooMany() {
    checking.watch("AT LEAST 3 permit@*");
    for (int hold = 0; hold < 2_000; hold++) {
      Actor client = relay.actors.get(1 + random.nextInt(CLIENTS));
      client.set("permit", true, null);
      client.set("permit", false, null);
    }
    assertThat(effortToCheck() / 2_000).isLessThan(2_000);
    // The count waits for the server, which has not been seen past it.
    relay.actors.forEach(Actor::close);
    checking.finish();
    assertThat(checking.detections).hasSize(1);
  }

  @Test
  void anOverlapOnAHotKeyVisitsNoEarlierHolder() {
    checking.watch(Relay.TWO_HOLDERS);
    for (int turn = 0; turn < 1_000; turn++) {
      holdTogether("lock", 0, 1);
    }
    effortToCheck();
    Set<Set<Actor>> pairs = new HashSet<>();
    for (int overlap = 0; overlap < 50; overlap++) {
      pairs.add(holdTogether("lock", 0, 2));
      for (int turn = 0; turn < overlap % 5; turn++) {
        holdTogether("lock", 0, 1);
      }
    }
    assertThat(effortToCheck() / 50).isLessThan(10_000);
    assertThat(checking.detections).hasSameSizeAs(pairs);
  }
}
