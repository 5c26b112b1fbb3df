package io.cutwatch.load.rig;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutwatch.load.shapes.Layouts;
import io.cutwatch.load.tidewater.Mark;
import io.cutwatch.load.tidewater.Topology;
import io.cutwatch.load.tidewater.Transport;
import io.cutwatch.load.tidewater.Workload;
import io.cutwatch.load.worker.Worker;
import io.cutwatch.wire.Address;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The JVM of a {@link Worker}. Orders and answers are apart, so that many can work at once. */
final class WorkerProcess {
  private static final String LOG = "service.log";

  private final Workspace workspace;
  private final Workload workload;
  private final List<Integer> members;
  private final Process process;
  private @Nullable Progress beforePause;
  private List<Mark> undeliveredMarks = List.of();

  WorkerProcess(
      Workspace workspace, ProcessBuilder command, Workload workload, List<Integer> members)
      throws IOException {
    this.workspace = workspace;
    this.workload = workload;
    this.members = members;
    process = workspace.start(command, LOG);
  }

  boolean holds(int member) {
    return members.contains(member);
  }

  /** The peers whose addresses {@link #connect} needs. */
  Set<Integer> dialled() {
    if (workload.transport() == Transport.MEMORY) {
      return IntStream.range(0, Layouts.of(workload).processes())
          .boxed()
          .collect(Collectors.toSet());
    }
    Topology topology = new Topology(workload.scale(), workload.shape());
    return members.stream()
        .flatMap(own -> IntStream.of(topology.peers(own)).filter(peer -> peer < own).boxed())
        .collect(Collectors.toSet());
  }

  void listen(String address, boolean probed, Map<Integer, Integer> shipperByProcess)
      throws IOException {
    String own =
        members.stream()
            .map(member -> member + ":" + shipperByProcess.get(member))
            .collect(Collectors.joining(" "));
    tell("listen " + address + " " + probed + " " + own);
  }

  void connect(Map<Integer, String> addressByPeer) throws IOException {
    StringBuilder order = new StringBuilder("connect");
    for (int peer : dialled()) {
      Address address = Address.parse(Objects.requireNonNull(addressByPeer.get(peer)));
      order.append(" " + peer + " " + address.host() + " " + address.port());
    }
    tell(order.toString());
  }

  /** A paused worker is told nothing, and its progress stays what it was. */
  void setPaused(boolean paused) throws IOException {
    if (paused) {
      tell("sample");
      beforePause = progress();
      undeliveredMarks = beforePause.marks();
    } else {
      beforePause = null;
    }
    Signals.send(paused ? "STOP" : "CONT", process.pid());
  }

  void tell(String order) throws IOException {
    if (beforePause != null) {
      return;
    }
    try {
      process.getOutputStream().write((order + "\n").getBytes(UTF_8));
      process.getOutputStream().flush();
    } catch (IOException e) {
      throw died();
    }
  }

  String answer() throws IOException {
    String answer = process.inputReader(UTF_8).readLine();
    if (answer == null) {
      throw died();
    }
    return answer;
  }

  /** The answer to an order to sample or to stop. */
  Progress progress() throws IOException {
    Progress now =
        beforePause == null
            ? Progress.parse(answer())
            : new Progress(1, Mark.nowMicros(), beforePause.counts(), List.of(), List.of());
    List<Mark> marks = Stream.concat(undeliveredMarks.stream(), now.marks().stream()).toList();
    undeliveredMarks = List.of();
    return new Progress(1, now.micros(), now.counts(), marks, now.phases());
  }

  CompletableFuture<?> onExit() {
    return process.onExit();
  }

  void kill() {
    process.toHandle().destroyForcibly();
  }

  private IOException died() throws IOException {
    return new IOException("a process of the service died. " + workspace.tailOf(LOG));
  }
}
