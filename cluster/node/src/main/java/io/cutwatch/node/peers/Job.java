package io.cutwatch.node.peers;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonIgnore;
import io.cutwatch.api.HttpNode;
import io.cutwatch.os.Directories;
import io.cutwatch.watch.Names;
import java.io.IOException;
import java.nio.file.Path;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * What a node does for a run: check all of it, or one share of it.
 *
 * @param shares into how many the run's watches and keys are divided
 * @param share from 0
 */
public record Job(String run, int shares, int share) {
  public static Job whole(String run) {
    return new Job(run, 1, 0);
  }

  @JsonIgnore
  public boolean isWhole() {
    return shares == 1;
  }

  /** Tells it from the run's other jobs. */
  public String part() {
    return isWhole() ? "whole" : "share-" + share + "/" + shares;
  }

  /** For messages. */
  public String describe() {
    String of = "run " + Names.excerpt(run);
    return isWhole() ? of : part() + " of " + of;
  }

  /** Where the job's checker keeps its files. */
  public Path directory(Path root) {
    return isWhole()
        ? root.resolve(UUID.nameUUIDFromBytes(run.getBytes(UTF_8)).toString())
        : spreadDirectory(root, run).resolve("share-" + share + "-of-" + shares);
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
