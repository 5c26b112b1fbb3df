package io.cutwatch.curator;

import io.cutwatch.harness.Holder;
import io.cutwatch.probe.Probe;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.recipes.leader.LeaderLatch;
import org.apache.curator.framework.recipes.leader.LeaderSelector;
import org.apache.curator.framework.recipes.leader.LeaderSelectorListenerAdapter;
import org.apache.curator.framework.recipes.locks.InterProcessLock;
import org.apache.curator.framework.recipes.locks.InterProcessMutex;

/** Contends for a latch, a selector and a lock at once. Each has a flag and a path of its name. */
final class Contender {
  static final List<String> RECIPES = List.of("latch", "selector", "lock");

  private final LeaderLatch latch;
  private final LeaderSelector selector;
  private final InterProcessLock lock;
  private final CountDownLatch selected = new CountDownLatch(1);
  private final ExecutorService selecting = Executors.newSingleThreadExecutor();

  Contender(Probe probe, CuratorFramework client) throws Exception {
    CuratorOwnership ownership = new CuratorOwnership(probe, client);
    latch = ownership.latch("latch", "/latch", "id");
    lock = ownership.lock("lock", "/lock", new InterProcessMutex(client, "/lock"));
    LeaderSelectorListenerAdapter untilInterrupted =
        new LeaderSelectorListenerAdapter() {
          @Override
          public void takeLeadership(CuratorFramework leader) throws InterruptedException {
            selected.countDown();
            Thread.sleep(Long.MAX_VALUE);
          }
        };
    selector =
        new LeaderSelector(
            client,
            "/selector",
            selecting,
            ownership.selectorListener("selector", "/selector", untilInterrupted));
    selector.autoRequeue();
    latch.start();
    selector.start();
  }

  void awaitAll() throws Exception {
    latch.await();
    selected.await();
    lock.acquire();
  }

  void releaseAll() throws Exception {
    latch.close();
    selector.close();
    lock.release();
    // A selector's close only interrupts its leader, whose flag falls some time later.
    selecting.shutdown();
    selecting.awaitTermination(1, TimeUnit.DAYS);
  }

  /** The program of a {@link Holder}: the server's address and the session timeout. */
  public static void main(String[] arguments) throws Exception {
    Probe probe = Probe.open(Holder.NAME);
    Contender contender =
        new Contender(probe, Server.connect(arguments[0], Integer.parseInt(arguments[1])));
    contender.awaitAll();
    System.out.println("holds");
    System.in.readAllBytes();
    contender.releaseAll();
    System.exit(0);
  }
}
