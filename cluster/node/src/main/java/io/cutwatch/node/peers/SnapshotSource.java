package io.cutwatch.node.peers;

import io.cutwatch.node.snapshots.Offer;

/** What a node gives of the snapshots that it has stored. {@code Lender} describes each call. */
public interface SnapshotSource {
  Offer offerAfter(Job job, long kept);

  byte[] chunk(Job job, long lease, long offset);

  void endLease(Job job, long lease);
}
