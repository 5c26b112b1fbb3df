import io.cutwatch.locks.StampStore;
import io.cutwatch.locks.StampedLocks;
import io.cutwatch.probe.Flag;
import io.cutwatch.probe.Key;
import io.cutwatch.probe.KeyedFlag;
import io.cutwatch.probe.Probe;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * A small program for each recipe in docs/recipes.md. Its processes are probes in one JVM.
 * Arguments: the recipe's name, and "correct" or "broken".
 */
public final class Recipes {
  private final Map<String, Probe> probes = new LinkedHashMap<>();
  private final boolean broken;

  private Recipes(boolean broken) {
    this.broken = broken;
  }

  public static void main(String[] args) throws InterruptedException {
    if (args.length != 2 || !args[1].matches("correct|broken")) {
      throw new IllegalArgumentException("usage: java Recipes.java NAME correct|broken");
    }
    var recipes = new Recipes(args[1].equals("broken"));
    switch (args[0]) {
      case "leader" -> recipes.leader(false);
      case "leader-with-heartbeats" -> recipes.leader(true);
      case "lock" -> recipes.lock();
      case "forgotten-lock" -> recipes.forgottenLock();
      case "fencing" -> recipes.fencing();
      case "paid-once" -> recipes.paidOnce();
      case "replicas" -> recipes.replicas();
      case "outage" -> recipes.outage();
      case "votes" -> recipes.votes();
      case "order" -> recipes.order();
      case "stale-read" -> recipes.staleRead();
      case "stuck" -> recipes.stuck();
      case "deadlock" -> recipes.deadlock();
      default -> throw new IllegalArgumentException("there is no recipe " + args[0]);
    }
    recipes.probes.values().forEach(Probe::close);
  }

  private Probe process(String name) {
    return probes.computeIfAbsent(name, Probe::open);
  }

  /** Restarts a process, which then tells another. */
  private void restart(String name, String hearer) {
    process(name).close();
    probes.remove(name);
    process(hearer).accept(process(name).stamp());
  }

  /** Broken: the leader names its successor before it has stepped down. */
  private void leader(boolean stampsHeartbeats) {
    Probe probe = process("a");
    Probe successor = process("b");
    Flag leader = probe.flag("leader");
    leader.set(true);
    byte[] tooEarly = probe.stamp();
    leader.set(false);
    byte[] handover = probe.stamp();

    if (stampsHeartbeats) {
      successor.accept(probe.stamp());
    }
    handover = broken ? tooEarly : handover;
    successor.accept(handover);
    successor.flag("leader").set(true);
  }

  /** Stands for Redis: one lock with a lease, on a clock that the program moves, and the stamps. */
  private static final class Database implements StampStore {
    private final Map<String, Set<String>> stamps = new HashMap<>();
    private int now;
    private int leasedUntil;

    synchronized boolean tryLock(int seconds) {
      boolean free = leasedUntil <= now;
      leasedUntil = free ? now + seconds : leasedUntil;
      return free;
    }

    synchronized void unlock() {
      leasedUntil = now;
    }

    synchronized void pass(int seconds) {
      now += seconds;
    }

    @Override
    public synchronized List<String> exchange(String lock, String added, List<String> removed) {
      Set<String> entries = stamps.computeIfAbsent(lock, absent -> new HashSet<>());
      entries.add(added);
      removed.forEach(entries::remove);
      return List.copyOf(entries);
    }
  }

  /** Broken: the lease is shorter than the work, so a second thread gets the lock. */
  private void lock() {
    var database = new Database();
    Consumer<Runnable> first = worker(process("worker-1"), database);
    Consumer<Runnable> second = worker(process("worker-2"), database);
    first.accept(
        () -> {
          database.pass(20);
          CompletableFuture.runAsync(() -> first.accept(() -> database.pass(1))).join();
        });
    second.accept(() -> database.pass(1));
  }

  private Consumer<Runnable> worker(Probe probe, Database database) {
    int leaseSeconds = broken ? 10 : 60;
    String account = "acct-3";
    var locks = new StampedLocks(probe, "lock", database);
    return work -> {
      if (database.tryLock(leaseSeconds)) {
        try (var held = locks.acquired(account, database::unlock)) {
          work.run();
        }
      }
    };
  }

  /** Broken: a worker skips its lock, between handovers of another lock that order it. */
  private void forgottenLock() {
    var database = new Database();
    var first = new StampedLocks(process("worker-1"), "lock", database);
    var second = new StampedLocks(process("worker-2"), "lock", database);
    KeyedFlag unlocked = process("worker-2-unlocked").keyedFlag("lock");
    for (int round = 0; round < 3; round++) {
      first.acquired("acct-3", database::unlock).close();
      first.acquired("acct-9", database::unlock).close();
      second.acquired("acct-9", database::unlock).close();
      if (broken) {
        unlocked.hold("acct-3").close();
      } else {
        second.acquired("acct-3", database::unlock).close();
      }
      second.acquired("acct-9", database::unlock).close();
      first.acquired("acct-9", database::unlock).close();
    }
  }

  /** Keeps one account. Broken: it does not look at tokens. */
  private final class Store {
    private final KeyedFlag writing = process("store").keyedFlag("writing");
    private long lastToken;
    private long version;

    /** The account's new version, or 0 if the write is refused. */
    long write(String account, long token) {
      if (token < lastToken && !broken) {
        return 0;
      }
      writing.mark(Key.of(account, token));
      lastToken = token;
      return ++version;
    }
  }

  /** The first client is paused past its lease, and writes again when it wakes. */
  private void fencing() {
    var store = new Store();
    write(process("client-1"), store, 1);
    write(process("client-2"), store, 2);
    restart("client-2", "client-1");
    write(process("client-1"), store, 1);
    // Two threads of one client then do the same.
    write(process("client-2"), store, 4);
    write(process("client-2"), store, 3);
  }

  private static void write(Probe client, Store store, long token) {
    KeyedFlag accepted = client.keyedFlag("accepted");
    String account = "acct-3";
    long version = store.write(account, token);
    if (version > 0) {
      accepted.mark(Key.of(account, token, version));
    }
  }

  /** A payment is delivered again, to another worker. Broken: each remembers only its own. */
  private void paidOnce() {
    Set<String> shared = new HashSet<>();
    for (String worker : List.of("worker-1", "worker-2")) {
      KeyedFlag settled = process(worker).keyedFlag("settled");
      Set<String> done = broken ? new HashSet<>() : shared;
      for (String payment : List.of("only-for-" + worker, "redelivered")) {
        if (done.add(payment)) {
          settled.mark(payment);
        }
      }
    }
  }

  /** A follower has an entry of an old term. Broken: it commits that before the leader's. */
  private void replicas() {
    List<Integer> leadersTerms = List.of(1, 2, 2);
    commit(process("n1"), leadersTerms);
    restart("n1", "n2");
    commit(process("n2"), broken ? List.of(1, 1) : leadersTerms);
    commit(process("n2"), leadersTerms);
  }

  private static void commit(Probe replica, List<Integer> terms) {
    KeyedFlag committed = replica.keyedFlag("committed");
    int index = 0;
    for (int term : terms) {
      index++;
      committed.mark(Key.of(index, term));
    }
  }

  /** A voter restarts within a term. Broken: it has not stored its vote. */
  private void votes() {
    vote(7, "n2");
    restart("n1", "n2");
    vote(7, broken ? "n3" : "n2");
    vote(8, "n3");
  }

  private void vote(int term, String candidate) {
    KeyedFlag voted = process("n1").keyedFlag("voted");
    voted.mark(Key.of(term, candidate));
  }

  /** Billing restarts before the depot acts. Broken: it tells the depot before it is paid. */
  private void order() {
    Probe billing = process("billing");
    Probe depot = process("depot");
    KeyedFlag paid = billing.keyedFlag("paid");
    KeyedFlag shipping = depot.keyedFlag("shipping");
    String order = "order-17";
    byte[] tooEarly = billing.stamp();
    paid.mark(order);
    byte[] receipt = billing.stamp();
    restart("billing", "bank");

    receipt = broken ? tooEarly : receipt;
    depot.accept(receipt);
    shipping.mark(order);
  }

  /** Broken: the store answers a write before the replica has it. */
  private void staleRead() throws InterruptedException {
    KeyedFlag acked = process("client").keyedFlag("acked");
    KeyedFlag serving = process("replica").keyedFlag("serving");
    String key = "profile";
    for (int written = 1; written <= 2; written++) {
      int version = written;
      acked.mark(Key.of(key, version));
      Thread.sleep(10);
      version = broken ? 1 : written;
      serving.mark(Key.of(key, version));
      Thread.sleep(10);
    }
  }

  /** A worker exits in the middle of a job. Broken: no other takes the job over. */
  private void stuck() throws InterruptedException {
    KeyedFlag started = process("worker-1").keyedFlag("started");
    KeyedFlag finished = process("worker-2").keyedFlag("finished");
    String job = "export-4";
    started.mark(job);
    process("worker-1").close();
    if (!broken) {
      finished.mark(job);
    }
    Thread.sleep(6_000);
  }

  /** The primary exits. Broken: the standby is slow to notice. */
  private void outage() throws InterruptedException {
    Flag testing = process("driver").flag("testing");
    Flag primary = process("db-2").flag("primary");
    process("db-1").flag("primary").set(true);
    testing.set(true);
    process("db-1").close();
    Thread.sleep(broken ? 7_000 : 100);
    primary.set(true);
    testing.set(false);
  }

  /** Three transactions wait in a ring over two servers. Broken: nothing cancels one of them. */
  private void deadlock() throws InterruptedException {
    long millis = broken ? 7_000 : 100;
    List<Thread> transactions =
        List.of(
            blocked(process("db-1"), "t1", "t2", millis),
            blocked(process("db-2"), "t2", "t3", millis),
            blocked(process("db-1"), "t3", "t1", millis));
    transactions.forEach(Thread::start);
    for (Thread transaction : transactions) {
      transaction.join();
    }
  }

  private static Thread blocked(Probe probe, String waiter, String holder, long millis) {
    Runnable awaitLock =
        () -> new CompletableFuture<>().completeOnTimeout(0, millis, TimeUnit.MILLISECONDS).join();
    KeyedFlag waits = probe.keyedFlag("waits");
    return new Thread(
        () -> {
          try (var waiting = waits.hold(Key.of(waiter, holder))) {
            awaitLock.run();
          }
        });
  }
}
