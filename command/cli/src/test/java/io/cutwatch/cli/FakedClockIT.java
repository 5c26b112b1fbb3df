package io.cutwatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutwatch.launch.Launcher;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two processes lead at once, and one of them is shown another clock. */
@Timeout(300)
class FakedClockIT {
  private static final String PROGRAM =
      """
      import cutwatch, os, subprocess, sys, time
      from unittest import mock
      how = sys.argv[1]
      if how == "child":
          with cutwatch.open_probe("b") as probe:
              probe.flag("leader").mark()
          sys.exit()
      if how[0] in "+-":
          library = subprocess.check_output(["faketime", "-m", "-f", "+0", "printenv", "LD_PRELOAD"], text=True)
          faked = dict(os.environ, LD_PRELOAD=library.strip(), FAKETIME=how)
          os.execve(sys.executable, [sys.executable, __file__, "faked"], faked)
      if how == "patched":
          mock.patch("time.time_ns", return_value=time.time_ns() + 3600 * 10**9).start()
      with cutwatch.open_probe("a") as probe, probe.flag("leader").hold():
          real = {name: value for name, value in os.environ.items() if name != "LD_PRELOAD"}
          subprocess.run([sys.executable, __file__, "child"], env=real, check=True)
      """;

  @TempDir Path directory;

  @Test
  void aPatchOfPythonsTimeHidesNoOverlap() throws Exception {
    assertThat(watch("patched").get("verdict").asText()).isEqualTo("detected");
  }

  @ParameterizedTest
  @ValueSource(strings = {"+1h", "-1h", "-0.5"})
  void aClockThatLibfaketimeShowsToOneProgramIsAGap(String offset) throws Exception {
    JsonNode watch = watch(offset);

    assertThat(watch.get("verdict").asText()).isEqualTo("incomplete");
    assertThat(watch.get("gaps").findValuesAsText("reason"))
        .anyMatch(reason -> reason.contains("process \"a\"") && reason.contains("libfaketime"));
  }

  private JsonNode watch(String how) throws Exception {
    Path program = Files.writeString(directory.resolve("leaders.py"), PROGRAM);
    Path watches =
        Files.writeString(directory.resolve("watches.yaml"), "w: leader@a AND leader@b WITHIN 0ms");
    List<String> python = List.of("python3", program.toString(), how);
    ProcessBuilder command = Launcher.command("run", "--json", "--watches=" + watches, "--");
    command.command(Stream.concat(command.command().stream(), python.stream()).toList());
    Path probe = Path.of("../../clients/python").toAbsolutePath();
    command.environment().put("PYTHONPATH", probe.toString());
    Outcome outcome = Running.toEnd(command.redirectInput(new File("/dev/null")), directory);
    return outcome.json().at("/watches/0");
  }
}
