package io.cutwatch.node.post;

import java.util.function.Consumer;

/** The way from this node's lanes to one node's indexers. Thread-safe. */
interface Route {
  /** One lane's use of a route. */
  interface Line {
    void send(byte[] letter);

    /** Once this is true, nothing more gets through, and the lane needs a new line. */
    boolean isBroken();

    void close();
  }

  /** {@code replies} is called on any thread, and must not block. */
  Line open(String run, Consumer<byte[]> replies);
}
