package io.cutwatch.wire;

import io.cutwatch.model.BadInputException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.UnknownHostException;
import java.util.Arrays;
import java.util.List;

/**
 * A host and port. Users name a node by the address of its HTTP API; its store listens one port
 * higher, and its ledger two.
 */
public record Address(String host, int port) {
  public static final String LOOPBACK = "127.0.0.1";

  private static final int MAX_PORT = 65_535;
  private static final int MAX_NODE_PORT = MAX_PORT - 2;

  /** Reads a node's {@code HOST:PORT}, with an IPv6 host in brackets. */
  public static Address parse(String text) {
    return parse(text, MAX_NODE_PORT);
  }

  private static Address parse(String text, int maxPort) {
    String problem = "an address is HOST:PORT with a port from 1 to " + maxPort;
    // Containers have names with underscores, which a URI's host may not have.
    String plain = text.replace('_', 'x');
    URI uri;
    try {
      uri = new URI("//" + plain).parseServerAuthority();
    } catch (URISyntaxException e) {
      throw new BadInputException(problem + ", not \"" + text + '"');
    }
    if (uri.getPort() < 1
        || uri.getPort() > maxPort
        || !plain.equals(uri.getHost() + ":" + uri.getPort())) {
      throw new BadInputException(problem + ", not \"" + text + '"');
    }
    return new Address(text.substring(0, uri.getHost().length()), uri.getPort());
  }

  /** Reads a {@link #ledger} address, whose port may be above any node's. */
  public static Address parseLedger(String text) {
    return parse(text, MAX_PORT);
  }

  /** Reads {@code HOST:PORT[,...]}. */
  public static List<Address> parseList(String text) {
    return Arrays.stream(text.split(",", -1)).map(String::strip).map(Address::parse).toList();
  }

  /** Where the store of the node at this address listens. */
  public Address store() {
    return new Address(host, port + 1);
  }

  /** The address of the node whose store listens at this one. */
  public Address nodeOfStore() {
    return new Address(host, port - 1);
  }

  /** Where the ledger of the node at this address listens. */
  public Address ledger() {
    return new Address(host, port + 2);
  }

  public InetSocketAddress resolve() {
    return new InetSocketAddress(host, port);
  }

  public boolean isLoopback() {
    try {
      return InetAddress.getByName(host).isLoopbackAddress();
    } catch (UnknownHostException e) {
      return false;
    }
  }

  @Override
  public String toString() {
    return host + ":" + port;
  }
}
