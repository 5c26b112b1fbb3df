package io.cutwatch.checker.index;

import io.cutwatch.history.HistoryDecoder;
import io.cutwatch.history.HistoryFormat;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A {@link ChangeLog} for each flag that some share follows, and for a keyed flag one for each of a
 * few buckets of keys. Events that change no flag are under {@link FlagNames#NONE}. A share that
 * wants only some processes or keys has a log of its own.
 */
public final class ChangeLogs {
  /** A key's bucket is the remainder of its {@link Key#route route}. */
  public static final int BUCKETS = 16;

  private static final int STEPS_PER_REVIEW = 4;

  private final HeapAllowance heap;
  private @Nullable ChangeLog[] logs = {};
  private long steps;

  /** By flag. */
  private @Nullable Listeners[] listeners = {};

  private final IntFunction<Timeline> timelines;

  ChangeLogs(HeapAllowance heap, IntFunction<Timeline> timelines) {
    this.timelines = timelines;
    this.heap = heap;
  }

  /**
   * The readers get the events that are read from now on. Shards may call this at once.
   *
   * @param buckets a bit for each that is wanted
   * @param wake runs in each step that adds any
   */
  public synchronized List<ChangeLog.Reader> follow(Interest interest, int buckets, Runnable wake) {
    if (interest.isInEveryChange()) {
      return BitSet.valueOf(new long[] {buckets}).stream()
          .mapToObj(bucket -> sharedLog(interest.flag(), bucket).follow(wake, () -> {}))
          .toList();
    }
    var own = new ChangeLog(interest.flag(), heap.newLease());
    Listeners.Sink sink =
        (route, entry, at, length) -> {
          if ((buckets >> (route % BUCKETS) & 1) != 0) {
            own.add(steps, entry, at, length);
          }
        };
    return List.of(own.follow(wake, listen(interest, false, sink)));
  }

  /** For a share that reads the histories itself. Returns what ends the waking. */
  public Runnable wakeAt(Interest interest, Runnable wake) {
    return listen(interest, true, (route, entry, at, length) -> wake.run());
  }

  /** Takes a change of a keyed flag, while no shard runs. */
  public interface KeyListener {
    void changed(int timeline, Key key, boolean raises);
  }

  /** Returns what ends the telling. */
  public Runnable tell(Interest interest, boolean ofValuesToo, KeyListener listener) {
    return listen(
        interest,
        false,
        (route, entry, at, length) -> {
          long number = entry[at + ChangeLog.KEY_NUMBER];
          int keyEnd = at + length - ChangeLog.valueWords(entry[at + ChangeLog.TYPE_AND_TIME]);
          if (!ofValuesToo && keyEnd < at + length) {
            return;
          }
          listener.changed(
              PackedPoint.timeline(entry[at + ChangeLog.PLACE]),
              number == HistoryDecoder.TEXT_KEY
                  ? Key.ofWords(Arrays.copyOfRange(entry, at + ChangeLog.KEY_TEXT, keyEnd))
                  : Key.of(number),
              PackedPoint.timeline(entry[at + ChangeLog.TYPE_AND_TIME]) != HistoryFormat.LOWER);
        });
  }

  private synchronized Runnable listen(Interest interest, boolean wakes, Listeners.Sink sink) {
    int flag = interest.flag();
    listeners = flag < listeners.length ? listeners : Arrays.copyOf(listeners, 2 * flag + 1);
    Listeners all = Objects.requireNonNullElseGet(listeners[flag], () -> new Listeners(timelines));
    listeners[flag] = all;
    var added = new Listeners.Listener(interest, sink, wakes);
    all.add(added);
    return () -> dismiss(all, added);
  }

  private synchronized void dismiss(Listeners all, Listeners.Listener one) {
    all.remove(one);
    if (all.isEmpty()) {
      listeners[one.interest.flag()] = null;
    }
  }

  private ChangeLog sharedLog(int flag, int bucket) {
    int index = BUCKETS * flag + bucket;
    if (index >= logs.length) {
      logs = Arrays.copyOf(logs, 2 * index + 1);
    }
    ChangeLog log = logs[index];
    if (log == null) {
      log = new ChangeLog(flag, heap.newLease());
      logs[index] = log;
    }
    return log;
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

  boolean mayWant(int flag, int keyRoute) {
    Listeners some = listenersOf(flag);
    return of(flag, keyRoute) != null || (some != null && some.mayWant(keyRoute));
  }

  /** For one thread at a time, while no shard runs. */
  void add(int flag, int keyRoute, long[] entry, int at, int length) {
    ChangeLog shared = of(flag, keyRoute);
    if (shared != null) {
      shared.add(steps, entry, at, length);
    }
    Listeners some = listenersOf(flag);
    if (some != null) {
      some.tell(steps, keyRoute, entry, at, length);
    }
  }

  private @Nullable Listeners listenersOf(int flag) {
    return flag < listeners.length ? listeners[flag] : null;
  }

  /** Null if nobody follows it. */
  private @Nullable ChangeLog of(int flag, int keyRoute) {
    long index = (long) BUCKETS * flag + keyRoute % BUCKETS;
    ChangeLog log = index < logs.length ? logs[(int) index] : null;
    return log != null && log.isFollowed() ? log : null;
  }

  /** Rises whenever events may have been added. */
  public long version() {
    return steps;
  }
}
