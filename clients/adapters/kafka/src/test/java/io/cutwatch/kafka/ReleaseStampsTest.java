package io.cutwatch.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.harness.Overlaps;
import io.cutwatch.junit.TestRun;
import io.cutwatch.kafka.ReleaseStamps.Release;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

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
