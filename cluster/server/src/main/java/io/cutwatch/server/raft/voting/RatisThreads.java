package io.cutwatch.server.raft.voting;

import io.cutwatch.os.Daemons;
import java.util.Arrays;
import org.apache.ratis.server.RaftServer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The threads of Raft servers. One that dies does not end the node, as any other would: the rest of
 * the node carries on while the {@code Supervisor} replaces a server that has failed.
 */
final class RatisThreads extends ThreadGroup {
  static final ThreadGroup GROUP = new RatisThreads();

  private static final Logger LOG = LoggerFactory.getLogger(RatisThreads.class);
  private static final long CLOSING_MILLIS = 10_000;

  private RatisThreads() {
    super("ratis");
  }

  /**
   * Closes a server, and interrupts each of its waits that lasts. Ratis waits for its cache's
   * thread while it holds the lock that this one may need, and for a state machine that has given
   * up.
   */
  static void close(RaftServer.Division division) {
    Thread closing = Daemons.start("ledger-close", division::close);
    try {
      for (closing.join(CLOSING_MILLIS); closing.isAlive(); closing.join(CLOSING_MILLIS)) {
        LOG.warn("The Raft server does not stop, at {}", Arrays.toString(closing.getStackTrace()));
        closing.interrupt();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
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
