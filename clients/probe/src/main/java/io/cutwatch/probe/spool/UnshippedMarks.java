package io.cutwatch.probe.spool;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;

/**
 * An empty file for each history with a life that the ledger has not listed, as {@link LifeMarks}
 * keeps them. They lie outside the run's directory, so that a shipper can tell that such a history
 * has been deleted.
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

  static UnshippedMarks around(SpoolEntry history) {
    return new UnshippedMarks(history.file().resolveSibling("..").normalize());
  }

  boolean areAskedFor() {
    return Files.isWritable(root.resolve(DIRECTORY));
  }

  /** Call before a run is first shipped: those that are shipped were of an earlier namesake. */
  public void removeShipped(String run) throws IOException {
    for (Path mark : PrivateFiles.list(directoryOf(run), "", LifeMarks.SHIPPED)) {
      Files.deleteIfExists(mark);
    }
  }

  /** It lists the run's marks, and so needs no word of the history's header. */
  void removeAllOf(SpoolEntry history) throws IOException {
    for (Path mark : PrivateFiles.list(directoryOf(history.run()), stemOf(history), "")) {
      Files.deleteIfExists(mark);
    }
  }

  public boolean hasAny(String run) throws IOException {
    return !PrivateFiles.list(directoryOf(run), "", "").isEmpty();
  }

  /**
   * The marks of a run whose history has no file any more.
   *
   * @param accountedFor by id, those that the shipper has shipped and will itself list or report
   */
  public List<Path> ofDeleted(SpoolRun run, LongPredicate accountedFor) throws IOException {
    return PrivateFiles.list(directoryOf(run.name()), "", "").stream()
        .filter(
            mark ->
                historyOf(mark, run)
                    .filter(history -> !(isShipped(mark) && accountedFor.test(history.id())))
                    .filter(UnshippedMarks::isGone)
                    .isPresent())
        .toList();
  }

  private static boolean isShipped(Path mark) {
    return mark.toString().endsWith(LifeMarks.SHIPPED);
  }

  private static Optional<SpoolEntry> historyOf(Path mark, SpoolRun run) {
    String name = mark.getFileName().toString().replaceFirst("\\..*", SpoolEntry.SUFFIX);
    return SpoolEntry.parse(run.name(), run.directory().resolve(name));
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

  public Path directoryOf(String run) {
    return root.resolve(DIRECTORY).resolve(Spool.hashed(run));
  }

  Path markOf(SpoolEntry history, String suffix) {
    return directoryOf(history.run()).resolve(stemOf(history) + suffix);
  }

  private static String stemOf(SpoolEntry history) {
    return history.file().getFileName().toString().replace(SpoolEntry.SUFFIX, ".");
  }
}
