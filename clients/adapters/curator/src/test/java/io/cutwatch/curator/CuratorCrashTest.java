package io.cutwatch.curator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.harness.Holder;
import io.cutwatch.harness.Overlaps;
import io.cutwatch.junit.TestRun;
import java.io.IOException;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A holder in a JVM of its own is killed or paused, and the server expires its session. */
@Tag("crash")
@Timeout(120)
@Tag("slow")
class CuratorCrashTest {
  private static final String SESSION_TIMEOUT_MS = "4000";

  @Test
  void aKilledHolderOverlapsWithNobody() throws Exception {
    try (Server server = new Server();
        TestRun run = start();
        Holder holder = holder(run, server)) {
      holder.await("holds");
      holder.kill();
      succeed(run, server);
      for (String recipe : Contender.RECIPES) {
        assertThat(Overlaps.found(run, recipe + "-alive")).isEmpty();
        assertThat(Overlaps.found(run, recipe))
            .as("by causality alone")
            .containsExactly(overlap(recipe));
      }
    }
  }

  @Test
  void aHolderThatIsPausedPastItsSessionOverlapsWithItsSuccessor() throws Exception {
    try (Server server = new Server();
        TestRun run = start();
        Holder holder = holder(run, server)) {
      holder.await("holds");
      holder.pause();
      succeed(run, server);
      holder.resume();
      holder.stop();
      for (String recipe : Contender.RECIPES) {
        assertThat(Overlaps.found(run, recipe + "-alive")).containsExactly(overlap(recipe));
      }
    }
  }

  private static TestRun start() {
    return TestRun.start(
        Contender.RECIPES.stream()
            .flatMap(recipe -> Stream.of(Overlaps.of(recipe), Overlaps.whileAlive(recipe)))
            .toList());
  }

  private static Holder holder(TestRun run, Server server) throws IOException {
    return new Holder(run, Contender.class, server.address(), SESSION_TIMEOUT_MS);
  }

  private static void succeed(TestRun run, Server server) throws Exception {
    Contender successor = new Contender(run.probe("successor"), server.client());
    successor.awaitAll();
    successor.releaseAll();
  }

  private static String overlap(String recipe) {
    return "/app/" + recipe + " holder+successor";
  }
}
