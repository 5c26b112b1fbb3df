package io.cutwatch.cli;

import io.cutwatch.cli.console.Terminal;
import io.cutwatch.cli.options.CredentialOption;
import io.cutwatch.cli.options.PortConverter;
import io.cutwatch.launch.ExitStatus;
import io.cutwatch.model.BadInputException;
import io.cutwatch.server.Node;
import io.cutwatch.server.NodeConfig;
import io.cutwatch.server.ViewerFiles;
import io.cutwatch.server.http.HttpServer;
import io.cutwatch.server.http.ViewerAccess;
import io.cutwatch.wire.Address;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    description = "Run one node of a cluster, until it is stopped.",
    footerHeading = "%nExamples:%n",
    footer = {
      "  cutwatch node --init --dir data",
      "  cutwatch node --init --dir /data/cutwatch --listen db1:7400 \\",
      "      --peers db1:7400,db2:7400,db3:7400 --credential cluster.p12",
      "  cutwatch node --join --dir /data/cutwatch --listen db4:7400 \\",
      "      --peers db1:7400 --credential cluster.p12"
    })
final class NodeCommand implements Callable<Integer> {

  @Option(names = "--dir", required = true, paramLabel = "DIR", description = "Its data.")
  Path directory;

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      description =
          "Where it listens. It also takes the next two ports. Default: ${DEFAULT-VALUE}.")
  String listen = Address.LOOPBACK + ":7400";

  @Option(
      names = "--advertise",
      paramLabel = "HOST:PORT",
      description = "Its name, by which others reach it. Default: that of --listen.")
  @Nullable String advertise;

  @Option(
      names = "--peers",
      paramLabel = "HOST:PORT[,...]",
      description = "With --init, all founding nodes, itself included. Otherwise any of the nodes.")
  @Nullable String peers;

  @Option(
      names = "--zone",
      paramLabel = "NAME",
      description =
          "The same for all nodes that may fail together. Default: the zone that it had, or none.")
  @Nullable String zone;

  @Option(
      names = "--viewers",
      paramLabel = "DIR",
      description = "Also serve the page read-only, with the files of `cutwatch viewers`.")
  @Nullable Path viewers;

  @Option(
      names = "--viewers-port",
      paramLabel = "PORT",
      converter = PortConverter.class,
      description = "The port for viewers. Default: that of --listen, plus 3.")
  @Nullable Integer viewersPort;

  @Option(
      names = "--health-port",
      paramLabel = "PORT",
      converter = PortConverter.class,
      description = "Also answer /health and /ready here, in plain HTTP and with no credential.")
  @Nullable Integer healthPort;

  @ArgGroup Mode mode = new Mode();
  @Mixin CredentialOption credential;

  static final class Mode {
    @Option(names = "--init", description = "Found a cluster. Only for its very first start.")
    boolean init;

    @Option(names = "--join", description = "Join a running cluster, as a new or a wiped node.")
    boolean join;

    @Option(names = "--restart", description = "Carry on with the data in DIR. The default.")
    boolean restart;
  }

  @Override
  public Integer call() throws InterruptedException {
    if (mode.join && peers == null) {
      throw new BadInputException("--join needs --peers");
    }
    Address address = Address.parse(listen);
    Address self = advertise == null ? address : Address.parse(advertise);
    NodeConfig.Start start =
        mode.init
            ? NodeConfig.Start.INITIALISE
            : mode.join ? NodeConfig.Start.JOIN : NodeConfig.Start.RESTART;
    List<Address> others = peers == null ? List.of(self) : Address.parseList(peers);
    Lifetime.endIfTheHeapRunsOut();
    var config =
        new NodeConfig(
            self,
            address,
            directory,
            start,
            others,
            credential.load(),
            viewerAccess(address),
            zone);
    HostNames.requireOfThisMachine(address);
    if (advertise == null) {
      HostNames.requireReachableFrom(others, address);
    }
    Address health = healthPort == null ? null : new Address(address.host(), healthPort);
    try (Node node = Node.start(config);
        HttpServer unused = health == null ? null : HttpServer.forHealth(health, node::isInTouch)) {
      Lifetime.onSignal(
          () -> {
            Lifetime.sayWhyItStops("a signal asked for it");
            node.close();
          });
      Terminal.printLine("listening on " + address);
      node.awaitTermination();
    }
    return ExitStatus.OK;
  }

  private @Nullable ViewerAccess viewerAccess(Address address) {
    if (viewers == null) {
      if (viewersPort != null) {
        throw new BadInputException("--viewers-port needs --viewers");
      }
      return null;
    }
    int port = viewersPort == null ? address.ledger().port() + 1 : viewersPort;
    return ViewerFiles.load(viewers, port);
  }
}
