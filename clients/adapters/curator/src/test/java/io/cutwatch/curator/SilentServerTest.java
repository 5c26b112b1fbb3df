package io.cutwatch.curator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.api.Verdict;
import io.cutwatch.harness.Overlaps;
import io.cutwatch.harness.Patience;
import io.cutwatch.junit.TestRun;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.recipes.leader.LeaderLatch;
import org.apache.curator.framework.recipes.locks.InterProcessLock;
import org.apache.curator.framework.recipes.locks.InterProcessMutex;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Calls that would not wait for a silent server, but for their stamps. */
@Timeout(120)
@Tag("slow")
class SilentServerTest {
  private static final String PATH = "/lock";
  private static final String CUTWATCH = "io.cutwatch";
  private static final String ZOOKEEPER = "org.apache.zookeeper";

  @AutoClose private final Server server;

  SilentServerTest() throws Exception {
    server = new Server();
  }

  @Test
  void latchesThatCloseMeanwhileTakeFewThreads() throws Exception {
    try (TestRun run = TestRun.start(List.of(Overlaps.of("leader")))) {
      CuratorFramework client = server.client();
      CuratorOwnership ownership = new CuratorOwnership(run.probe("a"), client);
      List<LeaderLatch> latches = new ArrayList<>();
      for (int shard = 0; shard < 40; shard++) {
        LeaderLatch latch = ownership.latch("leader", PATH + shard, "a");
        latch.start();
        latch.await();
        latches.add(latch);
      }
      ThreadMXBean threads = ManagementFactory.getThreadMXBean();
      server.ignore(client);
      long startedBefore = threads.getTotalStartedThreadCount();
      for (LeaderLatch latch : latches) {
        latch.close();
      }
      long started = threads.getTotalStartedThreadCount() - startedBefore;
      server.disconnect(client);
      assertThat(started).isLessThan(10);
    }
  }

  /**
   * The server answers again only once the acquire has returned, so the read misses the real limit.
   * That is a doubt, which only a predecessor makes a gap.
   */
  @ParameterizedTest
  @CsvSource({"false, NEVER_HELD", "true, INCOMPLETE"})
  void anAcquireNeedNotWaitForItsStamps(boolean hasPredecessor, Verdict verdict) throws Exception {
    try (TestRun run = TestRun.start(List.of(Overlaps.of("lock")))) {
      if (hasPredecessor) {
        takeTurn(run, "before");
      }
      CuratorFramework client = server.client();
      InterProcessLock silentOnceGranted =
          new InterProcessMutex(client, PATH) {
            @Override
            public void acquire() throws Exception {
              super.acquire();
              server.ignore(client);
            }
          };
      InterProcessLock lock =
          new CuratorOwnership(run.probe("a"), client).lock("lock", PATH, silentOnceGranted);
      Patience.real(lock::acquire);
      server.disconnect(client);
      lock.release();
      assertThat(run.finish().watches().get(0).verdict()).isEqualTo(verdict);
    }
  }

  private void takeTurn(TestRun run, String name) throws Exception {
    CuratorFramework client = server.client();
    InterProcessLock lock =
        new CuratorOwnership(run.probe(name), client)
            .lock("lock", PATH, new InterProcessMutex(client, PATH));
    lock.acquire();
    lock.release();
  }

  @Test
  void aCloseReachesZooKeeperWhileAStampIsStillOut() throws Exception {
    try (TestRun run = TestRun.start(List.of(Overlaps.of("leader")))) {
      CuratorFramework client = server.client();
      LeaderLatch latch = new CuratorOwnership(run.probe("a"), client).latch("leader", PATH, "a");
      latch.start();
      latch.await();
      server.ignore(client);
      latch.close();
      Thread closing = new Thread(client::close);
      closing.start();
      StackTraceElement[] frames;
      do {
        closing.join(1);
        // One sample for both questions, since the thread may move on between two.
        frames = closing.getStackTrace();
      } while (closing.isAlive() && !waitsIn(frames, CUTWATCH) && !waitsIn(frames, ZOOKEEPER));
      server.cutIgnored();
      closing.join();
      assertThat(waitsIn(frames, CUTWATCH) && !waitsIn(frames, ZOOKEEPER))
          .as("the close waits for the stamp: %s", Arrays.toString(frames))
          .isFalse();
    }
  }

  /** This test's own frame is below every wait, even Curator's for its executor. */
  private static boolean waitsIn(StackTraceElement[] frames, String classPrefix) {
    return frames.length > 0
        && frames[0].getMethodName().matches("park|wait0?")
        && Arrays.stream(frames)
            .map(StackTraceElement::getClassName)
            .filter(name -> !name.startsWith(SilentServerTest.class.getName()))
            .anyMatch(name -> name.startsWith(classPrefix));
  }
}
