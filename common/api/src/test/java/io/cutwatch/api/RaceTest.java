package io.cutwatch.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.wire.Address;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** No attempt here opens a connection. */
@Timeout(30)
class RaceTest {
  private static final Duration LONG = Duration.ofMinutes(1);

  private final List<HttpNode> nodes =
      IntStream.rangeClosed(1, 60)
          .mapToObj(port -> new HttpNode(new Address(Address.LOOPBACK, port), null))
          .toList();
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final Race race = new Race(() -> nodes, threads);

  @AfterEach
  void stop() {
    threads.shutdownNow();
  }

  @Test
  void aHealthyClusterIsAskedOnAFewNodesOnly() throws IOException {
    Set<HttpNode> asked = ConcurrentHashMap.newKeySet();
    assertThat(race.run(asked::add, LONG)).isTrue();
    assertThat(asked).isSubsetOf(nodes.subList(0, 3));
  }

  @Test
  void failuresBringInOthersAtOnce() throws IOException {
    Failover.Attempt<HttpNode> onlyTheLast =
        node -> {
          if (!node.equals(nodes.get(59))) {
            throw new IOException("down");
          }
          return node;
        };
    assertThat(race.run(onlyTheLast, LONG)).isEqualTo(nodes.get(59));
  }

  @Test
  void silenceBringsInOthersAndTheWinnerIsAskedFirstNextTime() throws IOException {
    Failover.Attempt<HttpNode> othersHang =
        node -> {
          while (!node.equals(nodes.get(40)) && !Thread.currentThread().isInterrupted()) {
            LockSupport.park();
          }
          return node;
        };
    assertThat(race.run(othersHang, Duration.ofMillis(1))).isEqualTo(nodes.get(40));
    assertThat(race.run(othersHang, LONG)).isEqualTo(nodes.get(40));
  }
}
