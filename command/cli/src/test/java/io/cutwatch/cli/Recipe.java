package io.cutwatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.launch.Launcher;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;

/** The blocks of code on a page of the docs, to be run as a user would. */
record Recipe(String page) {
  /** All in one language, in order. */
  List<String> blocks(String language) throws IOException {
    return Pattern.compile("(?ms)^```" + language + "\n(.*?)^```$")
        .matcher(Files.readString(Path.of("..", "..", "docs", page)))
        .results()
        .map(block -> block.group(1))
        .toList();
  }

  /** A shell that has {@code cutwatch} on its path. */
  static ProcessBuilder shell(Path directory, String script) {
    var shell = new ProcessBuilder("bash", "-ec", script).directory(directory.toFile());
    String bin = Path.of(System.getProperty(Launcher.SCRIPT)).getParent().toString();
    shell.environment().merge("PATH", bin, (usual, own) -> own + ":" + usual);
    return shell;
  }

  /** Writes a script that runs this command. */
  static void writeScript(Path file, List<String> command) throws IOException {
    Files.writeString(file, "#!/bin/sh\nexec '" + String.join("' '", command) + "'\n");
    assertThat(file.toFile().setExecutable(true)).isTrue();
  }
}
