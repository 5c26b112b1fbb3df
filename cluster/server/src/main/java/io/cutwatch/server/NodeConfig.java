package io.cutwatch.server;

import io.cutwatch.model.BadInputException;
import io.cutwatch.server.http.ViewerAccess;
import io.cutwatch.wire.Address;
import io.cutwatch.wire.Credential;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * How to start a node of a cluster.
 *
 * @param self its name, by which others reach it
 * @param listen where it serves HTTP
 * @param peers what {@code start} asks for
 * @param credential needed beyond loopback
 * @param viewers null to serve no viewers
 * @param zone shared by the nodes that may fail together; empty for none, null to keep what it has
 */
public record NodeConfig(
    Address self,
    Address listen,
    Path directory,
    Start start,
    List<Address> peers,
    @Nullable Credential credential,
    @Nullable ViewerAccess viewers,
    @Nullable String zone) {
  private static final Pattern ZONE = Pattern.compile("[A-Za-z0-9._-]{0,63}");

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
    if (credential != null) {
      credential.requireClustersOwn("a node");
    }
    if (zone != null && !ZONE.matcher(zone).matches()) {
      throw new BadInputException(
          "a zone's name has up to 63 letters, digits, dots, hyphens and underscores");
    }
    peers = peers.stream().distinct().toList();
    if (start == Start.INITIALISE && !peers.contains(self)) {
      throw new BadInputException("the founders of a cluster must include this node, " + self);
    }
    if (start == Start.JOIN && peers.stream().allMatch(self::equals)) {
      throw new BadInputException("to join a cluster, give the address of one of its nodes");
    }
  }

  /** A node that names no zone. */
  public NodeConfig(
      Address self,
      Address listen,
      Path directory,
      Start start,
      List<Address> peers,
      @Nullable Credential credential,
      @Nullable ViewerAccess viewers) {
    this(self, listen, directory, start, peers, credential, viewers, null);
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

  public NodeConfig inZone(@Nullable String name) {
    return new NodeConfig(self, listen, directory, start, peers, credential, viewers, name);
  }
}
