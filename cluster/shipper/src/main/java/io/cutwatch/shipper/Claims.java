package io.cutwatch.shipper;

import io.cutwatch.shipper.Spools.Owner;
import io.cutwatch.shipper.Spools.RunId;
import io.cutwatch.wire.ClusterView;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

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

  /** It lies outside the run's directory, so as to outlive it. */
  static Path memento(Path root, RunId run) {
    return root.resolve(MEMENTOS)
        .resolve(claimOf(run) + '-' + Integer.toHexString(run.name().hashCode()));
  }

  private static String claimOf(RunId run) {
    return undatedClaimOf(run) + '-' + Long.toHexString(run.startedMicros());
  }

  /** As releases up to 0.3.0 wrote it. */
  private static String undatedClaimOf(RunId run) {
    return PREFIX + Integer.toHexString(run.cluster().hashCode());
  }
}
