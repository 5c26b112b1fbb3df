package io.cutwatch.node.peers;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonIgnore;
import io.cutwatch.api.HttpNode;
import io.cutwatch.node.checkpoints.Workspace;
import io.cutwatch.os.Directories;
import io.cutwatch.watch.Names;
import java.io.IOException;
import java.nio.file.Path;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * What one thread of a node does for a run: check all of it, check one lane of it, or index the
 * node's own histories for the lanes.
 *
 * @param spread the split of the run that it is part of; 0 for the indexer, which serves them all
 * @param lane empty unless it is a lane
 */
public record Job(String run, int spread, String lane) {
  public static Job whole(String run) {
    return new Job(run, 1, "");
  }

  public static Job indexing(String run) {
    return new Job(run, 0, "");
  }

  @JsonIgnore
  public boolean isWhole() {
    return spread == 1;
  }

  @JsonIgnore
  public boolean isIndexing() {
    return spread == 0;
  }

  @JsonIgnore
  public boolean isLane() {
    return spread > 1;
  }

  /** Tells it from the run's other jobs. */
  public String part() {
    return isLane() ? lane + "/" + spread : isWhole() ? "whole" : "index";
  }

  /** For messages. */
  public String describe() {
    String of = "run " + Names.excerpt(run);
    return isLane() ? "lane " + part() + " of " + of : isWhole() ? of : "the index of " + of;
  }

  public Workspace workspace(Path root) {
    return isWhole() ? new Workspace(root, run) : new Workspace(spreadDirectory(root, run), part());
  }

  /** Erases the workspaces of all jobs of a run. */
  public static void eraseWorkspaces(Path root, String run) throws IOException {
    whole(run).workspace(root).erase();
    Directories.deleteTree(spreadDirectory(root, run));
  }

  private static Path spreadDirectory(Path root, String run) {
    return root.resolve(UUID.nameUUIDFromBytes(run.getBytes(UTF_8)) + "-spread");
  }

  String target(String path, Object... more) {
    Stream<Object> own = Stream.of("run", run, "spread", spread, "lane", lane);
    return HttpNode.target(path, Stream.concat(own, Stream.of(more)).toArray());
  }
}
