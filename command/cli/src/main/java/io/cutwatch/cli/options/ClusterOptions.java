package io.cutwatch.cli.options;

import io.cutwatch.api.ClusterClient;
import io.cutwatch.api.Debugger;
import io.cutwatch.launch.LocalCluster;
import io.cutwatch.model.BadInputException;
import io.cutwatch.model.Projects;
import io.cutwatch.wire.Address;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that say which cluster a command talks to. */
public final class ClusterOptions {
  @Option(
      names = "--cluster",
      paramLabel = "HOST:PORT[,...]",
      defaultValue = "${env:CUTWATCH_CLUSTER}",
      description = "Nodes of the cluster. Default: CUTWATCH_CLUSTER, or those of `cluster up`.")
  @Nullable String nodes;

  @Mixin public CredentialOption credential = new CredentialOption();
  @Mixin ProjectOption project = new ProjectOption();
  @Mixin public PatienceOption patience = new PatienceOption();

  /** Where {@code cluster up} keeps its cluster unless told otherwise. */
  public static Path defaultDirectory() {
    String home = System.getenv("CUTWATCH_HOME");
    String user = System.getenv().getOrDefault("HOME", System.getProperty("user.home"));
    return (home == null ? Path.of(user, ".cutwatch") : Path.of(home)).resolve("cluster");
  }

  public List<Address> addresses() throws IOException {
    if (nodes != null) {
      return Address.parseList(nodes);
    }
    return LocalCluster.find(defaultDirectory())
        .orElseThrow(
            () ->
                new BadInputException(
                    "no cluster: give --cluster HOST:PORT, or start one with `cutwatch cluster up`"))
        .addresses();
  }

  public String project() {
    return project.name(credential.load());
  }

  /** Whether something of this project is the command's own. With no project, others' are not. */
  public boolean owns(@Nullable String other) {
    return project().equals(Projects.noneIfNull(other));
  }

  public Debugger connect() throws IOException {
    return new ClusterClient(addresses(), credential.load(), patience.duration, project());
  }
}
