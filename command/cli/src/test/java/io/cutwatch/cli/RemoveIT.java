package io.cutwatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutwatch.os.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Every store of a cluster of two has lost a run's history. */
@Timeout(180)
@Tag("slow")
class RemoveIT {
  @TempDir Path directory;

  @AfterEach
  void down() {
    local("down");
  }

  @Test
  void theLossIsPrintedAndIsGivenUpOnlyOnRequest() throws IOException {
    String cluster = local("up", "--nodes", 2).expect(0).out().strip();
    Path trace =
        Files.writeString(
            directory.resolve("trace"),
            """
        {"p":"a","op":"set","flag":"f","value":true}
        {"p":"a","op":"end"}
        """);
    Path watches = Files.writeString(directory.resolve("watches"), "w: f@a\n");
    Outcome.of("check", trace, "--watches", watches, "--run", "kept", "--cluster", cluster)
        .expect(1);
    JsonNode nodes = local("up", "--json").expect(0).json().get("nodes");
    local("down").expect(0);
    for (JsonNode node : nodes) {
      Directories.deleteTree(Path.of(node.get("directory").asText(), "store"));
    }
    local("up").expect(0);
    String leaver = nodes.get(0).get("address").asText();

    Outcome shown = Outcome.of("cluster", "remove", leaver, "--cluster", cluster).expect(2);
    assertThat(shown.out()).startsWith("run kept, process a: bytes 0 to ");
    assertThat(shown.err()).contains("Nothing was given up");
    // The report may say that no node has the history, but not yet that it is given up.
    assertThat(gaps(Outcome.of("report", "kept", "--json", "--cluster", cluster)))
        .allMatch(gap -> gap.get("reason").asText().startsWith("no node has"))
        .noneMatch(gap -> gap.get("lost").asBoolean());

    Outcome accepted =
        Outcome.of("cluster", "remove", leaver, "--accept-loss", "--cluster", cluster).expect(0);
    assertThat(accepted.out()).isEqualTo(shown.out());
    assertThat(gaps(cluster)).singleElement().asString().contains(leaver + " was removed");
    // Any node gives a status, and the one that left may not have heard so yet.
    String stayer = nodes.get(1).get("address").asText();
    assertThat(Outcome.of("status", "--json", "--cluster", stayer).json().get("nodes")).hasSize(1);
  }

  private static JsonNode gaps(String cluster) throws IOException {
    return gaps(Outcome.of("report", "kept", "--json", "--wait", "90s", "--cluster", cluster));
  }

  private static JsonNode gaps(Outcome report) throws IOException {
    return report.expect(1).json().at("/watches/0/gaps");
  }

  private Outcome local(Object... words) {
    return Outcome.of(
        Stream.of(
                List.<Object>of("cluster"),
                List.of(words),
                List.<Object>of("--dir", directory.resolve("cluster")))
            .flatMap(List::stream)
            .toArray());
  }
}
