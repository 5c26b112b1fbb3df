package io.cutwatch.load;

import io.cutwatch.launch.ExitStatus;
import io.cutwatch.load.rig.Agent;
import io.cutwatch.load.rig.ClusterAccess;
import io.cutwatch.load.rig.Rig;
import io.cutwatch.load.rig.Workspace;
import io.cutwatch.wire.Address;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code cutwatch soak-agent}. */
@Command(
    name = "soak-agent",
    sortOptions = false,
    description = "Lend this machine to soaks: run a share of the standard load, and a shipper.",
    footerHeading = "%nExample:%n",
    footer = "  cutwatch soak-agent --listen app1:7500 --cluster db1:7400 --credential c.p12")
public final class AgentCommand implements Callable<Integer> {
  @Option(
      names = "--listen",
      required = true,
      paramLabel = "HOST:PORT",
      description = "Where to wait for a soak. The other agents must be able to reach this HOST.")
  private String listen = "";

  @Option(
      names = "--cluster",
      required = true,
      paramLabel = "HOST:PORT[,...]",
      description = "The cluster to ship to.")
  private String cluster = "";

  @Option(
      names = "--credential",
      defaultValue = "${env:CUTWATCH_CREDENTIAL}",
      paramLabel = "FILE",
      description = "The cluster's credential. Default: CUTWATCH_CREDENTIAL.")
  private @Nullable Path credential;

  @Option(
      names = "--measure-only",
      description = "Run nothing; only measure the nodes on this machine.")
  private boolean measureOnly;

  @Option(
      names = "--shippers",
      paramLabel = "N",
      description = "Stand for N hosts, each with its own spool and shipper (default: 1).")
  private int shippers = 1;

  @Mixin private ProductOption product = new ProductOption();

  @Mixin private ScratchOption scratch = new ScratchOption();

  @Override
  public Integer call() throws IOException {
    WorkloadOptions.requireWithin("--shippers", shippers, 1, Rig.MAX_SHIPPERS);
    product.apply();
    Address address = Address.parse(listen);
    ClusterAccess access = new ClusterAccess(Address.parseList(cluster), credential);
    try (Workspace workspace = scratch.open();
        Agent agent = new Agent(workspace, address, access, measureOnly ? 0 : shippers)) {
      System.out.println("agent listening on " + address);
      agent.serve();
    }
    return ExitStatus.OK;
  }
}
