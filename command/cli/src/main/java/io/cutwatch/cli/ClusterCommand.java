package io.cutwatch.cli;

import io.cutwatch.api.Debugger;
import io.cutwatch.cli.console.Terminal;
import io.cutwatch.cli.options.ClusterOptions;
import io.cutwatch.launch.ExitStatus;
import io.cutwatch.launch.FreePorts;
import io.cutwatch.launch.LocalCluster;
import io.cutwatch.model.BadInputException;
import io.cutwatch.os.DirectoryLock;
import io.cutwatch.report.Units;
import io.cutwatch.wire.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    description = "Start or stop a cluster on this machine, or take a node out of any cluster.",
    subcommands = {
      ClusterCommand.Up.class,
      ClusterCommand.Down.class,
      ClusterCommand.Leave.class,
      RemoveCommand.class,
      ForceCommand.class
    })
final class ClusterCommand {
  static final class DirectoryOption {
    @Option(
        names = "--dir",
        paramLabel = "DIR",
        description = "Where the cluster keeps its data and logs. Default: ~/.cutwatch/cluster.")
    Path path = ClusterOptions.defaultDirectory();
  }

  @Command(
      name = "up",
      description =
          "Start nodes on loopback, each a process with its own data, and print their addresses."
              + " In a directory that has a cluster, start those of its nodes that are down.",
      footerHeading = "%nExamples:%n",
      footer = {
        "  cutwatch cluster up",
        "  export CUTWATCH_CLUSTER=$(cutwatch cluster up --dir /data/cutwatch)"
      })
  static final class Up implements Callable<Integer> {
    private static final int USUAL_NODES = 3;

    @Option(names = "--nodes", paramLabel = "N", description = "How many. Default: 3.")
    @Nullable Integer nodes;

    @Option(
        names = "--port",
        paramLabel = "PORT",
        description = "The first port; each node takes three. Default: any that are free.")
    @Nullable Integer port;

    @Option(names = "--json", description = "Print each node's address, process id and files.")
    boolean json;

    @Mixin DirectoryOption directory;

    record NodeInfo(String address, long pid, String directory, String log) {}

    @Override
    public Integer call() throws IOException, InterruptedException {
      LocalCluster cluster;
      try (DirectoryLock unused = LocalCluster.lock(directory.path)) {
        Optional<LocalCluster> existing = LocalCluster.find(directory.path);
        cluster = existing.isPresent() ? restart(existing.get()) : found();
      }
      List<NodeInfo> infos = new ArrayList<>();
      for (int node = 0; node < cluster.addresses().size(); node++) {
        String address = cluster.addresses().get(node).toString();
        Path data = cluster.dataDirectory(node);
        if (cluster.hasLeft(node)) {
          Terminal.tell(
              address + " has left the cluster. Delete " + data + " to have it join again");
        } else {
          infos.add(
              new NodeInfo(
                  address, cluster.pid(node), data.toString(), cluster.log(node).toString()));
        }
      }
      if (json) {
        Terminal.printJson(Map.of("cluster", cluster.addressList(), "nodes", infos));
      } else {
        Terminal.printLine(cluster.addressList());
      }
      Terminal.tell("the cluster is up in " + directory.path + "; `cutwatch ship` feeds it");
      return ExitStatus.OK;
    }

    private LocalCluster found() throws IOException, InterruptedException {
      int count = nodes == null ? USUAL_NODES : nodes;
      if (count < 1 || count > LocalCluster.MAX_NODES) {
        throw new BadInputException("--nodes is from 1 to " + LocalCluster.MAX_NODES);
      }
      return LocalCluster.startDetached(
          directory.path, port == null ? FreePorts.forNodes(count) : FreePorts.from(port, count));
    }

    private LocalCluster restart(LocalCluster cluster) throws IOException, InterruptedException {
      List<Address> addresses = cluster.addresses();
      if ((nodes != null && nodes != addresses.size())
          || (port != null && port != addresses.get(0).port())) {
        throw new BadInputException(
            directory.path + " has a cluster of other nodes: " + cluster.addressList());
      }
      for (int node = 0; node < addresses.size(); node++) {
        cluster.startNode(node);
      }
      cluster.awaitReady();
      return cluster;
    }
  }

  @Command(
      name = "down",
      description = "Stop the nodes that `cluster up` started. Their data stays for the next `up`.")
  static final class Down implements Callable<Integer> {
    @Mixin DirectoryOption directory;

    @Override
    public Integer call() throws IOException, InterruptedException {
      try (DirectoryLock unused =
          Files.isDirectory(directory.path) ? LocalCluster.lock(directory.path) : null) {
        Optional<LocalCluster> cluster = LocalCluster.find(directory.path);
        Terminal.tell(
            cluster.isEmpty()
                ? "there is no cluster in " + directory.path
                : "stopped " + Units.count(cluster.get().stop(), "node"));
      }
      return ExitStatus.OK;
    }
  }

  @Command(
      name = "leave",
      description =
          "Take a node out of a cluster, running or not, and wait until its copies and its vote are elsewhere. `node --join` adds one.",
      footerHeading = "%nExample:%n",
      footer = "  cutwatch cluster leave db3:7400 --cluster db1:7400 --credential cluster.p12")
  static final class Leave implements Callable<Integer> {
    @Parameters(paramLabel = "HOST:PORT", description = "The node, as `status` names it.")
    String node;

    @Mixin ClusterOptions cluster;

    @Override
    public Integer call() throws IOException {
      try (Debugger debugger = cluster.connect()) {
        debugger.removeMember(Address.parse(node));
      }
      return ExitStatus.OK;
    }
  }
}
