package io.cutwatch.node.checking;

import io.cutwatch.checker.Checker;
import io.cutwatch.checker.Findings;
import io.cutwatch.checker.PageFile;
import io.cutwatch.node.post.Mailbox;

/** Feeds a lane, which fetches what it needs from the indexers by itself. */
record PostFeed(Mailbox mailbox, Inbox inbox) implements Feed {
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
    inbox.awake();
  }

  @Override
  public void await() throws InterruptedException {
    if (!mailbox.hasLetters()) {
      inbox.await(Worker.IDLE_STEP_MILLIS);
    }
  }

  /** Only a lane that is asking hears that a history has grown. */
  @Override
  public boolean isLongQuiet() {
    return false;
  }

  @Override
  public void close() {
    mailbox.close();
  }
}
