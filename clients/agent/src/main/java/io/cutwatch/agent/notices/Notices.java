package io.cutwatch.agent.notices;

import org.jspecify.annotations.Nullable;

/** The notices that have come for one connection, in their order. Some may be missing. */
interface Notices {
  /** Takes the next, if its first signal is before this position. */
  @Nullable Notice takeBefore(long position);

  /** Once all before it are taken: whether they surely have all that its sender knew there. */
  boolean cover(long position);

  /** Whether the sender has told of its close. */
  boolean haveClose();
}
