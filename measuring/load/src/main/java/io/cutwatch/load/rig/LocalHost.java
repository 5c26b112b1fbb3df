package io.cutwatch.load.rig;

import io.cutwatch.launch.Launcher;
import io.cutwatch.load.tidewater.Mark;
import io.cutwatch.load.tidewater.Transport;
import io.cutwatch.probe.ProbeBuilder;
import io.cutwatch.wire.Address;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** This machine as a host: worker JVMs, a shipper, and meters on whichever nodes are here. */
final class LocalHost implements Host {
  private static final int HEAP_MEBIBYTES_PER_PROCESS = 384;

  /** A shipper that leaves a lasting cluster must retire, or later runs would wait for it. */
  private static final int RETIRE_SECONDS = 15;

  private final Workspace workspace;
  private final String address;
  private final String name = "load-" + UUID.randomUUID().toString().substring(0, 8);
  private final Map<String, NodeMeter> nodes = new TreeMap<>();
  private final ProcessMeter shipperMeter = new ProcessMeter();
  private @Nullable String shipper;
  private List<WorkerProcess> workers = List.of();
  private CompletableFuture<?> allKilled = CompletableFuture.completedFuture(true);

  /** The service's processes will listen on {@code address}. */
  LocalHost(Workspace workspace, String address) {
    this.workspace = workspace;
    this.address = address;
  }

  void startShipper(ClusterAccess cluster, boolean clusterLasts) throws IOException {
    shipper = name;
    List<String> arguments = new ArrayList<>(List.of("ship", "--host", shipper));
    arguments.addAll(List.of("--spool", workspace.resolve(name + ".spool").toString()));
    arguments.addAll(cluster.toArguments());
    ProcessBuilder command =
        Launcher.command(arguments.toArray(String[]::new)).redirectOutput(Redirect.DISCARD);
    shipperMeter.follow(
        workspace.start(command, name + ".log", clusterLasts ? RETIRE_SECONDS : 0).toHandle());
  }

  @Override
  public synchronized int measure(List<Address> members) throws IOException {
    for (Address node : members) {
      if (node.isLoopback()
          || NetworkInterface.getByInetAddress(InetAddress.getByName(node.host())) != null) {
        nodes.computeIfAbsent(node.toString(), name -> new NodeMeter(node));
      }
    }
    return nodes.size();
  }

  @Override
  public @Nullable String shipper() throws IOException {
    if (shipper != null && !shipperMeter.following()) {
      throw new IOException("the shipper has stopped: " + workspace.tailOf(name + ".log"));
    }
    return shipper;
  }

  @Override
  public Launched launch(Share share) throws IOException {
    close();
    List<WorkerProcess> started = new ArrayList<>();
    workers = started;
    ProcessBuilder command = workerCommand(share);
    List<Integer> processes = share.processes();
    for (int from = 0; from < processes.size(); from += share.perJvm()) {
      List<Integer> own =
          processes.subList(from, Math.min(processes.size(), from + share.perJvm()));
      WorkerProcess worker = new WorkerProcess(workspace, command, share.workload(), own);
      started.add(worker);
      worker.listen(address, share.run() != null);
    }
    // The peers of one that dies might wait for it for ever.
    allKilled =
        CompletableFuture.anyOf(
                started.stream().map(WorkerProcess::onExit).toArray(CompletableFuture<?>[]::new))
            .thenRun(() -> started.forEach(WorkerProcess::kill));
    List<String> listening = new ArrayList<>();
    Set<Integer> dialled = new HashSet<>();
    for (WorkerProcess worker : started) {
      for (String port : worker.answer().split(" ", -1)) {
        listening.add(new Address(address, Integer.parseInt(port)).toString());
      }
      dialled.addAll(worker.dialled());
    }
    return new Launched(listening, dialled);
  }

  private ProcessBuilder workerCommand(Share share) {
    int heap = HEAP_MEBIBYTES_PER_PROCESS * Math.min(share.perJvm(), 32);
    List<String> arguments = share.workload().toArguments();
    ProcessBuilder command =
        share.workload().transport() == Transport.MEMORY
            ? Jvm.memoryWorker(Math.min(share.perJvm(), share.processes().size()), arguments)
            : Jvm.worker(heap, arguments);
    Map<String, String> environment = command.environment();
    environment.keySet().removeIf(name -> name.startsWith("CUTWATCH_"));
    if (share.run() != null) {
      environment.put(ProbeBuilder.RUN_VARIABLE, share.run());
      environment.put(ProbeBuilder.SPOOL_VARIABLE, workspace.resolve(name + ".spool").toString());
      environment.put(ProbeBuilder.STAMPS_VARIABLE, share.stamps().toString());
    }
    return command;
  }

  @Override
  public void connect(Map<Integer, String> addressByPeer) throws IOException {
    for (WorkerProcess worker : workers) {
      worker.connect(addressByPeer);
    }
    awaitAnswers();
  }

  @Override
  public void begin(long wallMicros) throws IOException {
    tellAll("begin " + wallMicros);
    awaitAnswers();
  }

  @Override
  public void setPaused(int process, boolean paused) throws IOException {
    for (WorkerProcess worker : workers) {
      if (worker.holds(process)) {
        worker.setPaused(paused);
      }
    }
  }

  @Override
  public Progress sample() throws IOException {
    return progress("sample");
  }

  @Override
  public Progress stop() throws IOException {
    Progress last = progress("stop");
    close();
    return last;
  }

  @Override
  public synchronized Usage usage() throws IOException {
    Map<String, Usage.Part> parts = new TreeMap<>();
    for (Map.Entry<String, NodeMeter> node : nodes.entrySet()) {
      parts.put(node.getKey(), node.getValue().read());
    }
    return new Usage(
        Mark.nowMicros(),
        parts,
        shipper() == null ? Map.of() : Map.of(name, shipperMeter.read(Map.of())));
  }

  /** Ends the current run's processes. The shipper lasts as long as the workspace. */
  @Override
  public void close() {
    workers.forEach(WorkerProcess::kill);
    workers.forEach(worker -> worker.onExit().join());
    allKilled.join();
    workers = List.of();
  }

  private Progress progress(String order) throws IOException {
    tellAll(order);
    List<Progress> parts = new ArrayList<>();
    for (WorkerProcess worker : workers) {
      parts.add(worker.progress());
    }
    return Progress.sum(parts);
  }

  private void tellAll(String order) throws IOException {
    for (WorkerProcess worker : workers) {
      worker.tell(order);
    }
  }

  private void awaitAnswers() throws IOException {
    for (WorkerProcess worker : workers) {
      worker.answer();
    }
  }
}
