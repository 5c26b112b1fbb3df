package io.cutwatch.load.profile;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** Profiles the nodes and shippers of this machine, between its first and last {@link #mark}. */
public final class Profiler {
  private record Mark(Instant time, MachineCounters machine, Map<Long, ThreadCounters> byPid) {
    ThreadCounters of(long pid) {
      return Objects.requireNonNull(byPid.get(pid));
    }
  }

  private record Node(String address, long pid, FlightRecording recording) {}

  private final String machine;
  private final List<Node> nodes = new ArrayList<>();
  private final List<Long> shipperPids;
  private final List<Mark> marks = new ArrayList<>();

  /** Starts the nodes' recordings, which pass through {@code scratch}. */
  public Profiler(String machine, Map<String, Long> pidByNode, List<Long> shipperPids, Path scratch)
      throws IOException {
    this.machine = machine;
    this.shipperPids = shipperPids;
    for (Map.Entry<String, Long> node : pidByNode.entrySet()) {
      long pid = node.getValue();
      var recording = new FlightRecording(pid, scratch.resolve(pid + ".jfr"));
      nodes.add(new Node(node.getKey(), pid, recording));
    }
  }

  public void mark() throws IOException {
    Instant time = Instant.now();
    MachineCounters counters = MachineCounters.read();
    Map<Long, ThreadCounters> byPid = new HashMap<>();
    for (Node node : nodes) {
      byPid.put(node.pid, ThreadCounters.of(node.pid));
    }
    for (long pid : shipperPids) {
      byPid.put(pid, ThreadCounters.of(pid));
    }
    marks.add(new Mark(time, counters, byPid));
  }

  public MachineProfile finish() throws IOException {
    Mark first = marks.get(0);
    Mark last = marks.get(marks.size() - 1);
    List<MachineProfile.Node> profiles = new ArrayList<>();
    for (Node node : nodes) {
      ThreadCounters threads = last.of(node.pid);
      Stacks stacks = node.recording.stop(first.time, last.time, threads::roleOf);
      profiles.add(
          new MachineProfile.Node(node.address, threads.since(first.of(node.pid)), stacks));
    }
    Map<String, Effort> shippers = new TreeMap<>();
    for (long pid : shipperPids) {
      last.of(pid)
          .since(first.of(pid))
          .forEach((role, effort) -> shippers.merge(role, effort, Effort::plus));
    }
    return new MachineProfile(
        machine,
        Duration.between(first.time, last.time).toNanos() / 1e9,
        last.machine.since(first.machine),
        profiles,
        shipperPids.size(),
        shippers);
  }
}
