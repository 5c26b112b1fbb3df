package io.cutwatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** In the commands, ~ is the test's directory. */
@Timeout(60)
class OutputFilesTest {
  @TempDir Path directory;

  @BeforeEach
  void writeInputs() throws IOException {
    Path trace = Files.writeString(directory.resolve("trace"), CheckCommandTest.HANDOVER);
    Files.writeString(directory.resolve("watches"), "w: leader[17]@a AND leader[17]@b");
    Files.writeString(directory.resolve("kept"), "precious");
    Files.createLink(directory.resolve("hard"), trace);
    Files.createSymbolicLink(directory.resolve("here"), directory);
    Files.createSymbolicLink(directory.resolve("soft"), Path.of("new"));
  }

  @ParameterizedTest
  @CsvSource({
    "run --watches ~watches --export ~new --html ~new -- touch ~new, --html and --export",
    "run --watches ~watches --export ~watches -- touch ~new, --export and --watches",
    "run --watches ~watches --roster-file ~kept --junit ~kept -- true, --junit and --roster-file",
    "check ~trace --watches ~watches --junit ~new --html ~here/./new, --junit and --html",
    "check ~trace --watches ~watches --shiviz ~soft --html ~new, --shiviz and --html",
    "check ~trace --watches ~watches --shiviz ~hard, --shiviz and TRACE",
    "check ~trace --watches ~watches --flags ~kept --html ~kept, --html and --flags",
    "check ~trace --watches ~watches --baseline ~kept --html ~kept, --html and --baseline",
    "export r ~kept --credential ~kept, FILE and --credential",
    "explain r 1 --shiviz ~kept --credential ~kept, --shiviz and --credential"
  })
  void anOutputThatIsAnotherOfTheCommandsFilesIsRefusedBeforeTheWork(String command, String both) {
    assertThat(run(command).expect(2).err()).contains(both + " are the same file");
    assertThat(directory.resolve("new")).doesNotExist();
    assertThat(directory.resolve("kept")).hasContent("precious");
  }

  @Test
  void aDeviceTakesSeveralOutputs() {
    run("check ~trace --watches ~watches --junit /dev/null --html /dev/null").expect(0);
  }

  private Outcome run(String command) {
    return Outcome.of(
        Stream.of(command.split(" ")).map(word -> word.replace("~", directory + "/")).toArray());
  }
}
