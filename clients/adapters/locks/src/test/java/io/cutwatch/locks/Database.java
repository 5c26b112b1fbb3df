package io.cutwatch.locks;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.zaxxer.hikari.HikariDataSource;
import io.cutwatch.launch.FreePorts;
import io.cutwatch.locks.StampedLocks.Action;
import io.etcd.jetcd.ByteSequence;
import io.etcd.jetcd.Client;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.redisson.Redisson;
import org.redisson.api.RLock;
import org.redisson.api.RScript;
import org.redisson.api.RedissonClient;
import org.redisson.client.codec.StringCodec;
import org.redisson.config.Config;
import redis.clients.jedis.RedisClient;
import redis.clients.jedis.params.SetParams;

/** A real server, and the way in which programs usually take a lock in it. */
enum Database {
  REDISSON("redis-server", Scripts.REDIS) {
    @Override
    Session connect(int port) {
      Config config = new Config().setNettyThreads(2);
      config.useSingleServer().setAddress("redis://127.0.0.1:" + port);
      RedissonClient redisson = Redisson.create(config);
      RScript scripts = redisson.getScript(StringCodec.INSTANCE);
      return new Session(
          new RedisStamps(
              (script, keys, arguments) ->
                  scripts.eval(
                      RScript.Mode.READ_WRITE,
                      script,
                      RScript.ReturnType.MAPVALUELIST,
                      List.<Object>copyOf(keys),
                      arguments.toArray())),
          (locks, key, leaseSeconds, work) -> {
            RLock lock = redisson.getLock(key);
            locks.run(key, () -> lock.lock(leaseSeconds, TimeUnit.SECONDS), lock::unlock, work);
          },
          () -> redisson.shutdown(0, 1, TimeUnit.SECONDS));
    }
  },

  JEDIS("redis-server", Scripts.REDIS) {
    @Override
    Session connect(int port) {
      RedisClient jedis = RedisClient.create("127.0.0.1", port);
      return new Session(
          new RedisStamps(jedis::eval),
          (locks, key, leaseSeconds, work) -> {
            Action<Exception> acquire =
                () -> {
                  while (jedis.set(key, "", new SetParams().nx().ex(leaseSeconds)) == null) {
                    Thread.sleep(1);
                  }
                };
            locks.run(key, acquire, () -> jedis.del(key), work);
          },
          jedis);
    }
  },

  /** An advisory lock of a transaction. The server ends one that idles for its lease. */
  POSTGRES("pg_lsclusters", Scripts.POSTGRES) {
    @Override
    Session connect(int port) {
      var pool = new HikariDataSource();
      pool.setJdbcUrl(url(port));
      pool.setMaximumPoolSize(4);
      return new Session(
          new PostgresStamps(pool),
          (locks, key, leaseSeconds, work) -> {
            try (Connection connection = DriverManager.getConnection(url(port));
                Statement settings = connection.createStatement();
                PreparedStatement lock =
                    connection.prepareStatement("SELECT pg_advisory_xact_lock(hashtext(?))")) {
              settings.execute("SET idle_in_transaction_session_timeout = " + 1000 * leaseSeconds);
              connection.setAutoCommit(false);
              lock.setString(1, key);
              locks.run(key, lock::execute, () -> {}, work);
              connection.commit(); // If the work has failed, the close rolls back.
            }
          },
          pool);
    }
  },

  ETCD("etcd", Scripts.ETCD) {
    @Override
    Session connect(int port) {
      Client etcd = Client.builder().endpoints("http://127.0.0.1:" + port).build();
      return new Session(
          new EtcdStamps(etcd.getKVClient()),
          (locks, key, leaseSeconds, work) -> {
            long lease = etcd.getLeaseClient().grant(leaseSeconds).get().getID();
            locks.run(
                key,
                () -> etcd.getLockClient().lock(ByteSequence.from(key, UTF_8), lease).get(),
                () -> etcd.getLeaseClient().revoke(lease).get(),
                work);
          },
          etcd);
    }
  };

  /** Each runs in an empty directory, with two free ports as its arguments. */
  private static final class Scripts {
    static final String REDIS = "exec redis-server --bind 127.0.0.1 --port $1 --save ''";

    /** PostgreSQL refuses to run as root. */
    static final String POSTGRES =
        """
        bin=$(ls -d /usr/lib/postgresql/*/bin | tail -n 1)
        if [ "$(id -u)" = 0 ]; then
          chown postgres .
          as="setpriv --reuid postgres --regid postgres --clear-groups"
        fi
        $as $bin/initdb --no-sync --auth trust --username postgres --encoding UTF8 data
        exec $as $bin/postgres -D data -F -h 127.0.0.1 -p $1 -k ''
        """;

    static final String ETCD =
        """
        exec etcd --listen-client-urls http://127.0.0.1:$1 --listen-peer-urls http://127.0.0.1:$2 \
          --advertise-client-urls http://127.0.0.1:$1 --heartbeat-interval 50 --election-timeout 250
        """;
  }

  interface Locking {
    void run(StampedLocks locks, String key, int leaseSeconds, Action<Exception> work)
        throws Exception;
  }

  record Session(StampStore store, Locking locking, AutoCloseable client) {}

  record Server(Process process, int port, Session session) {
    void stop() throws Exception {
      try {
        session.client().close();
      } finally {
        process.destroy();
        process.waitFor();
      }
    }
  }

  private final String program;
  private final String script;

  Database(String program, String script) {
    this.program = program;
    this.script = script;
  }

  abstract Session connect(int port);

  static String url(int port) {
    return "jdbc:postgresql://127.0.0.1:" + port + "/postgres?user=postgres";
  }

  Server start(Path directory) throws Exception {
    int found = new ProcessBuilder("sh", "-c", "command -v " + program).start().waitFor();
    assumeTrue(found == 0, program + " is not on the PATH");
    int port = FreePorts.forNodes(1).get(0).port();
    Path log = directory.resolve("log");
    Process process =
        new ProcessBuilder("sh", "-ec", script, program, "" + port, "" + (port + 1))
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    while (!Files.readString(log).matches("(?si).*ready to (accept connections|serve client).*")) {
      assertThat(process.isAlive()).as(Files.readString(log)).isTrue();
      Thread.sleep(20);
    }
    return new Server(process, port, connect(port));
  }
}
