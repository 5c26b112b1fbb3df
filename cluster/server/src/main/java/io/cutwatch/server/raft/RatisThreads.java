package io.cutwatch.server.raft;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The threads of Raft servers. One that dies does not end the node, as any other would: the rest of
 * the node carries on while the {@link Supervisor} replaces a server that has failed.
 */
final class RatisThreads extends ThreadGroup {
  static final ThreadGroup GROUP = new RatisThreads();

  private static final Logger LOG = LoggerFactory.getLogger(RatisThreads.class);

  private RatisThreads() {
    super("ratis");
  }

  @Override
  public void uncaughtException(Thread thread, Throwable failure) {
    // A pool of the node's own lands in this group if a listener is the first to use it.
    if (failure instanceof Error || thread.getName().startsWith("cutwatch-")) {
      super.uncaughtException(thread, failure);
    } else {
      LOG.warn("A thread of the Raft server has died: {}", thread.getName(), failure);
    }
  }
}
