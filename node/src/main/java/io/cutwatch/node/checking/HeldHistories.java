package io.cutwatch.node.checking;

import io.cutwatch.checker.HistorySource;
import io.cutwatch.model.BadInputException;
import io.cutwatch.wire.Address;

/**
 * The histories that an indexer reads. Its checkpoint also rests on the last bytes of those that
 * have since moved to other nodes, so it fetches these from there, and need not start afresh.
 */
record HeldHistories(String run, HistorySource store, Worker.Cluster cluster)
    implements HistorySource {
  @Override
  public void read(long history, long offset, byte[] into, int length) {
    try {
      store.read(history, offset, into, length);
    } catch (HistoryUnreadable notHere) {
      if (cluster.post().holds(history)) {
        throw notHere;
      }
      var holders = cluster.post().holders(history).stream().map(Address::parse).toList();
      try {
        System.arraycopy(
            cluster.peers().read(holders, run, history, offset, length), 0, into, 0, length);
      } catch (BadInputException nowhere) {
        throw notHere;
      }
    }
  }
}
