package io.cutwatch.checker.index;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A {@link ChangeLog} for each flag that some share follows, and for a keyed flag one for each of a
 * few buckets of keys. Events that change no flag are under {@link FlagNames#NONE}.
 */
public final class ChangeLogs {
  /** A key's bucket is the remainder of its {@link Key#route route}. */
  public static final int BUCKETS = 16;

  private static final int STEPS_PER_REVIEW = 4;

  private final HeapAllowance heap;
  private @Nullable ChangeLog[] logs = {};
  private long steps;

  ChangeLogs(HeapAllowance heap) {
    this.heap = heap;
  }

  /** The reader gets the events that are read from now on. Shards may call this at once. */
  public synchronized ChangeLog.Reader follow(int flag, int bucket) {
    int index = BUCKETS * flag + bucket;
    if (index >= logs.length) {
      logs = Arrays.copyOf(logs, 2 * index + 1);
    }
    ChangeLog log = logs[index];
    if (log == null) {
      log = new ChangeLog(flag, heap.newLease());
      logs[index] = log;
    }
    return log.follow();
  }

  /** A log that nobody follows frees its memory, and is written no more. */
  public synchronized void unfollow(ChangeLog.Reader reader) {
    reader.close();
  }

  void beginStep() {
    if (++steps % STEPS_PER_REVIEW == 0 && heap.isScarce()) {
      Arrays.stream(logs).filter(Objects::nonNull).forEach(ChangeLog::shrink);
    }
  }

  /** Null if nobody follows it. */
  @Nullable ChangeLog of(int flag, int keyRoute) {
    long index = (long) BUCKETS * flag + keyRoute % BUCKETS;
    ChangeLog log = index < logs.length ? logs[(int) index] : null;
    return log != null && log.isFollowed() ? log : null;
  }

  /** Rises whenever events may have been added. */
  public long version() {
    return steps;
  }
}
