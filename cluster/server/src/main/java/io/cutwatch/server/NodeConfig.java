package io.cutwatch.server;

import io.cutwatch.model.BadInputException;
import io.cutwatch.server.http.ViewerAccess;
import io.cutwatch.wire.Address;
import io.cutwatch.wire.Credential;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How to start a node of a cluster.
 *
 * @param self its name, by which others reach it
 * @param listen where it serves HTTP
 * @param peers what {@code start} asks for
 * @param credential needed beyond loopback
 * @param viewers null to serve no viewers
 */
public record NodeConfig(
    Address self,
    Address listen,
    Path directory,
    Start start,
    List<Address> peers,
    @Nullable Credential credential,
    @Nullable ViewerAccess viewers) {

  /** A lost disk must never pass for a first start, so the user says which start this is. */
  public enum Start {
    /** Founds a cluster. The peers are all of its first members, this node included. */
    INITIALISE,
    /** Carries on from the directory. If that has been lost, the peers are needed to rejoin. */
    RESTART,
    /** Becomes a member of the cluster that the peers belong to. */
    JOIN
  }

  public NodeConfig {
    Credential.requireBeyondLoopback(self, credential);
    Credential.requireBeyondLoopback(listen, credential);
    peers = peers.stream().distinct().toList();
    if (start == Start.INITIALISE && !peers.contains(self)) {
      throw new BadInputException("the founders of a cluster must include this node, " + self);
    }
    if (start == Start.JOIN && peers.stream().allMatch(self::equals)) {
      throw new BadInputException("to join a cluster, give the address of one of its nodes");
    }
  }

  /** A node that listens at the address that is its name, and serves no viewers. */
  public NodeConfig(
      Address self,
      Path directory,
      Start start,
      List<Address> peers,
      @Nullable Credential credential) {
    this(self, self, directory, start, peers, credential, null);
  }
}
