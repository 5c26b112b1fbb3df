package io.cutwatch.curator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.cutwatch.api.Verdict;
import io.cutwatch.api.WatchReport;
import io.cutwatch.harness.Overlaps;
import io.cutwatch.harness.Patience;
import io.cutwatch.junit.TestRun;
import io.cutwatch.model.WatchSpec;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.recipes.leader.LeaderLatch;
import org.apache.curator.framework.recipes.leader.LeaderSelector;
import org.apache.curator.framework.recipes.leader.LeaderSelectorListenerAdapter;
import org.apache.curator.framework.recipes.locks.InterProcessLock;
import org.apache.curator.framework.recipes.locks.InterProcessMultiLock;
import org.apache.curator.framework.recipes.locks.InterProcessMutex;
import org.apache.curator.framework.recipes.locks.InterProcessReadWriteLock;
import org.apache.curator.framework.recipes.locks.InterProcessSemaphoreMutex;
import org.apache.curator.framework.recipes.locks.InterProcessSemaphoreV2;
import org.apache.curator.framework.recipes.locks.Lease;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.data.ACL;
import org.apache.zookeeper.data.Id;
import org.assertj.core.api.ThrowingConsumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Leaderships that end while the server is away, or as the client closes. */
@Timeout(120)
@Tag("slow")
class HandoverTest {
  private static final String PATH = "/election";

  @AutoClose private final Server server;

  HandoverTest() throws Exception {
    server = new Server();
  }

  @Test
  void aLatchThatClosesWhileTheServerIsSilentDoesNotWaitAndStillHandsOver() throws Exception {
    try (TestRun run = TestRun.start(List.of(Overlaps.of("leader")))) {
      CuratorFramework client = server.client();
      LeaderLatch a = latch(run, "a", client);
      a.await();
      LeaderLatch b = latch(run, "b", server.client());
      server.ignore(client);
      a.close();
      server.disconnect(client);
      assertThat(b.await(60, TimeUnit.SECONDS)).isTrue();
      assertThat(b.hasLeadership()).isTrue();
      assertThat(Overlaps.found(run, "leader")).isEmpty();
    }
  }

  @Test
  void aClientThatClosesBeforeItsStampIsWrittenLeavesADoubt() throws Exception {
    assertThat(verdictIfAStampIsLostBy(server::closeAndDisconnect)).isEqualTo(Verdict.INCOMPLETE);
  }

  @Test
  void aReleaseInAnOutageThatOutlastsTheSessionLeavesADoubt() throws Exception {
    assertThat(verdictIfAStampIsLostBy(server::expire)).isEqualTo(Verdict.INCOMPLETE);
  }

  @Test
  void aLeaderThatExitsWithoutItsStampIsNoOverlapWhileAlive() throws Exception {
    try (TestRun run =
        TestRun.start(List.of(Overlaps.of("leader"), Overlaps.whileAlive("leader")))) {
      CuratorFramework client = server.client();
      LeaderLatch a = latch(run, "a", client);
      a.await();
      LeaderLatch b = latch(run, "b", server.client());
      server.ignore(client);
      a.close();
      run.probe("a").close();
      server.closeAndDisconnect(client);
      b.await();
      assertThat(Overlaps.verdict(run, "leader")).isEqualTo(Verdict.INCOMPLETE);
      assertThat(Overlaps.found(run, "leader-alive")).isEmpty();
    }
  }

  /** An earlier leader's stamp is there, and must not pass for that of a. */
  private Verdict verdictIfAStampIsLostBy(ThrowingConsumer<CuratorFramework> fault)
      throws Exception {
    try (TestRun run = TestRun.start(List.of(Overlaps.of("leader")))) {
      try (LeaderLatch earlier = latch(run, "z", server.client())) {
        earlier.await();
      }
      CuratorFramework client = server.client();
      LeaderLatch a = latch(run, "a", client);
      a.await();
      LeaderLatch b = latch(run, "b", server.client());
      server.ignore(client);
      a.close();
      fault.accept(client);
      b.await();
      return Overlaps.verdict(run, "leader");
    }
  }

  /** The recipe's retry needs no callback, and so overtakes that of the stamp. */
  @Test
  void aReleaseThatOvertakesItsStampLeavesADoubt() throws Exception {
    Semaphore reloaded = new Semaphore(0);
    try (TestRun run = TestRun.start(List.of(Overlaps.of("lock")))) {
      CuratorFramework client = server.client();
      InterProcessLock cutAsItReleases =
          new InterProcessMutex(client, PATH) {
            @Override
            public void release() throws Exception {
              server.cutIgnored();
              super.release();
            }
          };
      InterProcessLock lock =
          new CuratorOwnership(run.probe("a"), client).lock("lock", PATH, cutAsItReleases);
      lock.acquire();
      keepEventThreadBusy(client, reloaded);
      server.ignore(client);
      lock.release();
      lockOnce(run, "b", server.client(), PATH);
      assertThat(Overlaps.verdict(run, "lock")).isEqualTo(Verdict.INCOMPLETE);
    } finally {
      reloaded.release();
    }
  }

  @Test
  void aHolderWithoutTheAdapterLeavesADoubtThoughTheQueueWasMadeAgain() throws Exception {
    try (TestRun run = TestRun.start(List.of(Overlaps.of("lock")))) {
      CuratorFramework client = server.client();
      lockOnce(run, "z", client, PATH);
      client.delete().forPath(PATH);
      InterProcessLock bare = new InterProcessMutex(client, PATH);
      bare.acquire();
      run.probe("a").keyedFlag("lock").set("/app" + PATH, true);
      run.probe("a").keyedFlag("lock").set("/app" + PATH, false);
      bare.release();
      lockOnce(run, "b", client, PATH);
      WatchReport report = run.finish().watches().get(0);
      assertThat(report.detections())
          .as("only a's overlap with z, which nothing in a's history orders")
          .allSatisfy(found -> assertThat(found.detection().bindings()).doesNotContainValue("b"));
      assertThat(report.gaps()).isNotEmpty();
    }
  }

  private static void keepEventThreadBusy(CuratorFramework client, Semaphore until)
      throws Exception {
    CountDownLatch busy = new CountDownLatch(1);
    client
        .checkExists()
        .inBackground(
            (unused, event) -> {
              busy.countDown();
              until.acquire();
            })
        .forPath(PATH);
    busy.await();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLockThatIsWrappedAtEachUseHandsOver(boolean ofAThread) throws Exception {
    try (TestRun run = TestRun.start(List.of(Overlaps.of("lock")))) {
      for (String name : List.of("a", "b")) {
        CuratorFramework client = server.client();
        InterProcessLock lock =
            ofAThread
                ? new InterProcessReadWriteLock(client, PATH).writeLock()
                : new InterProcessSemaphoreMutex(client, PATH);
        new CuratorOwnership(run.probe(name), client).lock("lock", PATH, lock).acquire();
        new CuratorOwnership(run.probe(name), client).lock("lock", PATH, lock).release();
      }
      assertThat(run.finish().watches().get(0).verdict()).isEqualTo(Verdict.NEVER_HELD);
    }
  }

  @Test
  void threadsThatShareAMultiLockOfReadLocksHandItOver() throws Exception {
    try (TestRun run = TestRun.start(List.of(Overlaps.of("lock")))) {
      CuratorFramework client = server.client();
      CuratorOwnership ownership = new CuratorOwnership(run.probe("a"), client);
      CyclicBarrier together = new CyclicBarrier(4);
      InterProcessLock shared =
          new InterProcessMultiLock(
              List.of(new InterProcessReadWriteLock(client, PATH).readLock())) {
            @Override
            public void acquire() throws Exception {
              super.acquire();
              together.await();
            }
          };
      Callable<Boolean> read =
          () -> {
            ownership.lock("lock", PATH, shared).acquire();
            together.await();
            ownership.lock("lock", PATH, shared).release();
            return true;
          };
      ExecutorService threads = Executors.newCachedThreadPool();
      for (Future<Boolean> reader : threads.invokeAll(Collections.nCopies(4, read))) {
        reader.get();
      }
      threads.shutdown();
      lockOnce(run, "b", server.client(), PATH);
      assertThat(run.finish().watches().get(0).verdict()).isEqualTo(Verdict.NEVER_HELD);
    }
  }

  @Test
  void aReleaseThatCuratorRefusesEndsNoHold() throws Exception {
    assertThat(verdictAfterARefusedRelease(/* sameWrapper= */ false)).isEqualTo(Verdict.DETECTED);
  }

  @Test
  void norDoesOneThroughTheHoldersWrapper() throws Exception {
    assertThat(verdictAfterARefusedRelease(/* sameWrapper= */ true)).isEqualTo(Verdict.DETECTED);
  }

  /** Then b takes the lock, of which a's node is gone, while a still holds it. */
  private Verdict verdictAfterARefusedRelease(boolean sameWrapper) throws Exception {
    try (TestRun run = TestRun.start(List.of(Overlaps.of("lock")))) {
      CuratorFramework client = server.client();
      CuratorOwnership ownership = new CuratorOwnership(run.probe("a"), client);
      InterProcessLock shared = new InterProcessMultiLock(client, List.of(PATH));
      InterProcessLock held = ownership.lock("lock", PATH, shared);
      acquireOnAnotherThread(held);
      assertThatThrownBy((sameWrapper ? held : ownership.lock("lock", PATH, shared))::release)
          .hasStackTraceContaining("You do not own the lock");
      client.delete().forPath(PATH + "/" + client.getChildren().forPath(PATH).get(0));
      lockOnce(run, "b", server.client(), PATH);
      return run.finish().watches().get(0).verdict();
    }
  }

  @Test
  void aLockOfNoThreadMayBeReleasedByAnother() throws Exception {
    try (TestRun run = TestRun.start(List.of(Overlaps.of("lock")))) {
      CuratorFramework client = server.client();
      InterProcessLock lock =
          new CuratorOwnership(run.probe("a"), client)
              .lock("lock", PATH, new InterProcessSemaphoreMutex(client, PATH));
      acquireOnAnotherThread(lock);
      lock.release();
      lockOnce(run, "b", server.client(), PATH);
      assertThat(run.finish().watches().get(0).verdict()).isEqualTo(Verdict.NEVER_HELD);
    }
  }

  /** The successor takes the lock before the release has returned. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soMayAMultiLockOfThoseOrAClassOfTheProgram(boolean isOwnClass) throws Exception {
    try (TestRun run = TestRun.start(List.of(Overlaps.of("lock")))) {
      CuratorFramework client = server.client();
      InterProcessLock successor =
          new CuratorOwnership(run.probe("b"), client)
              .lock("lock", PATH, new InterProcessSemaphoreMutex(client, PATH));
      InterProcessLock multi =
          new InterProcessMultiLock(List.of(new InterProcessSemaphoreMutex(client, PATH))) {
            @Override
            public synchronized void release() throws Exception {
              super.release();
              successor.acquire();
            }
          };
      InterProcessLock lock =
          new CuratorOwnership(run.probe("a"), client)
              .lock("lock", PATH, isOwnClass ? ofAnUnknownClass(multi) : multi);
      acquireOnAnotherThread(lock);
      lock.release();
      assertThat(Overlaps.found(run, "lock")).isEmpty();
    }
  }

  /** The first holder's hold is still being released as it releases the second's. */
  @Test
  void threadsMayReleaseEachOthersHoldsInQuickSuccession() throws Exception {
    try (TestRun run = TestRun.start(List.of(Overlaps.of("lock")))) {
      CuratorFramework client = server.client();
      Semaphore freed = new Semaphore(0);
      Semaphore mayReturn = new Semaphore(0);
      Thread first = Thread.currentThread();
      InterProcessLock slowToReturn =
          new InterProcessSemaphoreMutex(client, PATH) {
            @Override
            public void release() throws Exception {
              super.release();
              if (!first.equals(Thread.currentThread())) {
                freed.release();
                mayReturn.acquire();
              }
            }
          };
      InterProcessLock lock =
          new CuratorOwnership(run.probe("a"), client).lock("lock", PATH, slowToReturn);
      lock.acquire();
      FutureTask<Throwable> releasing = new FutureTask<>(() -> catchThrowable(lock::release));
      new Thread(releasing).start();
      freed.acquire();
      acquireOnAnotherThread(lock);
      lock.release();
      mayReturn.release();
      assertThat(releasing.get()).isNull();
      new CuratorOwnership(run.probe("b"), client)
          .lock("lock", PATH, new InterProcessSemaphoreMutex(client, PATH))
          .acquire();
      assertThat(Overlaps.found(run, "lock")).isEmpty();
    }
  }

  @Test
  void aMultiLockOfMutexesIsNotShownAsFreeWhileItRefusesARelease() throws Exception {
    WatchSpec unguarded = new WatchSpec("unguarded", "writes[$key]@a AND NOT lock[$key]@a", null);
    try (TestRun run = TestRun.start(List.of(unguarded))) {
      CuratorFramework client = server.client();
      InterProcessLock lock =
          new CuratorOwnership(run.probe("a"), client)
              .lock("lock", PATH, new InterProcessMultiLock(client, List.of(PATH)));
      acquireOnAnotherThread(lock);
      run.probe("a").keyedFlag("writes").set("/app" + PATH, true);
      assertThatThrownBy(lock::release).hasStackTraceContaining("You do not own the lock");
      assertThat(Overlaps.found(run, "unguarded")).isEmpty();
    }
  }

  @ParameterizedTest
  @CsvSource({"false, DETECTED", "true, NEVER_HELD"})
  void aHoldOfAnUnknownClassOutlastsARefusedRelease(boolean holderReleases, Verdict verdict)
      throws Exception {
    try (TestRun run = TestRun.start(List.of(Overlaps.of("lock")))) {
      CuratorFramework client = server.client();
      InterProcessLock lock =
          new CuratorOwnership(run.probe("a"), client)
              .lock("lock", PATH, ofAnUnknownClass(new InterProcessMutex(client, PATH)));
      lock.acquire();
      FutureTask<Throwable> refused = new FutureTask<>(() -> catchThrowable(lock::release));
      new Thread(refused).start();
      assertThat(refused.get()).hasStackTraceContaining("You do not own the lock");
      if (holderReleases) {
        lock.release();
      } else {
        client.delete().forPath(PATH + "/" + client.getChildren().forPath(PATH).get(0));
      }
      lockOnce(run, "b", server.client(), PATH);
      assertThat(Overlaps.verdict(run, "lock")).isEqualTo(verdict);
    }
  }

  private static InterProcessLock ofAnUnknownClass(InterProcessLock inner) {
    return (InterProcessLock)
        Proxy.newProxyInstance(
            InterProcessLock.class.getClassLoader(),
            new Class<?>[] {InterProcessLock.class},
            (proxy, method, arguments) -> method.invoke(inner, arguments));
  }

  private static void acquireOnAnotherThread(InterProcessLock lock) throws Exception {
    FutureTask<Boolean> acquiring = new FutureTask<>(() -> lock.acquire(1, TimeUnit.MINUTES));
    new Thread(acquiring).start();
    assertThat(acquiring.get()).isTrue();
  }

  @Test
  void aLeaseThatIsWrappedAtEachUseHandsOver() throws Exception {
    try (TestRun run = TestRun.start(List.of(Overlaps.of("lease")))) {
      for (String name : List.of("a", "b")) {
        CuratorFramework client = server.client();
        CuratorOwnership ownership = new CuratorOwnership(run.probe(name), client);
        Lease lease = new InterProcessSemaphoreV2(client, PATH, 1).acquire();
        ownership.lease("lease", PATH, lease);
        requireNonNull(ownership.lease("lease", PATH, lease)).close();
      }
      assertThat(run.finish().watches().get(0).verdict()).isEqualTo(Verdict.NEVER_HELD);
    }
  }

  @Test
  void aLockThatIsReachedThroughTwoNamespacesHandsOver() throws Exception {
    try (TestRun run = TestRun.start(List.of(Overlaps.of("lock")))) {
      lockOnce(run, "a", server.client(), "/team" + PATH);
      lockOnce(run, "b", server.client().usingNamespace(null), "/app/team" + PATH);
      lockOnce(run, "c", server.client().usingNamespace("app/team"), PATH);
      lockOnce(run, "d", server.client(), "/team" + PATH);
      assertThat(Overlaps.found(run, "lock")).isEmpty();
    }
  }

  @Test
  void aClientNeedsNoRightsOutsideItsNamespace() throws Exception {
    try (TestRun run = TestRun.start(List.of(Overlaps.of("lock")))) {
      CuratorFramework root = server.client().usingNamespace(null);
      root.create().orSetData().forPath("/app");
      List<ACL> nobody = List.of(new ACL(ZooDefs.Perms.ALL, new Id("digest", "other:secret")));
      root.create().withACL(new ArrayList<>(nobody)).forPath("/cutwatch");
      root.setACL().withACL(new ArrayList<>(nobody)).forPath("/");
      lockOnce(run, "a", server.client(), PATH);
      lockOnce(run, "b", server.client(), PATH);
      assertThat(run.finish().watches().get(0).verdict()).isEqualTo(Verdict.NEVER_HELD);
    }
  }

  @Test
  void clientsThatHaveLeftTheirNamespaceHandOver() throws Exception {
    try (TestRun run = TestRun.start(List.of(Overlaps.of("lock")))) {
      lockOnce(run, "a", server.client().usingNamespace(null), PATH);
      lockOnce(run, "b", server.client().usingNamespace(null), PATH);
      assertThat(Overlaps.found(run, "lock")).isEmpty();
    }
  }

  @ParameterizedTest
  @CsvSource({"true, NEVER_HELD", "false, INCOMPLETE"})
  void locksUnderTwoChrootsAreAGapUnlessTheyHavePrefixes(boolean prefixed, Verdict verdict)
      throws Exception {
    try (TestRun run = TestRun.start(List.of(Overlaps.of("lock")))) {
      for (String cell : List.of("east", "west")) {
        server.client().usingNamespace(null).create().forPath("/" + cell);
        try (CuratorFramework client = Server.connect(server.address() + "/" + cell, 60_000)) {
          new CuratorOwnership(run.probe(cell), client)
              .withKeyPrefix(prefixed ? cell + ":" : "")
              .lock("lock", PATH, new InterProcessMutex(client, PATH))
              .acquire();
        }
      }
      assertThat(Overlaps.verdict(run, "lock")).isEqualTo(verdict);
    }
  }

  private static void lockOnce(TestRun run, String name, CuratorFramework client, String path)
      throws Exception {
    InterProcessLock lock =
        new CuratorOwnership(run.probe(name), client)
            .lock("lock", path, new InterProcessMutex(client, path));
    lock.acquire();
    lock.release();
  }

  @Test
  void aStallThatOutlastsATimedAcquireLeavesNoGap() throws Exception {
    try (TestRun run = TestRun.start(List.of(Overlaps.of("lock")))) {
      CuratorFramework client = server.client();
      FutureTask<Boolean> stall =
          new FutureTask<>(
              () -> {
                Thread.sleep(1500);
                server.disconnect(client);
                return true;
              });
      InterProcessLock stallsOnceGranted =
          new InterProcessMutex(client, PATH) {
            @Override
            public boolean acquire(long time, TimeUnit unit) throws Exception {
              boolean acquired = super.acquire(time, unit);
              server.ignore(client);
              new Thread(stall).start();
              return acquired;
            }
          };
      InterProcessLock lock =
          new CuratorOwnership(run.probe("a"), client).lock("lock", PATH, stallsOnceGranted);
      Patience.real(() -> assertThat(lock.acquire(1, TimeUnit.SECONDS)).isTrue());
      stall.get();
      lock.release();
      assertThat(run.finish().watches().get(0).verdict()).isEqualTo(Verdict.NEVER_HELD);
    }
  }

  @Test
  void aLeadershipThatASuspensionEndedIsOrderedBeforeTheSuccessorOfAnExpiredOne() throws Exception {
    WatchSpec first = new WatchSpec("first", "leader[$key]@a AND early@a AND leader[$key]@b", null);
    try (TestRun run = TestRun.start(List.of(first))) {
      CuratorFramework client = server.client();
      LeaderLatch a = latch(run, "a", client);
      a.await();
      run.probe("a").flag("early").set(true);
      run.probe("a").flag("early").set(false);
      server.disconnect(client);
      a.await();
      LeaderLatch b = latch(run, "b", server.client());
      client.close(); // As a kill does, this frees the leadership with no stamp.
      b.await();
      assertThat(Overlaps.found(run, "first")).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aClientThatClosesAsTakeLeadershipReturnsStillHandsOver(boolean throughFacade)
      throws Exception {
    try (TestRun run = TestRun.start(List.of(Overlaps.of("leader")))) {
      for (String name : List.of("a", "b", "c", "d")) {
        CuratorFramework client = server.client();
        CuratorFramework used = throughFacade ? client.usingNamespace("other") : client;
        leadThenClose(run, name, used, client, () -> {});
      }
      assertThat(Overlaps.found(run, "leader")).isEmpty();
    }
  }

  @Test
  void aClientThatClosesWhileTakeLeadershipWaitsShowsTheOverlap() throws Exception {
    try (TestRun run = TestRun.start(List.of(Overlaps.of("leader")))) {
      Semaphore cleanUp = new Semaphore(0);
      for (String name : List.of("a", "b")) {
        CuratorFramework client = server.client();
        leadThenClose(run, name, client, client, cleanUp::acquireUninterruptibly);
      }
      assertThat(Overlaps.found(run, "leader")).containsExactly("/app/election a+b");
      cleanUp.release(2);
    }
  }

  /**
   * Closes the selector, waits until its listener says that it has ended, and closes the client.
   */
  private static void leadThenClose(
      TestRun run, String name, CuratorFramework used, CuratorFramework client, Runnable afterwards)
      throws InterruptedException {
    CountDownLatch leads = new CountDownLatch(1);
    CountDownLatch ended = new CountDownLatch(1);
    LeaderSelectorListenerAdapter listener =
        new LeaderSelectorListenerAdapter() {
          @Override
          public void takeLeadership(CuratorFramework leader) throws InterruptedException {
            try {
              leads.countDown();
              Thread.sleep(Long.MAX_VALUE);
            } finally {
              ended.countDown();
              afterwards.run();
            }
          }
        };
    LeaderSelector selector =
        new LeaderSelector(
            used,
            PATH,
            new CuratorOwnership(run.probe(name), used).selectorListener("leader", PATH, listener));
    selector.start();
    leads.await();
    selector.close();
    ended.await();
    client.close();
  }

  private static LeaderLatch latch(TestRun run, String name, CuratorFramework client)
      throws Exception {
    LeaderLatch latch = new CuratorOwnership(run.probe(name), client).latch("leader", PATH, name);
    latch.start();
    return latch;
  }
}
