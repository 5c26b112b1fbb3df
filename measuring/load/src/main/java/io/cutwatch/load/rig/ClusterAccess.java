package io.cutwatch.load.rig;

import io.cutwatch.api.ClusterClient;
import io.cutwatch.api.Debugger;
import io.cutwatch.wire.Address;
import io.cutwatch.wire.Credential;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** How to reach a cluster. */
public record ClusterAccess(List<Address> addresses, @Nullable Path credentialFile) {
  /** Nodes start and heal slowly on a machine that the load keeps busy. */
  private static final Duration PATIENCE = Duration.ofSeconds(90);

  @Nullable Credential credential() {
    return credentialFile == null ? null : Credential.load(credentialFile);
  }

  Debugger connect() {
    return new ClusterClient(addresses, credential(), PATIENCE);
  }

  /** A client that gets every answer from one node. */
  Debugger connect(Address node) {
    return new ClusterAccess(List.of(node), credentialFile).connect();
  }

  /** All of the nodes, whether or not they are among the addresses. */
  List<Address> members() {
    try (Debugger debugger = connect()) {
      return debugger.status().nodes().stream().map(node -> Address.parse(node.address())).toList();
    }
  }

  List<String> toArguments() {
    List<String> arguments = new ArrayList<>(List.of("--cluster"));
    arguments.add(addresses.stream().map(Address::toString).collect(Collectors.joining(",")));
    if (credentialFile != null) {
      arguments.addAll(List.of("--credential", credentialFile.toString()));
    }
    return arguments;
  }
}
