package io.cutwatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.wire.Credential;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Two teams on one cluster with TLS, set up by the recipe in the docs. One of them has a bad night.
 */
@Timeout(300)
@Tag("slow")
class TeamsIT {
  private static final String WATCHES =
      "ordered: leader@a AND leader@b\nreached: {when: leader@c, expect: detected}\n";

  @TempDir Path directory;
  private String cluster;

  @BeforeEach
  void found() throws Exception {
    Files.writeString(directory.resolve("watches.yaml"), WATCHES);
    shell(new Recipe("teams.md").blocks("sh").get(0));
    cluster =
        shell("CUTWATCH_CREDENTIAL=$PWD/cluster.p12 cutwatch cluster up --dir nodes").out().strip();
  }

  @AfterEach
  void stop() {
    Outcome.of("cluster", "down", "--dir", directory.resolve("nodes"));
  }

  @Test
  void oneTeamsFaultsAndMistakesLeaveTheOthersVerdictsAlone() throws Exception {
    try (Running payments = ship("payments");
        Running search = ship("search")) {
      payments.awaitOutput("as host payments/rack-1");
      search.awaitOutput("as host search/rack-1");
      String ours = start("payments");
      String theirs = start("search");

      soak("search", "nightyl");
      search.awaitOutput("Not shipping run nightyl");
      // With these namesakes of its processes, our watch would be detected.
      soak("search", ours);
      search.awaitOutput("Not shipping run " + ours);
      search.process.destroyForcibly().waitFor();
      assertThat(as("search-admin", "delete", ours).expect(2).err())
          .contains("does not belong to project search");
      assertThat(as("search-ci", "report", ours).expect(2).err()).contains("does not belong");
      assertThat(as("payments-hosts", "report", ours).expect(2).err())
          .contains("has the role ship");
      assertThat(as("payments-ci", "delete", ours).expect(2).err())
          .contains("this needs administer");
      passes(ours);

      as("search-ci", "finish", theirs).expect(0);
      assertThat(as("search-ci", "report", theirs, "--wait", "1s").expect(3).out())
          .contains("incomplete");
      String next = start("payments");
      assertThat(as("search-admin", "forget", "--away").expect(0).out())
          .isEqualTo("search/rack-1\n");
      assertThat(as("cluster", "delete", "--older-than", "0s").expect(0).out()).isEmpty();
      assertThat(as("search-admin", "delete", "--older-than", "0s").expect(0).out())
          .isEqualTo(theirs + "\n");
      as("operator", "revoke", Files.readString(directory.resolve("search-hosts.id")).strip())
          .expect(0);
      try (Running revoked = ship("search")) {
        revoked.awaitOutput("(search-hosts) has been revoked");
        passes(next);
      }

      assertThat(as("operator", "acts").expect(0).out())
          .containsPattern("search-admin.*deleted it")
          .containsPattern("operator.*revoked");
      assertThat(as("payments-ci", "acts").expect(0).out()).isEqualTo("No acts.\n");
      assertThat(as("payments-ci", "status").expect(0).out()).doesNotContain("search");
      Path trace =
          Files.writeString(
              directory.resolve("trace.jsonl"), CheckCommandTest.HANDOVER.replace("[17]", ""));
      as("payments-ci", "check", trace, "--watches", directory.resolve("watches.yaml")).expect(0);
      assertThat(Outcome.of("runs", "--cluster", cluster).expect(2).err())
          .contains("a credential is missing");
    }
    assertThat(Credential.load(directory.resolve("search-ci.p12")).bearer().expiry())
        .isBefore(Instant.now().plus(Duration.ofDays(91)));
    shell(
        "cutwatch credential old.p12 --role view --project payments --expires 0s --credential cluster.p12");
    assertThat(as("old", "runs").expect(2).err()).contains("(old) expired at");
  }

  private void passes(String run) throws Exception {
    soak("payments", run);
    as("payments-ci", "finish", run).expect(0);
    assertThat(as("payments-ci", "report", run, "--wait", "2m").expect(0).out())
        .contains("All passed.", "That covers 1 host: payments/rack-1");
  }

  private String start(String team) {
    return as(
            team + "-ci",
            "start",
            "nightly",
            "--unique",
            "--roster",
            "a,b,c",
            "--watches",
            directory.resolve("watches.yaml"))
        .expect(0)
        .out()
        .strip();
  }

  private Running ship(String team) throws IOException {
    return Running.cutwatch(
        directory,
        command(team + "-hosts", "ship", "--host", "rack-1", "--spool", directory.resolve(team)));
  }

  private void soak(String team, String run) throws Exception {
    var program = new ProcessBuilder(TwoLeaders.command());
    program
        .environment()
        .putAll(Map.of("CUTWATCH_RUN", run, "CUTWATCH_SPOOL", directory.resolve(team).toString()));
    Running.toEnd(program, directory).expect(0);
  }

  private Outcome shell(String script) throws Exception {
    return Running.toEnd(Recipe.shell(directory, script), directory).expect(0);
  }

  private Outcome as(String bearer, Object... words) {
    return Outcome.of(command(bearer, words));
  }

  private Object[] command(String bearer, Object... words) {
    return Stream.concat(
            Stream.of(words),
            Stream.of("--cluster", cluster, "--credential", directory.resolve(bearer + ".p12")))
        .toArray();
  }
}
