package io.cutwatch.probe.spool;

import io.cutwatch.probe.internal.Warnings;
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
 *
 * <p>A restart has a mark of its own, since the stores' copy may end in a close that looks final.
 * That one lasts as long as the spool: to remove it sooner would race with the next restart.
 */
public final class UnshippedMarks {
  private static final String DIRECTORY = "unshipped";
  private static final String RESTARTED = ".restarted";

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
    leave(history, "");
  }

  /** Call before the first record of a restart. */
  static void leaveForRestart(SpoolEntry history) {
    try {
      leave(history, RESTARTED);
    } catch (IOException e) {
      // A disk that refuses new files must not cost the records, which need none.
      Warnings.warn("cannot mark the restart of " + history.file() + ": " + e);
    }
  }

  private static void leave(SpoolEntry history, String suffix) throws IOException {
    Path root = history.file().resolveSibling("..").normalize();
    if (Files.isWritable(root.resolve(DIRECTORY))) {
      var marks = new UnshippedMarks(root);
      PrivateFiles.createDirectories(marks.directoryOf(history.run()));
      PrivateFiles.create(marks.markOf(history, suffix));
    }
  }

  /** Call once a byte of the history is confirmed. */
  public void removeFirst(SpoolEntry history) throws IOException {
    Files.deleteIfExists(markOf(history, ""));
  }

  public void remove(SpoolEntry history) throws IOException {
    removeFirst(history);
    Files.deleteIfExists(markOf(history, RESTARTED));
  }

  /** Call before the run's archive is deleted. */
  public void removeOfArchived(SpoolRun run) throws IOException {
    for (SpoolEntry history : marked(run, RESTARTED)) {
      if (Files.exists(Archive.fileOf(history))) {
        remove(history);
      }
    }
  }

  public void removeOfRestarts(SpoolRun run) throws IOException {
    for (SpoolEntry history : marked(run, RESTARTED)) {
      Files.deleteIfExists(markOf(history, RESTARTED));
    }
  }

  public boolean hasAny(String run) throws IOException {
    return !PrivateFiles.list(directoryOf(run), "", "").isEmpty();
  }

  /** The histories of a run that have a mark, and no file any more. */
  public List<SpoolEntry> deleted(SpoolRun run) throws IOException {
    return marked(run, "").stream().filter(UnshippedMarks::isGone).toList();
  }

  private List<SpoolEntry> marked(SpoolRun run, String suffix) throws IOException {
    List<SpoolEntry> histories = new ArrayList<>();
    for (Path mark : PrivateFiles.list(directoryOf(run.name()), "", suffix)) {
      String name = mark.getFileName().toString().replace(RESTARTED, "") + SpoolEntry.SUFFIX;
      SpoolEntry.parse(run.name(), run.directory().resolve(name)).ifPresent(histories::add);
    }
    return histories;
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

  private Path markOf(SpoolEntry history, String suffix) {
    String name = history.file().getFileName().toString();
    return directoryOf(history.run()).resolve(name.replace(SpoolEntry.SUFFIX, suffix));
  }
}
