package io.cutwatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs each recipe's watches, as the docs have them, on its correct and its broken program. */
@Timeout(240)
@Tag("slow")
class RecipesIT {
  private static final Recipe PAGE = new Recipe("recipes.md");
  private static final Path PROGRAM =
      Path.of("../../examples/recipes/Recipes.java").toAbsolutePath();

  /** The recipes of 0.5.0 name their probes so. */
  private static final String FACTS_OF_TWO_REPLICAS =
      """
      import io.cutwatch.probe.*;

      class Facts {
        public static void main(String[] arguments) {
          for (int replica = 1; replica <= 2; replica++) {
            try (Probe facts = Probe.open("facts-r" + replica + "-" + java.util.UUID.randomUUID())) {
              facts.keyedFlag("committed").set(Key.of(7, replica), true);
            }
          }
        }
      }
      """;

  @TempDir static Path classes;
  @TempDir Path directory;

  /**
   * With the wrapper's sources, since a dependency would have each build of the command build that.
   */
  @BeforeAll
  static void compile() {
    String locks = "../../clients/adapters/locks/src/main/java";
    String[] arguments = {
      "-proc:none", "-d", classes.toString(), "-sourcepath", locks, PROGRAM.toString()
    };
    assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, arguments)).isZero();
  }

  /** In the page's order. */
  static List<String> names() {
    return List.of(
        "leader",
        "lock",
        "fencing",
        "paid-once",
        "replicas",
        "outage",
        "deadlock",
        "votes",
        "order",
        "stale-read",
        "stuck");
  }

  @ParameterizedTest
  @MethodSource("names")
  void eachWatchTellsTheBrokenProgramFromTheCorrectOne(String name) throws Exception {
    String watches = PAGE.blocks("yaml").get(names().indexOf(name));

    assertThat(run(watches, name + " correct").expect(0).out())
        .contains(each(watches, "never-held"));
    assertThat(run(watches, name + " broken").expect(1).out()).contains(each(watches, "DETECTED"));
  }

  @Test
  void soDoesTheWatchForAStoreWithNoVersion() throws Exception {
    String condition = "writing[$k,$x]@store AND ONCE writing[$k,$y]@store AND $x < $y";
    assertThat(Path.of("../../docs", PAGE.page())).content().contains("`" + condition + "`");

    assertThat(run("w: " + condition, "fencing correct").expect(0).out()).contains("w: never-held");
    assertThat(run("w: " + condition, "fencing broken").expect(1).out()).contains("w: DETECTED");
  }

  @Test
  void withTheFirstWriteOfEachTokenOneStaleWriteIsOneDetection() throws Exception {
    String first = "first[$k,$y,$j]";
    assertThat(Path.of("../../docs", PAGE.page())).content().contains("`" + first + "`");
    String fencing = PAGE.blocks("yaml").get(names().indexOf("fencing"));
    Path watches = directory.resolve("watches.yaml");
    Files.writeString(watches, fencing.replace("accepted[$k,$y,$j]", first));
    List<String> lines =
        new ArrayList<>(List.of(fact("a", "first", 1, 0), fact("b", "first", 2, 1)));
    lines.add(fact("a", "accepted", 1, 0));
    IntStream.rangeClosed(1, 3_000)
        .forEach(version -> lines.add(fact("b", "accepted", 2, version)));
    lines.add(fact("a", "accepted", 1, 3_001));
    Path trace = Files.write(directory.resolve("trace.jsonl"), lines);

    JsonNode report = Outcome.of("check", trace, "--watches", watches, "--json").expect(1).json();

    assertThat(report.findValues("bindings")).singleElement().asString().contains("3001");
  }

  private static String fact(String probe, String flag, int token, int version) {
    return "{\"p\":\"%s\",\"op\":\"set\",\"flag\":\"%s[acct,%d,%d]\",\"value\":true}"
        .formatted(probe, flag, token, version);
  }

  @Test
  void aBugAmongProbesWithUuidsInTheirNamesIsTheSameBugTheNextNight() throws Exception {
    Files.writeString(directory.resolve("Facts.java"), FACTS_OF_TWO_REPLICAS);
    String watches = "diverged: committed[$index,$x]@$a AND committed[$index,$y]@$b AND $x != $y";
    String first = runLive(watches, "--json -- java Facts.java").expect(1).out();
    Files.writeString(directory.resolve("first.json"), first);

    JsonNode second = runLive(watches, "--json --baseline first.json -- java Facts.java").json();

    assertThat(second.get("baseline").findValuesAsText("gone_count")).containsOnly("0");
    assertThat(second.get("baseline").findValuesAsText("new_count")).containsOnly("0");
  }

  @Test
  void otherLocksHideNoPathThatForgetsItsOwn() throws Exception {
    String watches = PAGE.blocks("yaml").get(names().indexOf("lock"));

    run(watches, "forgotten-lock correct").expect(0);
    assertThat(run(watches, "forgotten-lock broken").expect(1).out()).contains("$account = acct-3");
  }

  @Test
  void aStampedHeartbeatHidesTheLeadersRace() throws Exception {
    assertThat(run(PAGE.blocks("yaml").get(0), "leader-with-heartbeats broken").expect(0).out())
        .contains("two-leaders: never-held");
  }

  @Test
  void thePageShowsOnlyWhatIsRun() throws IOException {
    List<String> program = code(Files.readString(PROGRAM));

    assertThat(PAGE.blocks("yaml")).hasSize(names().size());
    assertThat(PAGE.blocks("java"))
        .isNotEmpty()
        .allSatisfy(block -> assertThat(program).containsSubsequence(code(block)));
  }

  private static List<String> code(String text) {
    return text.lines()
        .map(line -> line.replaceFirst("//.*", "").strip())
        .filter(line -> !line.isEmpty())
        .toList();
  }

  private static List<String> each(String watches, String verdict) {
    return watches.lines().map(line -> line.replaceFirst(":.*", ": " + verdict)).toList();
  }

  private Outcome run(String watches, String arguments) throws Exception {
    return runLive(watches, "-- java Recipes " + arguments);
  }

  private Outcome runLive(String watches, String arguments) throws Exception {
    Files.writeString(directory.resolve("watches.yaml"), watches);
    ProcessBuilder shell =
        Recipe.shell(directory, "cutwatch run --watches watches.yaml " + arguments);
    shell.environment().put("CLASSPATH", classes + ":" + System.getProperty("java.class.path"));
    return Running.toEnd(shell, directory);
  }
}
