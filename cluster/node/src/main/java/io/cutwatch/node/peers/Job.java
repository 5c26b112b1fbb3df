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
 * What one thread of a node does for a run: check all of it, or one lane of it.
 *
 * @param spread over how many lanes the run's keys were shared out; 1 for all of it
 * @param lane from 0. Those from the spread on are the wide lanes
 */
public record Job(String run, int spread, int lane) {
  public static Job whole(String run) {
    return new Job(run, 1, 0);
  }

  @JsonIgnore
  public boolean isWhole() {
    return spread == 1;
  }

  @JsonIgnore
  public boolean isLane() {
    return spread > 1;
  }

  @JsonIgnore
  public boolean isWide() {
    return lane >= spread;
  }

  /** Tells it from the run's other jobs. */
  public String part() {
    String name = isWide() ? "wide-" + (lane - spread) : "lane-" + lane;
    return isLane() ? name + "/" + spread : "whole";
  }

  /** For messages. */
  public String describe() {
    String of = "run " + Names.excerpt(run);
    return isLane() ? part() + " of " + of : of;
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
