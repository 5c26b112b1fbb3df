package io.cutwatch.server.raft.log;

import io.cutwatch.wire.Address;
import java.util.UUID;
import org.apache.ratis.protocol.RaftPeer;

/**
 * A voter. The id is random and belongs to one disk: it is never given to another.
 *
 * @param address the node's, not its ledger's
 */
public record Seat(String id, Address address) {
  public static Seat fresh(Address address) {
    return new Seat(UUID.randomUUID().toString(), address);
  }

  public static Seat of(RaftPeer peer) {
    return new Seat(peer.getId().toString(), Address.parse(peer.getAdminAddress()));
  }

  /** Ratis's own administration is not used, so that field is free to carry the node's address. */
  public RaftPeer toPeer() {
    return RaftPeer.newBuilder()
        .setId(id)
        .setAddress(address.ledger().toString())
        .setAdminAddress(address.toString())
        .build();
  }
}
