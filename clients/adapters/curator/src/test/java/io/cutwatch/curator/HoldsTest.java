package io.cutwatch.curator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.harness.Overlaps;
import io.cutwatch.junit.TestRun;
import io.cutwatch.model.WatchSpec;
import java.util.List;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.recipes.locks.InterProcessLock;
import org.apache.curator.framework.recipes.locks.InterProcessMutex;
import org.apache.curator.framework.recipes.locks.InterProcessSemaphoreV2;
import org.apache.curator.framework.recipes.locks.Lease;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Each holder is one hold of its flag. */
@Timeout(120)
class HoldsTest {
  private static final List<WatchSpec> WATCHES =
      List.of(new WatchSpec("two", "AT LEAST 2 HOLDS has[$key]@*", null));

  @AutoClose private final Server server = new Server();
  private final CuratorFramework client = server.client();

  HoldsTest() throws Exception {}

  @Test
  void twoLeasesOfOneProcessAreTwoHolds() throws Exception {
    try (TestRun run = TestRun.start(WATCHES)) {
      var ownership = new CuratorOwnership(run.probe("a"), client);
      for (Lease lease : new InterProcessSemaphoreV2(client, "/s", 2).acquire(2)) {
        ownership.lease("has", "/s", lease);
      }
      assertThat(Overlaps.found(run, "two")).containsExactly("/app/s a+a");
    }
  }

  @Test
  void whatIsWrappedOrEnteredTwiceIsOne() throws Exception {
    try (TestRun run = TestRun.start(WATCHES)) {
      var ownership = new CuratorOwnership(run.probe("a"), client);
      Lease lease = new InterProcessSemaphoreV2(client, "/s", 1).acquire();
      requireNonNull(ownership.lease("has", "/s", ownership.lease("has", "/s", lease))).close();
      InterProcessLock lock =
          ownership.lock(
              "has", "/m", ownership.lock("has", "/m", new InterProcessMutex(client, "/m")));
      lock.acquire();
      lock.acquire();
      assertThat(Overlaps.found(run, "two")).isEmpty();
    }
  }
}
