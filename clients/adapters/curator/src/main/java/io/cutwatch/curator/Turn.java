package io.cutwatch.curator;

import org.apache.zookeeper.data.Stat;

/**
 * How many contenders have left a recipe's queue, which is the parent of their nodes. If just one
 * has left since a sole holder looked, it was that holder.
 *
 * @param queue the transaction that made the parent, which ZooKeeper may delete when it is empty
 */
record Turn(long queue, int departures) {
  /** The version of a node's children counts each one that was made, and each that was deleted. */
  static Turn of(Stat queue) {
    return new Turn(queue.getCzxid(), (queue.getCversion() - queue.getNumChildren()) / 2);
  }

  Turn next() {
    return new Turn(queue, departures + 1);
  }

  String name() {
    return queue + "." + departures;
  }
}
