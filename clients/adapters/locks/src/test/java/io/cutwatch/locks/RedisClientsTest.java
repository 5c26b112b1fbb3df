package io.cutwatch.locks;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutwatch.harness.Patience;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import redis.clients.jedis.ClientSetInfoConfig;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.JedisClientConfig;
import redis.clients.jedis.JedisPool;
import redis.clients.jedis.JedisPooled;

/** Clients of Redis before a silent server. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@SuppressWarnings("deprecation") // Programs still use these pools.
class RedisClientsTest {
  private static final JedisClientConfig ENDLESS =
      DefaultJedisClientConfig.builder()
          .timeoutMillis(0)
          .clientSetInfoConfig(ClientSetInfoConfig.DISABLED)
          .build();

  @AutoClose private final ServerSocket server;
  private final HostAndPort address;

  RedisClientsTest() throws IOException {
    server = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
    address = new HostAndPort("127.0.0.1", server.getLocalPort());
  }

  @Test
  void aPoolThatTheProgramHasEmptiedIsNoDeadlock() throws Exception {
    try (var pool = new JedisPool(address, ENDLESS);
        Jedis programs = pool.getResource()) {
      pool.setMaxTotal(1);
      assertGivesUp(
          (script, keys, arguments) -> {
            try (Jedis jedis = pool.getResource()) {
              return jedis.eval(script, keys, arguments);
            }
          });
      assertThat(programs.isBroken()).isFalse();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void norIsAnUnknownOne(boolean heedsInterrupts) throws Exception {
    var connections = new Semaphore(0);
    assertGivesUp(
        (script, keys, arguments) -> {
          if (heedsInterrupts) {
            connections.acquire();
          } else {
            connections.acquireUninterruptibly();
          }
          return List.of();
        });
    connections.release();
  }

  @Test
  void aReadOfAClientThatWasLentIsLeftBehind() throws Exception {
    try (var pool = new JedisPooled(address, ENDLESS)) {
      Patience.real(() -> assertThat(exchange(RedisStamps.threadSafe(pool::eval))).isNull());
    }
  }

  @Test
  @ExpectedToFail(
      value = "The wrapper cannot tell a pool from a single connection, which it must await",
      withExceptions = TimeoutException.class)
  void soIsOneOfAPoolThatWasNotLent() throws Exception {
    try (var pool = new JedisPooled(address, ENDLESS)) {
      var call = new FutureTask<>(() -> exchange(new RedisStamps(pool::eval)));
      Patience.real(
          () -> {
            new Thread(call).start();
            try (Socket unused = server.accept()) {
              assertThat(call.get(3, TimeUnit.SECONDS)).isNull();
            }
          });
    }
  }

  @Test
  @ExpectedToFail("A call that times out breaks a single Jedis, which the wrapper cannot reopen")
  void aStallBreaksNoConnectionOfThePrograms() throws Exception {
    JedisClientConfig hasty =
        DefaultJedisClientConfig.builder()
            .socketTimeoutMillis(100)
            .clientSetInfoConfig(ClientSetInfoConfig.DISABLED)
            .build();
    try (var single = new Jedis(address, hasty)) {
      assertGivesUp(single::eval);
      assertThat(single.isBroken()).isFalse();
    }
  }

  @Test
  void aReadOnASingleConnectionIsAwaited() throws Exception {
    try (var single = new Jedis(address, ENDLESS);
        Socket accepted = server.accept()) {
      var call = new FutureTask<>(() -> exchange(new RedisStamps(single::eval)));
      Patience.real(
          () -> {
            new Thread(call).start();
            assertThatThrownBy(() -> call.get(2, TimeUnit.SECONDS))
                .isInstanceOf(TimeoutException.class);
          });
      accepted.getOutputStream().write("*0\r\n".getBytes(US_ASCII));
      call.get();
      assertThat(single.isBroken()).isFalse();
    }
  }

  private static void assertGivesUp(RedisStamps.Eval client) throws Exception {
    Patience.real(() -> assertThat(exchange(new RedisStamps(client))).isNull());
  }

  private static @Nullable List<String> exchange(RedisStamps store) {
    return new StoreCalls(store).exchange(new UUID(0, 0), "claim", List.of());
  }
}
