package io.cutwatch.shipper;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutwatch.shipper.Spools.Owner;
import io.cutwatch.shipper.Spools.RunId;
import io.cutwatch.wire.ClusterView;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;

/** The files that tie a run's directory to one run, of all those that may have its name. */
final class Claims {
  private static final String PREFIX = "cluster-";
  private static final String MEMENTOS = "runs-taken";

  private Claims() {}

  static Owner owner(Path directory, RunId run) throws IOException {
    if (EmptyFiles.exists(directory.resolve(claimOf(run)))
        || EmptyFiles.exists(directory.resolve(undatedClaimOf(run)))) {
      return Owner.THIS_RUN;
    }
    if (run.startedMicros() == ClusterView.Run.UNKNOWN_START
        && !EmptyFiles.startingWith(undatedClaimOf(run) + '-', directory).isEmpty()) {
      return Owner.THIS_RUN;
    }
    return EmptyFiles.startingWith(PREFIX, directory).isEmpty() ? Owner.NOBODY : Owner.A_NAMESAKE;
  }

  static void claim(Path directory, RunId run) throws IOException {
    EmptyFiles.create(directory.resolve(claimOf(run)));
    Files.deleteIfExists(directory.resolve(undatedClaimOf(run)));
  }

  static void withdraw(Path directory) throws IOException {
    for (Path claim : EmptyFiles.startingWith(PREFIX, directory)) {
      Files.deleteIfExists(claim);
    }
  }

  /** The memento lies outside the run's directory, so as to outlive it. */
  static void remember(Path root, RunId run) throws IOException {
    EmptyFiles.createWithDirectory(memento(root, run, run.startedMicros()));
  }

  /** An unknown start, in the run or in a memento, stands for any. */
  static boolean remembers(Path root, RunId run) throws IOException {
    return run.startedMicros() == ClusterView.Run.UNKNOWN_START
        ? !EmptyFiles.startingWith(mementoPrefix(run), root.resolve(MEMENTOS)).isEmpty()
        : EmptyFiles.exists(memento(root, run, run.startedMicros()))
            || EmptyFiles.exists(memento(root, run, ClusterView.Run.UNKNOWN_START));
  }

  static void rememberLoss(Path root, RunId run, String kind) throws IOException {
    EmptyFiles.createWithDirectory(lossMemento(root, run, kind));
  }

  static boolean remembersLoss(Path root, RunId run, String kind) throws IOException {
    return EmptyFiles.exists(lossMemento(root, run, kind));
  }

  private static Path lossMemento(Path root, RunId run, String kind) {
    return Path.of(memento(root, run, run.startedMicros()) + "." + kind);
  }

  private static Path memento(Path root, RunId run, long startedMicros) {
    return root.resolve(MEMENTOS).resolve(mementoPrefix(run) + Long.toHexString(startedMicros));
  }

  private static String mementoPrefix(RunId run) {
    return undatedClaimOf(run) + '-' + UUID.nameUUIDFromBytes(run.name().getBytes(UTF_8)) + '-';
  }

  private static String claimOf(RunId run) {
    return undatedClaimOf(run) + '-' + Long.toHexString(run.startedMicros());
  }

  /** As releases up to 0.3.0 wrote it. */
  private static String undatedClaimOf(RunId run) {
    return PREFIX + Integer.toHexString(run.cluster().hashCode());
  }
}
