package io.cutwatch.checker;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** How a lane reaches the indexers of its run. For the lane's thread alone. */
public interface Post {
  /** What a node's indexer wrote. */
  @SuppressWarnings("ArrayRecordComponent") // Letters are passed on, never compared.
  record Letter(String node, byte[] bytes) {}

  /** The lane's own node, to which a letter crosses no network. */
  String self();

  /** The cluster's present members. */
  List<String> nodes();

  /** The nodes that hold a history, the most prompt first. Never empty. */
  List<String> holders(long history);

  /** Never blocks. Letters to one node stay in order, but any may be lost. */
  void send(String node, byte[] letter);

  /**
   * The next letter, or null if none comes in time.
   *
   * @throws java.util.concurrent.CancellationException once the lane has been stopped
   */
  @Nullable Letter receive(long waitNanos);

  long nanos();
}
