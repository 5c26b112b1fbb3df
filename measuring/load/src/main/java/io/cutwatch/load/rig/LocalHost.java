package io.cutwatch.load.rig;

import io.cutwatch.load.profile.MachineProfile;
import io.cutwatch.load.profile.Profiler;
import io.cutwatch.load.tidewater.Mark;
import io.cutwatch.load.tidewater.Transport;
import io.cutwatch.probe.ProbeBuilder;
import io.cutwatch.wire.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** This machine as a host: worker JVMs, shippers, and meters on whichever nodes are here. */
final class LocalHost implements Host {
  private static final int HEAP_MEBIBYTES_PER_PROCESS = 384;

  private final Workspace workspace;
  private final String address;
  private final LocalShippers shippers;
  private final Map<String, NodeMeter> nodes = new TreeMap<>();
  private volatile @Nullable Profiler profiler;
  private List<WorkerProcess> workers = List.of();
  private CompletableFuture<?> allKilled = CompletableFuture.completedFuture(true);

  /** The service's processes will listen on {@code address}. */
  LocalHost(Workspace workspace, String address) {
    this(workspace, address, new LocalShippers(workspace));
  }

  private LocalHost(Workspace workspace, String address, LocalShippers shippers) {
    this.workspace = workspace;
    this.address = address;
    this.shippers = shippers;
  }

  void startShippers(int count, ClusterAccess cluster, boolean clusterLasts) throws IOException {
    shippers.start(count, cluster, clusterLasts);
  }

  /** The same shippers, for the processes of another run at the same time. */
  LocalHost forAnotherRun() {
    return new LocalHost(workspace, address, shippers);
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
  public List<String> shippers() throws IOException {
    return shippers.names();
  }

  @Override
  public Launched launch(Share share) throws IOException {
    close();
    List<WorkerProcess> started = new ArrayList<>();
    workers = started;
    ProcessBuilder command = workerCommand(share);
    List<Integer> processes = share.processes();
    Map<Integer, Integer> shipperByProcess = new HashMap<>();
    for (int shipper = 0; shipper < share.byShipper().size(); shipper++) {
      for (int process : share.byShipper().get(shipper)) {
        shipperByProcess.put(process, shipper);
      }
    }
    for (int from = 0; from < processes.size(); from += share.perJvm()) {
      List<Integer> own =
          processes.subList(from, Math.min(processes.size(), from + share.perJvm()));
      WorkerProcess worker = new WorkerProcess(workspace, command, share.workload(), own);
      started.add(worker);
      worker.listen(address, share.run() != null, shipperByProcess);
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
      environment.put(ProbeBuilder.SPOOL_VARIABLE, shippers.firstSpool().toString());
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
    return new Usage(Mark.nowMicros(), parts, shippers.usage());
  }

  @Override
  public synchronized void startProfile(List<String> profiled) throws IOException {
    Map<String, Long> pidByNode = new TreeMap<>();
    for (String node : profiled) {
      pidByNode.put(node, Objects.requireNonNull(nodes.get(node)).pid());
    }
    profiler = new Profiler(address, pidByNode, shippers.pids(), workspace.resolve("."));
  }

  @Override
  public void markProfile() throws IOException {
    Objects.requireNonNull(profiler).mark();
  }

  @Override
  public MachineProfile finishProfile() throws IOException {
    return Objects.requireNonNull(profiler).finish();
  }

  /** Ends the current run's processes. The shippers last as long as the workspace. */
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
