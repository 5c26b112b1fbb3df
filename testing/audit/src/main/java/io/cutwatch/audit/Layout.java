package io.cutwatch.audit;

import static java.util.Comparator.comparing;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.stream.Stream;

/**
 * Which node has which part to play, by one answer to {@code status}. Scenarios aim their faults
 * with it. "The run" is the one with the most processes, which is the standard load if that runs.
 */
record Layout(JsonNode status, List<Server> nodes) {
  List<Server> voters() {
    return nodesThatAre("voter");
  }

  List<Server> leaders() {
    return nodesThatAre("leader");
  }

  List<Server> absent() {
    return named(status.at("/placement/absent"));
  }

  List<List<Server>> zones() {
    return status.at("/placement/zones").valueStream().map(this::named).toList();
  }

  boolean survivesZoneLoss() {
    return status.at("/placement/survives_zone_loss").asBoolean();
  }

  /** Whether so many nodes are up, and none of them lacks a copy. */
  boolean isWholeOn(int count) {
    return nodesThatAre("up").size() == count
        && status.findValues("missing_copies").stream().allMatch(copies -> copies.asLong() == 0);
  }

  /** Of the run's first history. */
  List<Server> holders() {
    return ofFirstGroup("holders");
  }

  /** Of the run's first history. */
  List<Server> standIns() {
    return ofFirstGroup("stand_ins");
  }

  List<List<Server>> holdersOfEachGroup() {
    return status.findValues("holders").stream().map(this::named).toList();
  }

  /** Of the run's first share, the first racer first. */
  List<Server> racers() {
    return shares().limit(1).flatMap(share -> named(share.path("racers")).stream()).toList();
  }

  boolean hasKeeper() {
    return shares().limit(1).anyMatch(share -> share.hasNonNull("keeper"));
  }

  /** Of every run. */
  List<List<Server>> racersOfEachShare() {
    return status.findValues("racers").stream().map(this::named).toList();
  }

  /** The racers of the run's shares whose move has not ended. */
  List<Server> heirs() {
    return shares()
        .filter(share -> share.hasNonNull("donor"))
        .flatMap(share -> named(share.path("racers")).stream())
        .toList();
  }

  boolean isSplit() {
    return shares().count() > 1;
  }

  private Stream<JsonNode> run() {
    return status
        .path("runs")
        .valueStream()
        .max(comparing(run -> run.path("processes").size()))
        .stream();
  }

  private Stream<JsonNode> shares() {
    return run().flatMap(run -> run.path("shares").valueStream());
  }

  private List<Server> ofFirstGroup(String role) {
    List<JsonNode> first = run().map(run -> run.at("/processes/0/group")).toList();
    return status
        .at("/placement/groups")
        .valueStream()
        .filter(group -> first.contains(group.path("group")))
        .flatMap(group -> named(group.path(role)).stream())
        .toList();
  }

  private List<Server> nodesThatAre(String what) {
    return status
        .path("nodes")
        .valueStream()
        .filter(node -> node.path(what).asBoolean())
        .map(node -> at(node.path("address")))
        .toList();
  }

  private List<Server> named(JsonNode addresses) {
    return addresses.valueStream().map(this::at).toList();
  }

  private Server at(JsonNode address) {
    return nodes.stream()
        .filter(node -> node.name().equals(address.asText()))
        .findAny()
        .orElseThrow();
  }
}
