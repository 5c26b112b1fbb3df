package io.cutwatch.server.raft.admission;

import io.cutwatch.server.raft.disk.VoterDisk;
import io.cutwatch.server.raft.log.EntryPrint;
import io.cutwatch.server.raft.log.Eras;
import io.cutwatch.server.raft.log.Position;
import io.cutwatch.server.raft.log.Request;
import io.cutwatch.server.raft.log.Rpc;
import io.cutwatch.server.raft.log.Sighting;
import io.cutwatch.server.raft.log.Terms;
import io.cutwatch.wire.Address;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * What a returning disk has, or may have, committed. It gives way only to a leader that has it too.
 *
 * @param known the last of its entries that is known to be committed
 * @param print that entry's, unless it has been purged
 */
record OwnCommits(Position known, @Nullable EntryPrint print, Position last, Terms terms) {
  /** {@code seen} is how far this disk is known to have had commits. */
  static OwnCommits of(VoterDisk.Content content, Sighting seen) {
    // What was seen says nothing of an older copy's last entries, or of those after a restore.
    boolean inLog =
        seen.index() <= content.last().index()
            && Sighting.of(content.log().at(seen.index())).equals(seen);
    Position known = content.log().at(inLog ? seen.index() : -1);
    return new OwnCommits(
        known, content.log().print(known.index()), content.last(), content.log().terms());
  }

  /** Asks a leader that has just committed an entry. Throws if it is silent. */
  boolean areHeldBy(Address leader, Rpc rpc) throws IOException {
    Eras theirs = rpc.await(leader, new Request.ReadEras(), Eras.class, Rpc.QUESTION);
    // A disk hears of a commit late, so its last entries count too, unless Raft has replaced them.
    return (!theirs.lacks(terms, last.index()) || theirs.hasSuccessorOf(last.term()))
        && knownOnesAreHeldBy(leader, rpc);
  }

  /** Throws if the voter is silent. */
  boolean knownOnesAreHeldBy(Address voter, Rpc rpc) throws IOException {
    var question = new Request.MayHold(known, print, terms);
    return known.index() < 0 || rpc.await(voter, question, Boolean.class, Rpc.QUESTION);
  }
}
