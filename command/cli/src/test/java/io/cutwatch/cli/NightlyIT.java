package io.cutwatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.probe.Probe;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs the recipe for a nightly job, as the docs have it. */
@Timeout(240)
@Tag("slow")
class NightlyIT {
  private static final Recipe RECIPE = new Recipe("nightly.md");

  @TempDir Path directory;

  /** Each argument is a shard that both replicas lead, with no message between them. */
  static final class Soak {
    private Soak() {}

    public static void main(String[] shards) {
      try (Probe a = Probe.open("replica-a");
          Probe b = Probe.open("replica-b")) {
        for (Probe replica : List.of(a, b)) {
          var leader = replica.keyedFlag("leader");
          Stream.of(shards).forEach(shard -> leader.set(shard, true));
          replica.flag("failed-over").set(shards.length > 0);
        }
      }
    }
  }

  @Test
  void aKnownBugPassesButANewOneAndAnIdleSoakFail() throws Exception {
    Files.writeString(directory.resolve("watches.yaml"), RECIPE.blocks("yaml").get(0));
    Path nodes = directory.resolve("cluster");
    String cluster =
        Outcome.of("cluster", "up", "--dir", nodes, "--nodes", 1).expect(0).out().strip();
    try (Running shipper =
        Running.cutwatch(
            directory, "ship", "--cluster", cluster, "--spool", directory.resolve("spool"))) {
      shipper.awaitOutput("shipping");

      assertThat(night(cluster, "legacy-1").expect(0).out()).contains("(known)", "All passed.");
      assertThat(night(cluster).expect(1).out()).contains("Failed: failover-happened.");
      assertThat(directory.resolve("cutwatch.xml")).content().contains("but never held");

      // The baseline is still that of the first night.
      assertThat(night(cluster, "legacy-1", "7").expect(1).out())
          .containsOnlyOnce("(new)")
          .contains(": 1 new detection", "Failed: two-leaders.");
    } finally {
      Outcome.of("cluster", "down", "--dir", nodes);
    }
  }

  @Test
  void runDoesNotStopAtADetectionThatIsExpectedOrKnown() throws Exception {
    Files.writeString(directory.resolve("watches.yaml"), RECIPE.blocks("yaml").get(0));
    writeSoak("legacy-1");
    String program = "./soak.sh; until grep -q \"Detection 3\" told; do sleep 0.1; done; exit 7";

    Outcome outcome =
        Running.toEnd(
            Recipe.shell(
                directory,
                "cutwatch run --watches watches.yaml --stop-at-first -- sh -c '"
                    + program
                    + "' 2>told"),
            directory);

    assertThat(outcome.expect(5).out()).contains("the program exited with status 7");
  }

  private Outcome night(String cluster, String... shards) throws Exception {
    writeSoak(shards);
    ProcessBuilder job = Recipe.shell(directory, RECIPE.blocks("sh").get(0));
    job.environment().put("CUTWATCH_CLUSTER", cluster);
    job.environment().put("CUTWATCH_SPOOL", directory.resolve("spool").toString());
    return Running.toEnd(job, directory);
  }

  private void writeSoak(String... shards) throws IOException {
    Recipe.writeScript(directory.resolve("soak.sh"), Running.java(Soak.class, shards));
  }
}
