package io.cutwatch.api;

import io.cutwatch.wire.Address;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Stream;

/** The nodes that a client was given, and the members that it has heard of. Thread-safe. */
final class KnownNodes {
  private static final Duration SILENCE = Duration.ofSeconds(3);

  private final List<Address> given;
  private final Function<Address, HttpNode> connector;
  private final Map<Address, HttpNode> byAddress = new ConcurrentHashMap<>();
  private volatile List<Address> members = List.of();

  KnownNodes(List<Address> given, Function<Address, HttpNode> connector) {
    this.given = List.copyOf(given);
    this.connector = connector;
    given.forEach(address -> byAddress.computeIfAbsent(address, connector));
  }

  /** Those that were given come first. A node is always the same object. */
  List<HttpNode> list() {
    return Stream.concat(given.stream(), members.stream())
        .distinct()
        .map(address -> byAddress.computeIfAbsent(address, connector))
        .toList();
  }

  /** It throws unless the node is in touch with a majority. */
  void learnFrom(HttpNode node) throws IOException {
    List<String> named = node.get(Ready.class, "/api/ready", SILENCE).members();
    // Through a tunnel or a proxy, the members' names may mean other servers here.
    if (named.contains(node.toString())) {
      members = named.stream().map(Address::parse).toList();
    }
  }
}
