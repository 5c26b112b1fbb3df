package io.cutwatch.curator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutwatch.api.Verdict;
import io.cutwatch.api.WatchReport;
import io.cutwatch.harness.Library;
import io.cutwatch.harness.Overlaps;
import io.cutwatch.junit.TestRun;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.probe.Probe;
import io.cutwatch.probe.StampKind;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.recipes.leader.LeaderLatch;
import org.apache.curator.framework.recipes.leader.LeaderLatchListener;
import org.apache.curator.framework.recipes.locks.InterProcessLock;
import org.apache.curator.framework.recipes.locks.InterProcessMutex;
import org.apache.curator.framework.recipes.locks.InterProcessReadWriteLock;
import org.apache.curator.framework.recipes.locks.InterProcessSemaphoreMutex;
import org.apache.curator.framework.recipes.locks.InterProcessSemaphoreV2;
import org.apache.curator.framework.recipes.locks.Lease;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.data.ACL;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class CuratorOwnershipTest {
  private static final String PATH = "/locks/one";

  @AutoClose private final Server server;

  CuratorOwnershipTest() throws Exception {
    server = new Server();
  }

  @ParameterizedTest
  @EnumSource
  void healthyHoldersNeverOverlap(StampKind kind) throws Exception {
    try (TestRun run = TestRun.start(Contender.RECIPES.stream().map(Overlaps::of).toList(), kind)) {
      Contender holder = new Contender(run.probe("a"), server.client());
      holder.awaitAll();
      for (String name : List.of("b", "c", "a")) {
        Contender waiting = new Contender(run.probe(name), server.client());
        holder.releaseAll();
        waiting.awaitAll();
        holder = waiting;
      }
      holder.releaseAll();
      for (String recipe : Contender.RECIPES) {
        assertThat(Overlaps.found(run, recipe)).isEmpty();
      }
    }
  }

  @Test
  void aLatchsListenersRunAfterTheStampAndOutliveASuspension() throws Exception {
    try (TestRun run = TestRun.start(List.of(Overlaps.of("latch"), Overlaps.of("works")))) {
      BlockingQueue<String> calls = new LinkedBlockingQueue<>();
      CuratorFramework client = server.client();
      LeaderLatch a = latch(run, "a", client, calls);
      assertThat(calls.take()).isEqualTo("a leads: true");
      LeaderLatch b = latch(run, "b", server.client(), calls);
      server.disconnect(client);
      assertThat(calls.take()).isEqualTo("a follows: false");
      assertThat(calls.take()).isEqualTo("a leads: true");
      run.probe("a").keyedFlag("works").set(1, false);
      a.close();
      assertThat(calls.take()).isEqualTo("b leads: true");
      b.close(LeaderLatch.CloseMode.NOTIFY_LEADER);
      assertThat(calls).containsExactly("b follows: false");
      assertThat(Overlaps.found(run, "latch")).isEmpty();
      assertThat(Overlaps.found(run, "works")).isEmpty();
    }
  }

  private static LeaderLatch latch(
      TestRun run, String name, CuratorFramework client, BlockingQueue<String> calls)
      throws Exception {
    Probe probe = run.probe(name);
    LeaderLatch latch = new CuratorOwnership(probe, client).latch("latch", PATH, name);
    latch.addListener(
        new LeaderLatchListener() {
          @Override
          public void isLeader() {
            probe.keyedFlag("works").set(1, true);
            calls.add(name + " leads: " + latch.hasLeadership());
          }

          @Override
          public void notLeader() {
            probe.keyedFlag("works").set(1, false);
            calls.add(name + " follows: " + latch.hasLeadership());
          }
        });
    latch.start();
    return latch;
  }

  @Test
  void aReleaseAfterTheSessionExpiredLeavesADoubt() throws Exception {
    try (TestRun run = TestRun.start(List.of(Overlaps.of("lock")))) {
      CuratorFramework client = server.client();
      InterProcessLock a = mutex(run, "a", client);
      a.acquire();
      server.expire(client);
      a.release();
      mutex(run, "b", server.client()).acquire();
      assertThat(Overlaps.verdict(run, "lock")).isEqualTo(Verdict.INCOMPLETE);
    }
  }

  @Test
  void aHolderThatOutlastsItsSessionOverlapsWithItsSuccessor() throws Exception {
    try (TestRun run = TestRun.start(List.of(Overlaps.of("lock")))) {
      CuratorFramework client = server.client();
      InterProcessLock a = mutex(run, "a", client);
      a.acquire();
      server.expire(client);
      mutex(run, "b", server.client()).acquire();
      a.release();
      assertThat(Overlaps.found(run, "lock")).containsExactly("/app/locks/one a+b");
    }
  }

  /** A doubt at the first holder, or at a clean handover, would leave these gaps. */
  @ParameterizedTest
  @ValueSource(strings = {"mutex", "semaphore mutex", "write lock", "latch"})
  void workThatOutlastsAReleaseIsFoundThoughItEndedInTime(String recipe) throws Exception {
    try (TestRun run = TestRun.start(List.of(Overlaps.of("works")))) {
      run.probe("z").keyedFlag("works").set(1, true);
      run.probe("z").keyedFlag("works").set(1, false);
      for (String name : List.of("a", "b", "c")) {
        Probe probe = run.probe(name);
        AutoCloseable held = hold(recipe, probe, server.client());
        probe.keyedFlag("works").set(1, true);
        held.close();
        probe.keyedFlag("works").set(1, false);
      }
      assertThat(Overlaps.found(run, "works")).hasSize(6);
    }
  }

  private static AutoCloseable hold(String recipe, Probe probe, CuratorFramework client)
      throws Exception {
    CuratorOwnership ownership = new CuratorOwnership(probe, client);
    if (recipe.equals("latch")) {
      LeaderLatch latch = ownership.latch("holds", PATH, "id");
      latch.start();
      latch.await();
      return latch;
    }
    InterProcessLock lock =
        ownership.lock(
            "holds",
            PATH,
            switch (recipe) {
              case "mutex" -> new InterProcessMutex(client, PATH);
              case "write lock" -> new InterProcessReadWriteLock(client, PATH).writeLock();
              default -> new InterProcessSemaphoreMutex(client, PATH);
            });
    lock.acquire();
    return lock::release;
  }

  @Test
  void onlyTheOwnersOutermostReleaseLowersTheFlag() throws Exception {
    WatchSpec unlocked = new WatchSpec("unlocked", "works[$key]@a AND NOT lock[$key]@a", null);
    try (TestRun run = TestRun.start(List.of(Overlaps.of("lock"), unlocked))) {
      InterProcessLock a = mutex(run, "a", server.client());
      InterProcessLock b = mutex(run, "b", server.client());
      a.acquire();
      run.probe("a").keyedFlag("works").set("/app" + PATH, true);
      assertThat(a.acquire(0, TimeUnit.SECONDS)).isTrue();
      a.release();
      assertThatThrownBy(() -> inThread(releasing(a)).get())
          .hasCauseInstanceOf(IllegalMonitorStateException.class);
      assertThat(b.acquire(0, TimeUnit.SECONDS)).isFalse();
      run.probe("a").keyedFlag("works").set("/app" + PATH, false);
      a.release();
      b.acquire();
      assertThat(Overlaps.found(run, "lock")).isEmpty();
      assertThat(Overlaps.found(run, "unlocked")).isEmpty();
    }
  }

  @Test
  void anyThreadReleasesASemaphoreMutex() throws Exception {
    try (TestRun run = TestRun.start(List.of(Overlaps.of("lock")))) {
      for (String name : List.of("a", "b")) {
        CuratorFramework client = server.client();
        InterProcessLock lock =
            new CuratorOwnership(run.probe(name), client)
                .lock("lock", PATH, new InterProcessSemaphoreMutex(client, PATH));
        lock.acquire();
        inThread(releasing(lock)).get();
      }
      assertThat(Overlaps.found(run, "lock")).isEmpty();
    }
  }

  @Test
  void aWriterHearsOfEveryReaderAndLeavesOneStamp() throws Exception {
    WatchSpec clash = new WatchSpec("clash", "writes[$key]@$a AND reads[$key]@$b", null);
    try (TestRun run = TestRun.start(List.of(clash, Overlaps.of("writes")))) {
      List<FutureTask<Void>> threads = new ArrayList<>();
      for (String name : List.of("a", "b", "c")) {
        CuratorFramework client = server.client();
        CuratorOwnership ownership = new CuratorOwnership(run.probe(name), client);
        InterProcessReadWriteLock both = new InterProcessReadWriteLock(client, PATH);
        InterProcessLock reads = ownership.lock("reads", PATH, both.readLock());
        InterProcessLock writes = ownership.lock("writes", PATH, both.writeLock());
        threads.add(inThread(taking(reads, 20)));
        threads.add(inThread(taking(reads, 20)));
        threads.add(inThread(taking(writes, 10)));
      }
      for (FutureTask<Void> thread : threads) {
        thread.get();
      }
      CuratorFramework client = server.client();
      InterProcessLock last = new InterProcessReadWriteLock(client, PATH).writeLock();
      taking(new CuratorOwnership(run.probe("d"), client).lock("writes", PATH, last), 1).call();
      assertThat(client.getChildren().forPath("/cutwatch/%2Flocks%2Fone")).hasSize(1);
      assertThat(Overlaps.found(run, "clash")).isEmpty();
      assertThat(Overlaps.found(run, "writes")).isEmpty();
    }
  }

  @Test
  void twoLeasesOverlapButNeverThree() throws Exception {
    WatchSpec three =
        new WatchSpec("three", "lease[$key]@$a AND lease[$key]@$b AND lease[$key]@$c", null);
    try (TestRun run = TestRun.start(List.of(Overlaps.of("lease"), three))) {
      Lease a = lease(run, "a");
      Lease b = lease(run, "b");
      a.close();
      Lease c = lease(run, "c");
      b.close();
      c.close();
      assertThat(Overlaps.found(run, "three")).isEmpty();
      assertThat(Overlaps.found(run, "lease"))
          .containsExactlyInAnyOrder("/app/locks/one a+b", "/app/locks/one b+c");
    }
  }

  @Test
  void aProcessHoldsAPathWhileAnyOfItsClientsDoes() throws Exception {
    try (TestRun run = TestRun.start(List.of(Overlaps.of("lease")))) {
      Lease one = lease(run, "a");
      lease(run, "a");
      one.close();
      lease(run, "b");
      assertThat(Overlaps.found(run, "lease")).containsExactly("/app/locks/one a+b");
    }
  }

  @Test
  void aSemaphoreThatTimesOutGivesNoLease() throws Exception {
    try (TestRun run = TestRun.start(List.of(Overlaps.of("lease")))) {
      lease(run, "a");
      lease(run, "a");
      CuratorFramework client = server.client();
      Lease none = new InterProcessSemaphoreV2(client, PATH, 2).acquire(1, TimeUnit.MILLISECONDS);
      assertThat(new CuratorOwnership(run.probe("b"), client).lease("lease", PATH, none)).isNull();
      assertThat(Overlaps.found(run, "lease")).isEmpty();
    }
  }

  private Lease lease(TestRun run, String name) throws Exception {
    CuratorFramework client = server.client();
    return new CuratorOwnership(run.probe(name), client)
        .lease("lease", PATH, new InterProcessSemaphoreV2(client, PATH, 2).acquire());
  }

  @Test
  void stampsThatMayNotBeReadLeaveAGapAndTheLockStillWorks() throws Exception {
    try (TestRun run = TestRun.start(List.of(Overlaps.of("lock")))) {
      CuratorFramework client = server.client();
      taking(mutex(run, "a", client), 1).call();
      client.setACL().withACL(writeOnly()).forPath("/cutwatch/%2Flocks%2Fone");
      taking(mutex(run, "b", server.client()), 1).call();
      WatchReport report = run.finish().watches().get(0);
      assertThat(report.verdict()).isEqualTo(Verdict.INCOMPLETE);
      assertThat(report.gaps()).extracting(gap -> gap.process()).containsExactly("b");
    }
  }

  private static List<ACL> writeOnly() {
    return List.of(new ACL(ZooDefs.Perms.WRITE, ZooDefs.Ids.ANYONE_ID_UNSAFE));
  }

  @Test
  void theIntendedVersionIsTested() {
    Library.assertVersionOf(LeaderLatch.class);
    Library.assertVersionOf(CuratorFramework.class);
  }

  private static InterProcessLock mutex(TestRun run, String name, CuratorFramework client) {
    return new CuratorOwnership(run.probe(name), client)
        .lock("lock", PATH, new InterProcessMutex(client, PATH));
  }

  private static Callable<Void> taking(InterProcessLock lock, int times) {
    return () -> {
      for (int i = 0; i < times; i++) {
        lock.acquire();
        lock.release();
      }
      return null;
    };
  }

  private static Callable<Void> releasing(InterProcessLock lock) {
    return () -> {
      lock.release();
      return null;
    };
  }

  private static FutureTask<Void> inThread(Callable<Void> work) {
    FutureTask<Void> task = new FutureTask<>(work);
    new Thread(task).start();
    return task;
  }

  @Test
  void aHolderOfAnotherRunErasesNoStamp() throws Exception {
    try (TestRun run = TestRun.start(List.of(Overlaps.of("lock")));
        TestRun other = TestRun.start(List.of())) {
      CuratorFramework client = server.client();
      client.create().creatingParentsIfNeeded().forPath(PATH);
      for (Probe probe : List.of(run.probe("a"), other.probe("x"), run.probe("b"))) {
        var lock =
            new CuratorOwnership(probe, client)
                .lock("lock", PATH, new InterProcessMutex(client, PATH));
        lock.acquire();
        lock.release();
      }
      assertThat(Overlaps.found(run, "lock")).isEmpty();
    }
  }
}
