package io.cutwatch.cli.options;

import io.cutwatch.watch.Names;
import io.cutwatch.watch.RosterFile;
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
      description = "The same, from a file with a name on each line, and # comments.")
  @Nullable Path file;

  /** Null if neither option was given. */
  public @Nullable List<String> roster() {
    if (file == null && names.isEmpty()) {
      return null;
    }
    List<String> all = new ArrayList<>();
    names.forEach(name -> all.add(Names.normalize(name.strip(), "a process name on the roster")));
    if (file != null) {
      all.addAll(RosterFile.read(file));
    }
    return all.stream().distinct().toList();
  }
}
