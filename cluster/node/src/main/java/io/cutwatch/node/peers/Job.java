package io.cutwatch.node.peers;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutwatch.api.HttpNode;
import io.cutwatch.ledger.Run;
import io.cutwatch.model.Share;
import io.cutwatch.model.Spread;
import io.cutwatch.os.Directories;
import io.cutwatch.watch.Names;
import java.io.IOException;
import java.nio.file.Path;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * What a node does for a run: check all of it, or one share of it. A job is named for the share
 * that it began with, and keeps its name and its snapshots when that is split.
 */
public record Job(String run, int shares, int share) {
  public static Job whole(String run) {
    return new Job(run, 1, 0);
  }

  public static Job of(String run, Spread.Entry entry) {
    return new Job(run, entry.origin().of(), entry.origin().index());
  }

  public Share origin() {
    return new Share(share, shares);
  }

  /** Whether the run has this job. */
  public boolean isOf(Run state) {
    return run.equals(state.name()) && state.spread().find(origin()).isPresent();
  }

  /** What it has to check now. */
  public Share shareIn(Run state) {
    return state.spread().find(origin()).map(Spread.Entry::share).orElse(origin());
  }

  private boolean isWhole() {
    return shares == 1;
  }

  /** For messages. */
  public String describe() {
    String of = "run " + Names.excerpt(run);
    return isWhole() ? of : origin() + " of " + of;
  }

  /** Where the job's checker keeps its files. */
  public Path directory(Path root) {
    return isWhole()
        ? root.resolve(UUID.nameUUIDFromBytes(run.getBytes(UTF_8)).toString())
        : spreadDirectory(root, run).resolve("share-" + share + "-of-" + shares);
  }

  /** Where it is noted that the job has exhausted the heap. That outlasts the checker's files. */
  public Path exhaustionsFile(Path root) {
    return spreadDirectory(root, run).resolve("exhaustions-" + share + "-of-" + shares);
  }

  /** Erases the directories of all jobs of a run. */
  public static void eraseDirectories(Path root, String run) throws IOException {
    Directories.deleteTree(whole(run).directory(root));
    Directories.deleteTree(spreadDirectory(root, run));
  }

  private static Path spreadDirectory(Path root, String run) {
    return root.resolve(UUID.nameUUIDFromBytes(run.getBytes(UTF_8)) + "-spread");
  }

  String target(String path, Object... more) {
    Stream<Object> own = Stream.of("run", run, "shares", shares, "share", share);
    return HttpNode.target(path, Stream.concat(own, Stream.of(more)).toArray());
  }
}
