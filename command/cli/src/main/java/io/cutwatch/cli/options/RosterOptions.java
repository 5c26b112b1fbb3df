package io.cutwatch.cli.options;

import io.cutwatch.api.Debugger;
import io.cutwatch.api.StoredHistory;
import io.cutwatch.model.BadInputException;
import io.cutwatch.watch.InputFiles;
import io.cutwatch.watch.Names;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that name the processes of a run. */
public final class RosterOptions {
  @Option(
      names = "--roster",
      split = ",",
      paramLabel = "PROCESS",
      description = "The processes that take part.")
  List<String> names = new ArrayList<>();

  @Option(
      names = "--roster-file",
      paramLabel = "FILE",
      description = "The same, from a file with a name on each line.")
  @Nullable Path file;

  /** Null if neither option was given. */
  public @Nullable List<String> roster() {
    if (file == null && names.isEmpty()) {
      return null;
    }
    List<String> all = new ArrayList<>(names);
    if (file != null) {
      all.addAll(linesOf(file));
    }
    return all.stream()
        .map(name -> Names.normalize(name.strip(), "a process name on the roster"))
        .distinct()
        .toList();
  }

  /** The processes that have a history, which is all of them once every host has listed its own. */
  public static List<String> seen(Debugger debugger, String run) {
    return debugger.histories(run).stream()
        .map(StoredHistory::process)
        .distinct()
        .sorted()
        .toList();
  }

  private static List<String> linesOf(Path file) {
    try {
      String text = Files.readString(file).replaceFirst("^\uFEFF", "");
      if (text.isBlank()) {
        throw new BadInputException(file + ": the roster is empty");
      }
      return text.lines().filter(line -> !line.isBlank()).toList();
    } catch (IOException e) {
      throw InputFiles.unreadable(file, e);
    }
  }
}
