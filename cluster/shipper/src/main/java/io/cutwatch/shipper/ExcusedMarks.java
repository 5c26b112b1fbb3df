package io.cutwatch.shipper;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.cutwatch.os.Directories;
import io.cutwatch.os.OwnerOnly;
import io.cutwatch.probe.spool.UnshippedMarks;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * The marks of histories that were deleted while a project had no run of their name. They are no
 * loss of a run that it starts later. But its shipper cannot see the runs of other projects and
 * clusters, so the marks are kept for those.
 */
final class ExcusedMarks {
  /** The greatest tolerance that a run can give the hosts' clocks. */
  private static final long MAX_SKEW_MICROS = HOURS.toMicros(1);

  private final Path directory;
  private final UnshippedMarks marks;

  ExcusedMarks(Path root) {
    directory = root.resolve("excused");
    marks = new UnshippedMarks(root);
  }

  /** Takes one of {@link UnshippedMarks#strays}. */
  void excuse(Path stray, String cluster, String project) throws IOException {
    moveAll(stray, directoryOf(cluster, project).resolve(stray.getFileName()));
  }

  /** Gives a run the marks that others have excused since it started. */
  void reclaim(Spools.RunId run, String project) throws IOException {
    Path own = marks.directoryOf(run.name());
    for (Path excuser : list(directory)) {
      Path excused = excuser.resolve(own.getFileName());
      if (Files.notExists(excused)) {
        continue;
      }
      long excusedMicros = Files.getLastModifiedTime(excused).to(MICROSECONDS);
      if (excuser.equals(directoryOf(run.cluster(), project))
          || excusedMicros + MAX_SKEW_MICROS < run.startedMicros()) {
        Directories.deleteTree(excused);
      } else {
        moveAll(excused, own);
      }
    }
  }

  private Path directoryOf(String cluster, String project) {
    return directory.resolve(
        UUID.nameUUIDFromBytes((cluster + "/" + project).getBytes(UTF_8)).toString());
  }

  private static void moveAll(Path from, Path to) throws IOException {
    for (Path mark : list(from)) {
      Files.createDirectories(to, OwnerOnly.DIRECTORY);
      Files.move(mark, to.resolve(mark.getFileName()), ATOMIC_MOVE);
    }
    Files.delete(from);
  }

  private static List<Path> list(Path parent) throws IOException {
    if (!Files.isDirectory(parent)) {
      return List.of();
    }
    try (Stream<Path> entries = Files.list(parent)) {
      return entries.toList();
    }
  }
}
