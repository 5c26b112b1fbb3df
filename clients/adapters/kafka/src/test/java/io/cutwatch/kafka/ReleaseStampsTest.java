package io.cutwatch.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.api.Verdict;
import io.cutwatch.harness.Overlaps;
import io.cutwatch.junit.TestRun;
import io.cutwatch.kafka.ReleaseStamps.Release;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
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
  private static final class Shared extends StampGroup {
    private final Map<TopicPartition, List<String>> stored;
    volatile Runnable beforeWrite = () -> {};
    final Semaphore writes = new Semaphore(0);

    Shared(Map<TopicPartition, List<String>> stored) {
      super("billing", Map.of());
      this.stored = stored;
    }

    @Override
    Map<TopicPartition, List<String>> read(Collection<TopicPartition> partitions) {
      return Map.copyOf(stored);
    }

    @Override
    void write(Map<TopicPartition, List<String>> words) {
      beforeWrite.run();
      stored.putAll(words);
      writes.release();
    }
  }

  @Test
  @ExpectedToFail(
      value = "offsets have no compare-and-set, so the later write erases the earlier",
      withExceptions = AssertionError.class)
  void anExpelledMemberThatWritesTogetherWithItsSuccessorErasesNothing() {
    try (TestRun run = TestRun.start(List.of(Overlaps.of("owns")))) {
      Map<TopicPartition, List<String>> nothing = Map.of(PARTITION, List.of());
      Map<TopicPartition, List<String>> stored = new ConcurrentHashMap<>(nothing);
      Duration patience = Duration.ofSeconds(60);
      Shared ofExpelled = new Shared(stored);
      Shared ofSuccessor = new Shared(stored);
      run.probe("b").keyedFlag("owns").set(0, true);
      run.probe("b").keyedFlag("owns").set(0, false);
      ofExpelled.beforeWrite =
          () -> {
            new ReleaseStamps(run.probe("b"), ofSuccessor, patience)
                .leave(nothing, Release.REVOKED);
            ofSuccessor.writes.acquireUninterruptibly();
          };
      new ReleaseStamps(run.probe("a"), ofExpelled, patience).leave(nothing, Release.LOST);
      ofExpelled.writes.acquireUninterruptibly();
      new ReleaseStamps(run.probe("c"), new Shared(stored), patience).accept(List.of(PARTITION));
      run.probe("c").keyedFlag("owns").set(0, true);
      assertThat(Overlaps.found(run, "owns")).isEmpty();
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
