package io.cutwatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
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
    return List.of("leader", "lock", "fencing", "paid-once", "replicas", "outage");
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
    String condition = "writing[$k,$x]@store AND wrote[$k,$y]@store AND $x < $y";
    assertThat(Path.of("../../docs", PAGE.page())).content().contains("`" + condition + "`");

    assertThat(run("w: " + condition, "fencing correct").expect(0).out()).contains("w: never-held");
    assertThat(run("w: " + condition, "fencing broken").expect(1).out()).contains("w: DETECTED");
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

    assertThat(PAGE.blocks("yaml"))
        .hasSize(names().size() + 1)
        .last()
        .asString()
        .startsWith("two-votes:");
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
    Files.writeString(directory.resolve("watches.yaml"), watches);
    ProcessBuilder shell =
        Recipe.shell(directory, "cutwatch run --watches watches.yaml -- java Recipes " + arguments);
    shell.environment().put("CLASSPATH", classes + ":" + System.getProperty("java.class.path"));
    return Running.toEnd(shell, directory);
  }
}
