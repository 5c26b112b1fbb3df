package io.cutwatch.server.raft.admission;

import io.cutwatch.wire.Address;
import io.cutwatch.wire.Credential;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How to start one node's ledger.
 *
 * @param self the node's name, by which others reach it
 * @param listen where the node listens; the ledger takes its {@link Address#ledger}
 * @param directory the ledger's own
 * @param initialise found a new cluster, once all of {@code peers} are up and asked to do the same.
 *     It has no effect if the directory or any of the peers belongs to a cluster already
 * @param peers the founders, this node included; or else any nodes of the cluster
 */
public record RaftLedgerConfig(
    Address self,
    Address listen,
    Path directory,
    boolean initialise,
    List<Address> peers,
    @Nullable Credential credential) {

  /** For a node that listens at the address that is its name. */
  public RaftLedgerConfig(
      Address self,
      Path directory,
      boolean initialise,
      List<Address> peers,
      @Nullable Credential credential) {
    this(self, self, directory, initialise, peers, credential);
  }
}
