package io.cutwatch.locks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchException;

import io.cutwatch.api.Verdict;
import io.cutwatch.harness.Holder;
import io.cutwatch.harness.Overlaps;
import io.cutwatch.junit.TestRun;
import io.cutwatch.locks.Database.Server;
import io.cutwatch.locks.Database.Session;
import io.cutwatch.locks.StampedLocks.Action;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.probe.Probe;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.postgresql.ds.PGSimpleDataSource;
import redis.clients.jedis.Jedis;

@Timeout(300)
@Tag("slow")
class RealServersTest {
  private static final int LONG_LEASE_SECONDS = 300;
  private static final int SHORT_LEASE_SECONDS = 2;

  @TempDir Path directory;
  private Server server;

  @AfterEach
  void stopServer() throws Exception {
    if (server != null) {
      server.stop();
    }
  }

  @ParameterizedTest
  @EnumSource
  void aStoreKeepsASetForEachLock(Database database) throws Exception {
    server = database.start(directory);
    StampStore store = server.session().store();
    String wide = "next~" + "A".repeat(20_000);
    store.exchange("a", "claim:1", List.of());
    store.exchange("ab", "claim:2", List.of());
    store.exchange("a", wide, List.of("claim:1", "absent"));
    store.exchange("a", wide, List.of("claim:1"));
    assertThat(store.exchange("a", "claim:3", List.of()))
        .contains(wide)
        .isSubsetOf(wide, "claim:3");
    store.exchange("a", "last", List.of(wide, "claim:3"));
    assertThat(store.exchange("a", "last", List.of())).containsOnly("last");
  }

  @ParameterizedTest
  @EnumSource
  void aCorrectServiceWithRollbacksAKillAndRestartsNeverOverlaps(Database database)
      throws Exception {
    server = database.start(directory);
    try (TestRun run = start()) {
      contend(run, 0);
      try (Holder holder = holder(run, database)) {
        holder.await("holds");
        holder.kill();
      }
      run.restart("a");
      contend(run, 1);
      run.restart("b");
      contend(run, 2);
      assertThat(Overlaps.found(run, "lock-alive")).isEmpty();
      assertThat(Overlaps.found(run, "holds")).isEmpty();
    }
  }

  @Test
  void aRedisThatRestartsFromAnOlderSnapshotIsAGap() throws Exception {
    server = Database.JEDIS.start(directory);
    try (TestRun run = start()) {
      takeTurn(run, "b");
      try (Jedis jedis = new Jedis("127.0.0.1", server.port())) {
        jedis.save();
      }
      takeTurn(run, "a");
      server.stop();
      server = Database.JEDIS.start(directory);
      takeTurn(run, "c");
      takeTurn(run, "a");
      assertThat(Overlaps.verdict(run, "lock-alive")).isEqualTo(Verdict.INCOMPLETE);
    }
  }

  @Test
  void aRedisUserThatMayNotAskForInfoStillHandsOver() throws Exception {
    server = Database.JEDIS.start(directory);
    try (TestRun run = start();
        Jedis jedis = new Jedis("127.0.0.1", server.port())) {
      jedis.aclSetUser("default", "-info");
      takeTurn(run, "a");
      takeTurn(run, "b");
      assertThat(Overlaps.found(run, "lock-alive")).isEmpty();
    }
  }

  private void takeTurn(TestRun run, String process) throws Exception {
    server.session().locking().run(locks(run, process), "account-0", LONG_LEASE_SECONDS, () -> {});
  }

  @ParameterizedTest
  @EnumSource
  void aLeaseThatIsTooShortIsDetected(Database database) throws Exception {
    server = database.start(directory);
    try (TestRun run = start();
        Holder holder = holder(run, database)) {
      holder.await("holds");
      server.session().locking().run(locks(run, "b"), "account-0", LONG_LEASE_SECONDS, () -> {});
      holder.stop();
      assertThat(Overlaps.found(run, "lock-alive")).containsExactly("account-0 b+holder");
    }
  }

  @ParameterizedTest
  @EnumSource
  void soIsOneWhoseHoldersAreThreadsOfOneProcess(Database database) throws Exception {
    server = database.start(directory);
    try (TestRun run = start()) {
      StampedLocks locks = locks(run, "a");
      var second =
          new FutureTask<>(
              () -> {
                server.session().locking().run(locks, "account-0", LONG_LEASE_SECONDS, () -> {});
                return true;
              });
      Action<Exception> overstay =
          () -> {
            new Thread(second).start();
            second.get();
          };
      // Some servers refuse the release of a lease that has run out.
      catchException(
          () -> server.session().locking().run(locks, "account-0", SHORT_LEASE_SECONDS, overstay));
      assertThat(second.get()).isTrue();
      assertThat(Overlaps.found(run, "holds")).containsExactly("account-0 a+a");
      assertThat(Overlaps.found(run, "lock-alive")).isEmpty();
    }
  }

  @ParameterizedTest
  @EnumSource
  void oneStampReplacesTheClaimsOfALongCrashLoop(Database database) throws Exception {
    server = database.start(directory);
    StampStore store = server.session().store();
    List<String> claims = IntStream.range(0, 210).mapToObj(life -> "claim:" + life).toList();
    for (String claim : claims) {
      store.exchange("a", claim, List.of());
    }
    store.exchange("a", "last", claims);
    assertThat(store.exchange("a", "last", List.of())).containsOnly("last");
  }

  @Test
  void stampsTakeNoPartInTheConflictsOfASerializableDatabase() throws Exception {
    server = Database.POSTGRES.start(directory);
    var strict = new PGSimpleDataSource();
    strict.setUrl(Database.url(server.port()));
    strict.setOptions("-c default_transaction_isolation=serializable");
    StampStore store = new PostgresStamps(strict);
    store.exchange("a", "first", List.of());
    try (Connection connection = strict.getConnection();
        Statement sql = connection.createStatement()) {
      sql.execute(
          "ALTER TABLE cutwatch_stamps ADD CHECK"
              + " (current_setting('transaction_isolation') = 'read committed') NOT VALID");
    }
    assertThat(store.exchange("a", "second", List.of())).contains("first");
  }

  /** PostgreSQL frees a transaction's locks at its first error, before any rollback. */
  @Test
  void anAbortIsATrueOverlapWithItsErrorOnTheFall() throws Exception {
    server = Database.POSTGRES.start(directory);
    try (TestRun run = start();
        Connection connection = DriverManager.getConnection(Database.url(server.port()));
        Statement sql = connection.createStatement()) {
      connection.setAutoCommit(false);
      Action<Exception> acquire = () -> sql.execute("SELECT pg_advisory_xact_lock(hashtext('k'))");
      Action<Exception> work =
          () -> {
            Exception abort = catchException(() -> sql.execute("SELECT 1 / 0"));
            server.session().locking().run(locks(run, "b"), "k", LONG_LEASE_SECONDS, () -> {});
            throw abort;
          };
      assertThatThrownBy(() -> locks(run, "a").run("k", acquire, connection::rollback, work))
          .hasMessageContaining("division by zero");
      assertThat(Overlaps.found(run, "lock-alive")).containsExactly("k a+b");
      assertThat(run.explain()).contains("division by zero");
    }
  }

  /** Three processes of two threads each take three locks. One turn in five fails. */
  private void contend(TestRun run, int seed) throws Exception {
    List<FutureTask<Void>> threads = new ArrayList<>();
    for (String process : List.of("a", "b", "c")) {
      StampedLocks locks = locks(run, process);
      for (int thread = 0; thread < 2; thread++) {
        Random random = new Random(100L * seed + threads.size());
        threads.add(new FutureTask<>(() -> takeTurns(locks, random), null));
      }
    }
    threads.forEach(task -> new Thread(task).start());
    for (FutureTask<Void> task : threads) {
      task.get();
    }
  }

  private void takeTurns(StampedLocks locks, Random random) {
    for (int turn = 0; turn < 15; turn++) {
      Exception failure = random.nextInt(5) == 0 ? new Exception("rolled back") : null;
      Action<Exception> work =
          () -> {
            if (failure != null) {
              throw failure;
            }
          };
      String key = "account-" + random.nextInt(3);
      assertThat(
              catchException(
                  () -> server.session().locking().run(locks, key, LONG_LEASE_SECONDS, work)))
          .isSameAs(failure);
    }
  }

  private StampedLocks locks(TestRun run, String process) {
    return new StampedLocks(run.probe(process), "lock", server.session().store());
  }

  private static TestRun start() {
    return TestRun.start(
        List.of(
            Overlaps.whileAlive("lock"),
            new WatchSpec("holds", "AT LEAST 2 HOLDS lock[$key]@* WHILE ALIVE", null)));
  }

  private Holder holder(TestRun run, Database database) throws Exception {
    return new Holder(run, Overstayer.class, database.name(), "" + server.port());
  }

  /** Takes a short lease, and works until its input ends. */
  static final class Overstayer {
    private Overstayer() {}

    public static void main(String[] arguments) {
      Session session = Database.valueOf(arguments[0]).connect(Integer.parseInt(arguments[1]));
      try (Probe probe = Probe.open(Holder.NAME)) {
        var locks = new StampedLocks(probe, "lock", session.store());
        Action<Exception> work =
            () -> {
              System.out.println("holds");
              System.in.readAllBytes();
            };
        System.out.println(
            catchException(
                () -> session.locking().run(locks, "account-0", SHORT_LEASE_SECONDS, work)));
      }
      System.exit(0);
    }
  }
}
