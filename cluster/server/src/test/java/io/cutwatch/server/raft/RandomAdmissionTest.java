package io.cutwatch.server.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.os.Directories;
import io.cutwatch.server.raft.voting.Seating;
import io.cutwatch.wire.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Real ledgers grow from one node, and go through joins, leaves, outages, restores and late
 * messages. A seed fixes the faults, but not the timing. No fault here may cost a commit, or need a
 * user but to restore.
 */
@Tag("slow")
class RandomAdmissionTest extends ClusterFixture {
  private static final int STEPS = 5;

  /** Long enough for a node to go on that should not. */
  private static final long TEMPTATION_MILLIS = 4_000;

  private final List<Integer> members = new ArrayList<>(List.of(0));
  private final List<Integer> running = new ArrayList<>(List.of(0));
  private int everJoined = 1;
  private Random random;

  private enum DiskFault {
    EMPTY,
    DAMAGED,
    OLD
  }

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("admission.seeds", 3));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void thereIsOneLedgerWithEveryCommitAndInTheEndALeader(long seed) throws IOException {
    random = new Random(new Random(seed).nextLong());
    cluster.relayCalls();
    cluster.found(1);
    backUp(0);
    join();
    join();
    outage(0, DiskFault.OLD);
    deliverLate();
    for (int step = 0; step < STEPS; step++) {
      switch (random.nextInt(8)) {
        case 0 -> join();
        case 1 -> leave();
        case 2 -> restoreRollingBackup();
        case 3, 4 -> deliverLate();
        default -> outage(any(members), any(List.of(DiskFault.values())));
      }
    }
  }

  private void join() throws IOException {
    int node = everJoined++;
    cluster.enrol(any(members), cluster.address(node));
    members.add(node);
    start(node);
    heal();
    backUp(node);
  }

  private void leave() throws IOException {
    if (members.size() == 3) {
      join();
    }
    Integer leaver = any(members);
    members.remove(leaver);
    running.remove(leaver);
    cluster.leave(any(members), leaver);
    heal();
  }

  /** Any nodes stop or reboot, and one of their disks fails. */
  private void outage(int victim, DiskFault fault) throws IOException {
    List<Integer> down =
        members.stream().filter(node -> node == victim || random.nextInt(3) > 0).toList();
    for (int node : down) {
      stop(node);
    }
    switch (fault) {
      case EMPTY -> Directories.deleteTree(cluster.directory(victim));
      case DAMAGED -> damageLog(victim);
      case OLD -> cluster.restore(victim);
    }
    for (int node : shuffled(down)) {
      if (random.nextBoolean() && hasIdentity(node)) {
        cluster.reboot(node);
      }
      start(node);
      assertThoseThatAnswerAreComplete();
    }
    heal();
  }

  /**
   * The leader logs entries that reach nobody. The others replace it and go on, and only then get
   * what it sent. Meanwhile they may purge their logs, and it may restart.
   */
  private void deliverLate() throws IOException {
    Integer deposed = cluster.leader(any(members));
    List<Integer> others = members.stream().filter(node -> !node.equals(deposed)).toList();
    var release = new CompletableFuture<Void>();
    cluster.holdCalls(deposed, /* bothWays= */ random.nextBoolean(), release);
    cluster.proposeInVain(deposed, 1 + random.nextInt(8));
    cluster.record(any(others), 1 + random.nextInt(3));
    if (random.nextBoolean()) {
      cluster.outgrowTheLog(others.stream().filter(this::hasIdentity).mapToInt(n -> n).toArray());
      cluster.record(any(others), 1);
    }
    if (random.nextBoolean()) {
      stop(deposed);
      start(deposed);
    }
    release.complete(null);
    assertThoseThatAnswerAreComplete();
    heal();
  }

  private void restoreRollingBackup() throws IOException {
    List<Integer> order = shuffled(members);
    backUp(order.get(0));
    cluster.record(any(members), 1);
    for (int node : order.subList(1, order.size())) {
      backUp(node);
    }
    members.forEach(this::stop);
    for (int node : members) {
      cluster.restore(node);
    }
    shuffled(members).forEach(this::start);
    cluster.force(members.stream().mapToInt(node -> node).toArray());
    heal();
  }

  private void backUp(int node) throws IOException {
    running.remove((Integer) node);
    cluster.backUp(node);
    start(node);
    members.forEach(cluster::assertComplete);
  }

  private void damageLog(int node) throws IOException {
    if (hasIdentity(node)) {
      Path segment = any(cluster.files(node, "log_.*"));
      byte[] bytes = Files.readAllBytes(segment);
      bytes[random.nextInt(Math.min(bytes.length, 500))] ^= 1;
      Files.write(segment, bytes);
    }
  }

  private void assertThoseThatAnswerAreComplete() {
    List<CompletableFuture<Void>> answers =
        running.stream().map(node -> cluster.node(node).barrier()).toList();
    CompletableFuture.allOf(answers.toArray(CompletableFuture[]::new))
        .completeOnTimeout(null, TEMPTATION_MILLIS, TimeUnit.MILLISECONDS)
        .join();
    for (int i = 0; i < running.size(); i++) {
      if (answers.get(i).isDone()) {
        cluster.assertComplete(running.get(i));
      }
    }
  }

  /** Waits until every seat is taken, so that the next disk may fail. */
  private void heal() {
    cluster.record(any(members), 1);
    cluster.until(() -> members.stream().allMatch(this::knowsOnlySeatedVoters));
    for (int node : members) {
      cluster.assertComplete(node);
      assertThat(cluster.node(node).status().waitingFor()).doesNotContain("a user to");
    }
  }

  private boolean knowsOnlySeatedVoters(int node) {
    List<Address> seated =
        members.stream()
            .filter(member -> cluster.node(member).status().memberId() != null)
            .map(cluster::address)
            .toList();
    List<Address> named = cluster.node(node).status().voters();
    return named.size() == Math.min(members.size(), Seating.wantedOf(members.size()))
        && seated.containsAll(named)
        && hasIdentity(node) == named.contains(cluster.address(node));
  }

  private boolean hasIdentity(int node) {
    return Files.exists(cluster.directory(node).resolve("voter/identity"));
  }

  private void start(int node) {
    cluster.start(node, false, members.stream().map(cluster::address).toList());
    running.add(node);
  }

  private void stop(int node) {
    cluster.stop(node);
    running.remove((Integer) node);
  }

  private <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private List<Integer> shuffled(List<Integer> nodes) {
    List<Integer> order = new ArrayList<>(nodes);
    Collections.shuffle(order, random);
    return order;
  }
}
