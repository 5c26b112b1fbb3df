package io.cutwatch.checker.index;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A {@link ChangeLog} for each flag that some share follows, and for a keyed flag one for each of a
 * few buckets of keys. Events that change no flag are under {@link FlagNames#NONE}.
 */
public final class ChangeLogs {
  /** A key's bucket is the remainder of its {@link Key#route route}. */
  public static final int BUCKETS = 8;

  private @Nullable ChangeLog[] logs = {};
  private long steps;

  /** It has the events that are read from now on. Shards may call this at once. */
  public synchronized ChangeLog follow(int flag, int bucket) {
    int index = BUCKETS * flag + bucket;
    if (index >= logs.length) {
      logs = Arrays.copyOf(logs, 2 * index + 1);
    }
    ChangeLog log = logs[index];
    if (log == null) {
      log = new ChangeLog();
      logs[index] = log;
    }
    return log;
  }

  void beginStep() {
    steps++;
  }

  /** Adds events, each as its key's route and its flag in one word, then a log's entry. */
  void add(long[] events, int words) {
    for (int i = 0; i < words; i += 1 + ChangeLog.WIDTH) {
      int route = (int) (events[i] >>> Integer.SIZE);
      long index = (long) BUCKETS * (int) events[i] + route % BUCKETS;
      ChangeLog log = index < logs.length ? logs[(int) index] : null;
      if (log != null) {
        log.add(steps, events, i + 1);
      }
    }
  }

  /** Rises whenever events may have been added. */
  public long version() {
    return steps;
  }
}
