package io.cutwatch.load.rig;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutwatch.launch.Launcher;
import io.cutwatch.load.tidewater.Mark;
import io.cutwatch.probe.ProbeBuilder;
import io.cutwatch.wire.Address;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** This machine as a host: worker JVMs, a shipper, and meters on whichever nodes are here. */
final class LocalHost implements Host {
  private static final String SPOOL = "spool";
  private static final String WORKER_LOG = "service.log";
  private static final String SHIPPER_LOG = "shipper.log";
  private static final int HEAP_MEBIBYTES_PER_PROCESS = 384;

  /** A shipper that leaves a lasting cluster must retire, or later runs would wait for it. */
  private static final int RETIRE_SECONDS = 15;

  private final Workspace workspace;
  private final String address;
  private final Map<String, NodeMeter> nodes = new TreeMap<>();
  private final ProcessMeter shipperMeter = new ProcessMeter();
  private @Nullable String shipper;
  private List<Process> workers = List.of();
  private CompletableFuture<?> allKilled = CompletableFuture.completedFuture(true);

  /** The service's processes will listen on {@code address}. */
  LocalHost(Workspace workspace, String address) {
    this.workspace = workspace;
    this.address = address;
  }

  void startShipper(ClusterAccess cluster, boolean clusterLasts) throws IOException {
    shipper = "load-" + UUID.randomUUID().toString().substring(0, 8);
    List<String> arguments = new ArrayList<>(List.of("ship", "--host", shipper));
    arguments.addAll(List.of("--spool", workspace.resolve(SPOOL).toString()));
    arguments.addAll(cluster.toArguments());
    ProcessBuilder command =
        Launcher.command(arguments.toArray(String[]::new)).redirectOutput(Redirect.DISCARD);
    shipperMeter.follow(
        workspace.start(command, SHIPPER_LOG, clusterLasts ? RETIRE_SECONDS : 0).toHandle());
  }

  @Override
  public synchronized void measure(List<Address> members) throws IOException {
    for (Address node : members) {
      if (node.isLoopback()
          || NetworkInterface.getByInetAddress(InetAddress.getByName(node.host())) != null) {
        nodes.computeIfAbsent(node.toString(), name -> new NodeMeter(node));
      }
    }
  }

  @Override
  public @Nullable String shipper() throws IOException {
    if (shipper != null && !shipperMeter.following()) {
      throw new IOException("the shipper has stopped: " + workspace.tailOf(SHIPPER_LOG));
    }
    return shipper;
  }

  @Override
  public List<Address> launch(Share share) throws IOException {
    close();
    List<Process> started = new ArrayList<>();
    workers = started;
    ProcessBuilder command = workerCommand(share);
    List<Integer> processes = share.processes();
    for (int from = 0; from < processes.size(); from += share.perJvm()) {
      Process worker = workspace.start(command, WORKER_LOG, 0);
      started.add(worker);
      String own =
          processes.subList(from, Math.min(processes.size(), from + share.perJvm())).stream()
              .map(Object::toString)
              .collect(Collectors.joining(" "));
      tell(worker, "listen " + address + " " + (share.run() != null) + " " + own);
    }
    // The peers of one that dies might wait for it for ever.
    allKilled =
        CompletableFuture.anyOf(
                started.stream().map(Process::onExit).toArray(CompletableFuture<?>[]::new))
            .thenRun(() -> started.forEach(worker -> worker.toHandle().destroyForcibly()));
    List<Address> listening = new ArrayList<>();
    for (String ports : answers()) {
      for (String port : ports.split(" ", -1)) {
        listening.add(new Address(address, Integer.parseInt(port)));
      }
    }
    return listening;
  }

  private ProcessBuilder workerCommand(Share share) {
    int heap = HEAP_MEBIBYTES_PER_PROCESS * Math.min(share.perJvm(), 32);
    ProcessBuilder command = Jvm.worker(heap, share.workload().toArguments());
    Map<String, String> environment = command.environment();
    environment.keySet().removeIf(name -> name.startsWith("CUTWATCH_"));
    if (share.run() != null) {
      environment.put(ProbeBuilder.RUN_VARIABLE, share.run());
      environment.put(ProbeBuilder.SPOOL_VARIABLE, workspace.resolve(SPOOL).toString());
      environment.put(ProbeBuilder.STAMPS_VARIABLE, share.stamps().toString());
    }
    return command;
  }

  @Override
  public void connect(List<Address> everyProcess) throws IOException {
    ask(
        everyProcess.stream()
            .map(process -> process.host() + " " + process.port())
            .collect(Collectors.joining(" ", "connect ", "")));
  }

  @Override
  public void begin(long wallMicros) throws IOException {
    ask("begin " + wallMicros);
  }

  @Override
  public Progress sample() throws IOException {
    return Progress.sum(ask("sample").stream().map(Progress::parse).toList());
  }

  @Override
  public Progress stop() throws IOException {
    Progress last = Progress.sum(ask("stop").stream().map(Progress::parse).toList());
    close();
    return last;
  }

  @Override
  public synchronized Usage usage() throws IOException {
    Map<String, Usage.Part> parts = new TreeMap<>();
    for (Map.Entry<String, NodeMeter> node : nodes.entrySet()) {
      parts.put(node.getKey(), node.getValue().read());
    }
    String name = shipper();
    return new Usage(
        Mark.nowMicros(),
        parts,
        name == null ? Map.of() : Map.of(name, shipperMeter.read(Map.of())));
  }

  /** Ends the current run's processes. The shipper lasts as long as the workspace. */
  @Override
  public void close() {
    workers.forEach(Process::destroyForcibly);
    workers.forEach(worker -> worker.onExit().join());
    allKilled.join();
    workers = List.of();
  }

  private List<String> ask(String order) throws IOException {
    for (Process worker : workers) {
      tell(worker, order);
    }
    return answers();
  }

  private void tell(Process worker, String order) throws IOException {
    try {
      worker.getOutputStream().write((order + "\n").getBytes(UTF_8));
      worker.getOutputStream().flush();
    } catch (IOException e) {
      throw workerDied();
    }
  }

  private List<String> answers() throws IOException {
    List<String> answers = new ArrayList<>();
    for (Process worker : workers) {
      String answer = worker.inputReader(UTF_8).readLine();
      if (answer == null) {
        throw workerDied();
      }
      answers.add(answer);
    }
    return answers;
  }

  private IOException workerDied() throws IOException {
    return new IOException("a process of the service died. " + workspace.tailOf(WORKER_LOG));
  }
}
