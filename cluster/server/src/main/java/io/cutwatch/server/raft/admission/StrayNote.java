package io.cutwatch.server.raft.admission;

import io.cutwatch.ledger.Command;
import io.cutwatch.server.raft.log.LogEntry;
import io.cutwatch.server.raft.log.Request;
import io.cutwatch.server.raft.log.Rpc;
import io.cutwatch.wire.Address;
import java.util.UUID;

/**
 * Tells a ledger that it lacks commits of this node. Old disks that have gone on may not have it as
 * a member, so no status would ask it, and it is about to exit.
 */
public record StrayNote(Address self, Rpc rpc) {
  /** Returns whether the note is committed. This node's own replica need not apply it. */
  public boolean leaveWith(Address voter) {
    UUID request = UUID.randomUUID();
    byte[] entry = new LogEntry(request, new Command.NoteStray(self.toString())).encode();
    return rpc.agrees(voter, new Request.Append(request, entry, /* relay= */ true));
  }
}
