package io.cutwatch.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.cutwatch.api.Verdict;
import io.cutwatch.harness.Handover;
import io.cutwatch.harness.Overlaps;
import io.cutwatch.junit.TestRun;
import io.cutwatch.kafka.ReleaseStamps.Release;
import io.cutwatch.probe.Probe;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.OffsetMetadataTooLarge;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The order of one consumer's reads and writes, with no broker. */
@Timeout(120)
class ReleaseStampsTest {
  private static final TopicPartition PARTITION = new TopicPartition("orders", 0);

  /** Always shows a killed owner's mark, and answers no read until it is told to. */
  private static final class AfterAKill extends StampGroup {
    final CountDownLatch mayAnswer = new CountDownLatch(1);
    final BlockingQueue<String> calls = new LinkedBlockingQueue<>();

    AfterAKill() {
      super("billing", Map.of());
    }

    @Override
    Map<TopicPartition, List<String>> read(Collection<TopicPartition> partitions)
        throws InterruptedException {
      mayAnswer.await();
      calls.add("read");
      return Map.of(PARTITION, List.of("held:killed"));
    }

    @Override
    void write(Map<TopicPartition, List<String>> words) {
      calls.add("write");
    }
  }

  /** A member's view of the stored words. Another member can act just before its next write. */
  private final class Shared extends StampGroup {
    volatile Runnable beforeWrite = () -> {};
    volatile Runnable beforeRead = () -> {};
    volatile Runnable afterRead = () -> {};
    volatile int mostBytes = Integer.MAX_VALUE;
    final Semaphore writes = new Semaphore(0);

    Shared() {
      super("billing", Map.of());
    }

    @Override
    Map<TopicPartition, List<String>> read(Collection<TopicPartition> partitions) {
      beforeRead.run();
      Map<TopicPartition, List<String>> seen = Map.copyOf(stored);
      afterRead.run();
      return seen;
    }

    @Override
    void write(Map<TopicPartition, List<String>> words) throws ExecutionException {
      if (words.values().stream().anyMatch(all -> String.join(" ", all).length() > mostBytes)) {
        throw new ExecutionException(new OffsetMetadataTooLarge());
      }
      put(words, stored);
    }

    @Override
    Map<TopicPartition, List<String>> readAside(Collection<TopicPartition> partitions) {
      return Map.copyOf(aside);
    }

    @Override
    boolean writeAside(Map<TopicPartition, List<String>> words) {
      if (mayWriteAside) {
        put(words, aside);
      }
      return mayWriteAside;
    }

    private void put(
        Map<TopicPartition, List<String>> words, Map<TopicPartition, List<String>> into) {
      beforeWrite.run();
      into.putAll(words);
      writes.release();
    }
  }

  private final class Owner {
    final Shared group = new Shared();
    private final Probe probe;
    private final ReleaseStamps stamps;
    private Map<TopicPartition, List<String>> accepted = Map.of();

    Owner(TestRun run, String name) {
      probe = run.probe(name);
      stamps = new ReleaseStamps(probe, group, Duration.ofSeconds(60));
    }

    void take() {
      accepted = stamps.accept(List.of(PARTITION));
      group.writes.acquireUninterruptibly();
      probe.keyedFlag("owns").set(0, true);
    }

    void release(Release how) {
      probe.keyedFlag("owns").set(0, false);
      stamps.leave(accepted, how);
    }

    void leave(Release how) {
      release(how);
      group.writes.acquireUninterruptibly();
    }
  }

  private final Map<TopicPartition, List<String>> stored =
      new ConcurrentHashMap<>(Map.of(PARTITION, List.of()));
  private final Map<TopicPartition, List<String>> aside = new ConcurrentHashMap<>(stored);
  private volatile boolean mayWriteAside = true;

  @ParameterizedTest
  @EnumSource(names = {"LOST", "REVOKED"})
  void anExpelledMemberThatWritesTogetherWithItsSuccessorErasesNothing(Release how) {
    try (TestRun run = TestRun.start(List.of(Overlaps.of("owns")))) {
      Owner a = new Owner(run, "a");
      Owner b = new Owner(run, "b");
      Owner c = new Owner(run, "c");
      a.take();
      b.take();
      a.group.beforeWrite = () -> b.leave(Release.REVOKED);
      a.leave(how);
      c.take();
      c.leave(Release.REVOKED);
      new Owner(run, "d").take();
      assertThat(Overlaps.found(run, "owns")).containsExactly("0 a+b");
      c.group.writes.acquireUninterruptibly(); // It clears what its own stamp covers.
      assertThat(aside).containsEntry(PARTITION, List.of());
    }
  }

  @ParameterizedTest
  @CsvSource({"LOST, 1", "REVOKED, 1", "CLOSED, 0"})
  void aReleaseDuringItsSuccessorsWaitOverlapsUnlessItsMemberHadLeft(Release how, int overlaps) {
    try (TestRun run = TestRun.start(List.of(Overlaps.of("owns")))) {
      Owner a = new Owner(run, "a");
      Owner b = new Owner(run, "b");
      a.take();
      b.group.afterRead =
          () -> {
            b.group.afterRead = () -> {};
            a.leave(how);
          };
      b.take();
      assertThat(Overlaps.found(run, "owns")).hasSize(overlaps);
    }
  }

  @ParameterizedTest
  @CsvSource({"LOST, 1", "REVOKED, 1", "CLOSED, 0"})
  void aReleaseDuringASlowFirstReadOverlapsUnlessItsMemberHadLeft(Release how, int overlaps) {
    assertThat(
            overlapsIfBeforeFirstRead(
                a -> {
                  stall();
                  a.leave(how);
                }))
        .isEqualTo(overlaps);
  }

  @Test
  @ExpectedToFail(
      value = "a clean release on a host whose clock is a little ahead has the same time",
      withExceptions = AssertionError.class)
  void aReleaseJustAfterTheAssignmentOverlaps() {
    long aMomentLaterMs = System.currentTimeMillis() + 250;
    assertThat(
            overlapsIfBeforeFirstRead(
                a -> {
                  a.leave(Release.REVOKED);
                  redateStamps(aMomentLaterMs);
                }))
        .isOne();
  }

  @ParameterizedTest
  @CsvSource({"REVOKED, 0", "LOST, 0", "REVOKED, 400", "REVOKED, 3600000"})
  void anEarlierReleaseCountsThoughTheFirstReadIsSlow(Release how, long clockAheadMs) {
    try (TestRun run = TestRun.start(List.of(Overlaps.of("owns")))) {
      Owner a = new Owner(run, "a");
      Owner b = new Owner(run, "b");
      a.take();
      a.leave(how);
      redateStamps(System.currentTimeMillis() + clockAheadMs);
      b.group.beforeRead = ReleaseStampsTest::stall;
      b.take();
      assertThat(Overlaps.found(run, "owns")).isEmpty();
    }
  }

  @Test
  @ExpectedToFail(
      value = "an expelled member that lets go during the read has the same time",
      withExceptions = AssertionError.class)
  void anEarlierReleaseCountsThoughTheFirstReadOutlastsItsClocksLead() {
    try (TestRun run = TestRun.start(List.of(Overlaps.of("owns")))) {
      Owner a = new Owner(run, "a");
      Owner b = new Owner(run, "b");
      a.take();
      a.leave(Release.REVOKED);
      b.group.beforeRead =
          () -> {
            stall();
            // The lead is set only now, so that it is under the read's length on any machine.
            redateStamps(System.currentTimeMillis());
          };
      b.take();
      assertThat(Overlaps.found(run, "owns")).isEmpty();
    }
  }

  @Test
  void anEarlierOwnerIsOrderedThoughTheFirstReadRefusesAnExpelledMembersStamp() {
    try (TestRun run = TestRun.start(List.of(Overlaps.of("owns")))) {
      Owner a = successorOfZ(run);
      a.take();
      takeAfterAStall(run, () -> a.leave(Release.LOST));
      assertThat(Overlaps.found(run, "owns")).containsExactly("0 a+b");
    }
  }

  @Test
  void anEarlierOwnerIsOrderedThoughARefusedReleaseWasRepeated() {
    try (TestRun run = TestRun.start(List.of(Overlaps.of("owns")))) {
      Owner a = successorOfZ(run);
      a.take();
      takeAfterAStall(
          run,
          () -> {
            a.leave(Release.UNFINISHED);
            a.leave(Release.REVOKED);
          });
      assertThat(Overlaps.found(run, "owns")).containsExactly("0 a+b");
    }
  }

  @Test
  void anEarlierOwnerIsOrderedThoughAMemberWasExpelledBeforeItHeardOfItsAssignment() {
    try (TestRun run = TestRun.start(List.of(Overlaps.of("owns")))) {
      Owner a = successorOfZ(run);
      takeAfterAStall(
          run,
          () -> {
            a.take();
            a.leave(Release.LOST);
          });
      assertThat(Overlaps.found(run, "owns")).containsExactly("0 a+b");
    }
  }

  @Test
  void aStampThatHasNoRoomForThoseItReplacesStillOrdersItsSuccessor() {
    try (TestRun run = TestRun.start(List.of(Overlaps.of("owns")))) {
      Owner a = successorOfZ(run);
      a.take();
      leaveRoomForOneStamp(a);
      a.leave(Release.REVOKED);
      new Owner(run, "b").take();
      assertThat(run.finish().watches().get(0).verdict()).isEqualTo(Verdict.NEVER_HELD);
    }
  }

  @Test
  void refusingAStampThatHadNoRoomForThoseItReplacedLeavesAGap() {
    try (TestRun run = TestRun.start(List.of(Overlaps.of("owns")))) {
      Owner a = successorOfZ(run);
      a.take();
      leaveRoomForOneStamp(a);
      takeAfterAStall(run, () -> a.leave(Release.LOST));
      assertThat(run.finish().watches().get(0).gaps())
          .extracting(gap -> gap.process())
          .containsOnly("b");
    }
  }

  /** Returns a, which is yet to take what z has given up. */
  private Owner successorOfZ(TestRun run) {
    Owner earlier = new Owner(run, "z");
    earlier.take();
    earlier.leave(Release.REVOKED);
    return new Owner(run, "a");
  }

  private void takeAfterAStall(TestRun run, Runnable beforeFirstAnswer) {
    Owner b = new Owner(run, "b");
    b.group.beforeRead =
        () -> {
          b.group.beforeRead = () -> {};
          stall();
          beforeFirstAnswer.run();
        };
    b.take();
  }

  private static void leaveRoomForOneStamp(Owner owner) {
    owner.group.mostBytes = owner.probe.stampText().length() + 25;
  }

  @Test
  void storedStampsGrowWithNeitherOwnersNorRepeats() {
    try (TestRun run = TestRun.start(List.of(Overlaps.of("owns")))) {
      for (String name : List.of("a", "b", "c", "d")) {
        Owner owner = new Owner(run, name);
        owner.take();
        owner.leave(Release.UNFINISHED);
        owner.leave(Release.UNFINISHED);
        owner.leave(Release.REVOKED);
      }
      assertThat(stored.get(PARTITION)).hasSize(1);
      assertThat(String.join(" ", stored.get(PARTITION)).split("[ ,]")).hasSize(3);
      assertThat(Overlaps.found(run, "owns")).isEmpty();
    }
  }

  private int overlapsIfBeforeFirstRead(Consumer<Owner> actOfOldOwner) {
    try (TestRun run = TestRun.start(List.of(Overlaps.of("owns")))) {
      Owner a = new Owner(run, "a");
      Owner b = new Owner(run, "b");
      a.take();
      b.group.beforeRead =
          () -> {
            b.group.beforeRead = () -> {};
            actOfOldOwner.accept(a);
          };
      b.take();
      return Overlaps.found(run, "owns").size();
    }
  }

  private void redateStamps(long ms) {
    stored.replaceAll(
        (partition, words) ->
            words.stream().map(word -> word.replaceFirst("[0-9]+:", ms + ":")).toList());
  }

  /** For longer than clocks may differ. */
  private static void stall() {
    assertThatCode(() -> Thread.sleep(700)).doesNotThrowAnyException();
  }

  @ParameterizedTest
  @EnumSource(names = {"LOST", "REVOKED"})
  void aStampThatWasTakenBeforeTheAssignmentMayArriveAfterIt(Release how) {
    try (TestRun run = TestRun.start(List.of(Overlaps.of("owns")))) {
      Owner a = new Owner(run, "a");
      Owner b = new Owner(run, "b");
      a.take();
      CountDownLatch successorHasRead = new CountDownLatch(1);
      a.group.beforeWrite = () -> Handover.await(successorHasRead);
      b.group.afterRead =
          () -> {
            b.group.afterRead = () -> {};
            successorHasRead.countDown();
            a.group.writes.acquireUninterruptibly();
          };
      a.release(how);
      b.take();
      assertThat(Overlaps.found(run, "owns")).isEmpty();
    }
  }

  /** If that owner dies meanwhile, {@code WHILE ALIVE} finds no overlap. */
  @Test
  @ExpectedToFail(
      value = "its mark is also that of an owner whose stamp is on its way",
      withExceptions = AssertionError.class)
  void anAssignmentDoesNotWaitForAnOwnerThatWasExpelled() {
    try (TestRun run = TestRun.start(List.of(Overlaps.of("owns")))) {
      new Owner(run, "a").take();
      Owner b = new Owner(run, "b");
      AtomicInteger reads = new AtomicInteger();
      b.group.afterRead = reads::incrementAndGet;
      b.take();
      assertThat(reads).hasValue(1);
    }
  }

  @Test
  void anExpelledMemberThatMayNotWriteAsideStillLeavesItsStamp() {
    mayWriteAside = false;
    try (TestRun run = TestRun.start(List.of(Overlaps.of("owns")))) {
      Owner a = new Owner(run, "a");
      Owner b = new Owner(run, "b");
      a.take();
      b.take();
      a.leave(Release.LOST);
      b.leave(Release.REVOKED);
      new Owner(run, "c").take();
      assertThat(Overlaps.found(run, "owns")).containsExactly("0 a+b");
    }
  }

  @Test
  @ExpectedToFail(
      value = "offsets have no compare-and-set, so the later write erases the earlier",
      withExceptions = AssertionError.class)
  void aMemberThatIsPausedBetweenItsReadAndItsWriteErasesNothing() {
    try (TestRun run = TestRun.start(List.of(Overlaps.of("owns")))) {
      Owner a = new Owner(run, "a");
      Owner b = new Owner(run, "b");
      a.take();
      a.group.beforeWrite =
          () -> {
            b.take();
            b.leave(Release.REVOKED);
          };
      a.leave(Release.REVOKED);
      new Owner(run, "c").take();
      assertThat(Overlaps.found(run, "owns")).doesNotContain("0 b+c");
    }
  }

  /** The broker answers only once the assignment has returned, so no length of wait passes. */
  @Test
  @ExpectedToFail(
      value = "a stamp cannot be accepted after the fact, so an assignment waits until it gives up",
      withExceptions = AssertionError.class)
  void anAssignmentNeedNotWaitForItsStamps() {
    try (TestRun run = TestRun.start(List.of(Overlaps.of("owns")))) {
      CountDownLatch returned = new CountDownLatch(1);
      StampGroup away =
          new StampGroup("billing", Map.of()) {
            @Override
            Map<TopicPartition, List<String>> read(Collection<TopicPartition> partitions)
                throws InterruptedException {
              returned.await();
              return Map.of(PARTITION, List.of());
            }

            @Override
            void write(Map<TopicPartition, List<String>> words) {}
          };
      new ReleaseStamps(run.probe("a"), away, Duration.ofSeconds(1)).accept(List.of(PARTITION));
      run.probe("a").keyedFlag("owns").set(0, true);
      returned.countDown();
      run.probe("b").keyedFlag("owns").set(1, true);
      assertThat(run.finish().watches().get(0).verdict()).isEqualTo(Verdict.NEVER_HELD);
    }
  }

  @Test
  void aReleaseDoesNotQueueBehindAWaitThatItsAssignmentGaveUp() throws Exception {
    try (TestRun run = TestRun.start(List.of(Overlaps.of("owns")))) {
      AfterAKill group = new AfterAKill();
      ReleaseStamps stamps = new ReleaseStamps(run.probe("b"), group, Duration.ofMillis(10));
      Map<TopicPartition, List<String>> accepted = stamps.accept(List.of(PARTITION));
      group.mayAnswer.countDown();
      stamps.leave(accepted, Release.REVOKED);
      for (String call : List.of("read", "write", "read", "write")) {
        assertThat(group.calls.take()).isEqualTo(call);
      }
    }
  }
}
