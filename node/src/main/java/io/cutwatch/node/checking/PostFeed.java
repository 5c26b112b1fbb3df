package io.cutwatch.node.checking;

import io.cutwatch.checker.Checker;
import io.cutwatch.checker.Findings;
import io.cutwatch.checker.PageFile;
import io.cutwatch.node.post.Mailbox;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Feeds a lane, which fetches what it needs from the indexers by itself. */
final class PostFeed implements Feed {
  /** News comes from every indexer at every tick, and a step for each letter would not scale. */
  private static final long MIN_ROUND_NANOS = Duration.ofMillis(2).toNanos();

  /** Fewer and fuller letters. A detection may take several rounds, so it is still short. */
  private static final Duration UNDERSTUDY_ROUND = Duration.ofMillis(40);

  private final Mailbox mailbox;
  private final Inbox inbox;
  private final Overreach overreach;
  private @Nullable Checker lane;
  private long roundNanos = System.nanoTime();

  PostFeed(Mailbox mailbox, Inbox inbox, Overreach overreach) {
    this.overreach = overreach;
    this.mailbox = mailbox;
    this.inbox = inbox;
    inbox.ringAlso(mailbox::wake);
  }

  @Override
  public Checker start(PageFile pages, long memoryBytes, Findings findings) {
    return Checker.lane(mailbox, pages, memoryBytes, findings);
  }

  @Override
  public Checker restore(byte[] checkpoint, PageFile pages, long memoryBytes, Findings findings) {
    return Checker.restoreLane(checkpoint, mailbox, pages, memoryBytes, findings);
  }

  @Override
  public void drainInto(Checker checker) {
    lane = checker;
    overreach.lookAfter(checker);
    inbox.awake();
  }

  @Override
  public void await(boolean understudy) throws InterruptedException {
    // One that is behind fetches its backlog as fast as round trips go.
    if (lane != null && lane.isLevel()) {
      if (understudy) {
        inbox.doze(UNDERSTUDY_ROUND);
      }
      LockSupport.parkNanos(roundNanos + MIN_ROUND_NANOS - System.nanoTime());
    }
    mailbox.poll(Worker.IDLE_STEP.toNanos(), inbox::isWoken);
    roundNanos = System.nanoTime();
  }

  /** Only a lane that is asking hears that a history has grown. */
  @Override
  public boolean isLongQuiet() {
    return false;
  }

  @Override
  public void close() {
    inbox.ringAlso(null);
    mailbox.close();
  }
}
