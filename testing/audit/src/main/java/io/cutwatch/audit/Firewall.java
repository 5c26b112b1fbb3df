package io.cutwatch.audit;

import java.io.IOException;

/**
 * Drops or diverts a server's packets, in the audit's own network namespace. The recorder's packets
 * always pass, so that it hears whatever a cut-off node has to say.
 */
final class Firewall {
  static final int FIRST_GROUP = 40_000;

  private Firewall() {}

  /** No other server can reach the node's ports, but its own connections work. */
  static void blockCallsTo(Server node) throws IOException, InterruptedException {
    drop(node, "meta skgid >= " + FIRST_GROUP + " tcp dport " + ports(node));
  }

  /** The node can reach nobody, but connections to it work. */
  static void blockCallsFrom(Server node) throws IOException, InterruptedException {
    drop(node, "meta skgid " + node.group() + " tcp sport != " + ports(node));
  }

  /** The server cannot reach this one node. */
  static void blockCalls(Server from, Server to) throws IOException, InterruptedException {
    drop(from, "meta skgid " + from.group() + " tcp dport " + ports(to));
  }

  static void silence(Server server) throws IOException, InterruptedException {
    drop(server, "meta skgid " + server.group());
  }

  /** The server's calls to the node go to the same ports of another loopback address. */
  static void divertCalls(Server from, Server to, String address)
      throws IOException, InterruptedException {
    divert("meta skgid " + from.group(), to, address);
  }

  /** As {@link #divertCalls}, for all servers whose calls are not diverted yet. */
  static void divertOtherCalls(Server to, String address) throws IOException, InterruptedException {
    divert("meta skgid >= " + FIRST_GROUP, to, address);
  }

  static void heal(Server server) throws IOException, InterruptedException {
    Shell.run("nft", "delete table ip " + table(server));
  }

  /** A packet is marked as it leaves and dropped as it arrives, so its sender gets no error. */
  private static void drop(Server server, String match) throws IOException, InterruptedException {
    String rules =
        """
        table ip %s {
          chain leaving { type filter hook output priority 0; %s meta mark set 1; }
          chain arriving { type filter hook input priority 0; meta mark 1 drop; }
        }
        """;
    Shell.run("nft", rules.formatted(table(server), match));
  }

  private static void divert(String callers, Server to, String address)
      throws IOException, InterruptedException {
    String rules =
        """
        table ip %s {
          chain calls { type nat hook output priority 0; %s tcp dport %s dnat to %s; }
        }
        """;
    Shell.run("nft", rules.formatted(table(to), callers, ports(to), address));
  }

  private static String table(Server server) {
    return "audit" + server.group();
  }

  private static String ports(Server node) {
    return node.port() + "-" + (node.port() + 2);
  }
}
