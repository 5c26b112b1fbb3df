package io.cutwatch.node.checking;

import io.cutwatch.checker.Checker;
import io.cutwatch.checker.Findings;
import io.cutwatch.checker.PageFile;

/** Where a checker learns of histories: from the store, or by post. For its thread alone. */
interface Feed extends AutoCloseable {
  Checker start(PageFile pages, long memoryBytes, Findings findings);

  Checker restore(byte[] checkpoint, PageFile pages, long memoryBytes, Findings findings);

  /** Tells the checker what has come since the last call. */
  void drainInto(Checker checker);

  /** Waits until the next step is due, which for an understudy is less soon. */
  void await(boolean understudy) throws InterruptedException;

  /** Nothing has come for long, and the checker would be woken if something did. */
  boolean isLongQuiet();

  @Override
  void close();
}
