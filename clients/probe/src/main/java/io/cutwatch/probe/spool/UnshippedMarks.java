package io.cutwatch.probe.spool;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * An empty file for each history of which no byte is confirmed. It lies outside the run's
 * directory, so that a shipper can tell that a history which it never saw has been deleted.
 */
public final class UnshippedMarks {
  private static final String DIRECTORY = "unshipped";

  private final Path root;

  public UnshippedMarks(Path root) {
    this.root = root;
  }

  /** Probes leave marks only where a shipper has asked, since nobody else would remove them. */
  public void ask() throws IOException {
    PrivateFiles.createDirectories(root.resolve(DIRECTORY));
  }

  /** Call once the history's file exists, and before its first record. */
  static void leave(SpoolEntry history) throws IOException {
    Path root = history.file().resolveSibling("..").normalize();
    if (Files.isWritable(root.resolve(DIRECTORY))) {
      var marks = new UnshippedMarks(root);
      PrivateFiles.createDirectories(marks.directoryOf(history.run()));
      PrivateFiles.create(marks.markOf(history));
    }
  }

  public void remove(SpoolEntry history) throws IOException {
    Files.deleteIfExists(markOf(history));
  }

  public boolean hasAny(String run) throws IOException {
    return !PrivateFiles.list(directoryOf(run), "", "").isEmpty();
  }

  /** The histories of a run that have a mark, and no file any more. */
  public List<SpoolEntry> deleted(SpoolRun run) throws IOException {
    List<SpoolEntry> deleted = new ArrayList<>();
    for (Path mark : PrivateFiles.list(directoryOf(run.name()), "", "")) {
      SpoolEntry.parse(run.name(), run.directory().resolve(mark.getFileName() + SpoolEntry.SUFFIX))
          .filter(UnshippedMarks::isGone)
          .ifPresent(deleted::add);
    }
    return deleted;
  }

  /** A probe may move the file back from the archive meanwhile, so it looks for it twice. */
  private static boolean isGone(SpoolEntry history) {
    return Files.notExists(history.file())
        && Files.notExists(Archive.fileOf(history))
        && Files.notExists(history.file());
  }

  /** The directories of marks whose run is none of these, and has no directory of its own. */
  public List<Path> strays(Collection<String> runs) throws IOException {
    List<Path> homeless =
        PrivateFiles.list(root.resolve(DIRECTORY), "", "").stream()
            .filter(marks -> Files.notExists(root.resolve(marks.getFileName() + Spool.RUN_SUFFIX)))
            .toList();
    if (homeless.isEmpty()) {
      return homeless;
    }
    Set<Path> wanted = runs.stream().map(this::directoryOf).collect(Collectors.toSet());
    return homeless.stream().filter(marks -> !wanted.contains(marks)).toList();
  }

  private Path directoryOf(String run) {
    return root.resolve(DIRECTORY).resolve(Spool.hashed(run));
  }

  private Path markOf(SpoolEntry history) {
    String name = history.file().getFileName().toString();
    return directoryOf(history.run()).resolve(name.replace(SpoolEntry.SUFFIX, ""));
  }
}
