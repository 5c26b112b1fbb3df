package io.cutwatch.checker.index;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Hands each new page's {@link ChangeList} to those who follow its flags, so that a share never
 * visits a history, or a page, for the sake of others.
 */
public final class ChangeLogs {
  /** A key's bucket is the remainder of its {@link Key#route route}. */
  public static final int BUCKETS = 16;

  private static final int ALL_BUCKETS = -1;

  private final RunIndex run;
  private final PageRing ring;
  private final HeapAllowance heap;
  private long steps;

  /** By flag. */
  private @Nullable Listeners[] listeners = {};

  ChangeLogs(RunIndex run, PageRing ring, HeapAllowance heap) {
    this.ring = ring;
    this.run = run;
    this.heap = heap;
  }

  /** For the pages of another ring, within the same allowance. */
  ChangeLogs forPagesOf(PageRing other) {
    return new ChangeLogs(run, other, heap);
  }

  /** {@code wake} runs in each step that gives the cursor anything. */
  public ChangeCursor newCursor(Runnable wake) {
    return new ChangeCursor(ring, heap.newLease(), wake);
  }

  /**
   * The cursor gets the events that are read from now on. Shards may call this at once.
   *
   * @param buckets a bit for each that is wanted
   * @param isDivided whether the flag's keys are {@link ChangeCursor#keepTo divided among shares}
   */
  public void follow(ChangeCursor cursor, Interest interest, int buckets, boolean isDivided) {
    Listeners.Sink sink =
        (changes, from, count) -> {
          int textWords = changes.textWords();
          textWords = count == 1 && textWords > 0 ? changes.event(from).textWords() : textWords;
          cursor.add(steps, changes.place(from, count), isDivided, changes.latestTime(), textWords);
        };
    cursor.unfollowers.add(listen(new Listeners.Listener(interest, buckets, sink, false)));
  }

  /** For a share that reads the histories itself. Returns what ends the waking. */
  public Runnable wakeAt(Interest interest, Runnable wake) {
    return listen(
        new Listeners.Listener(interest, ALL_BUCKETS, (changes, from, count) -> wake.run(), true));
  }

  /** Takes a change of a keyed flag, while no shard runs. */
  public interface KeyListener {
    void changed(int timeline, Key key, boolean raises);
  }

  /** Returns what ends the telling. */
  public Runnable tell(Interest interest, boolean ofValuesToo, KeyListener listener) {
    Listeners.Sink sink =
        (changes, from, count) -> {
          for (int i = from; i < from + count; i++) {
            EventRow event = changes.event(i);
            if (ofValuesToo || !event.hasValue()) {
              listener.changed(changes.timeline(i), event.key(), event.raises());
            }
          }
        };
    return listen(new Listeners.Listener(interest, ALL_BUCKETS, sink, false));
  }

  private synchronized Runnable listen(Listeners.Listener added) {
    int flag = added.interest.flag();
    listeners = flag < listeners.length ? listeners : Arrays.copyOf(listeners, 2 * flag + 1);
    Listeners all =
        Objects.requireNonNullElseGet(listeners[flag], () -> new Listeners(run::numbered));
    listeners[flag] = all;
    all.add(added);
    return () -> dismiss(all, added);
  }

  private synchronized void dismiss(Listeners all, Listeners.Listener one) {
    all.remove(one);
    if (all.isEmpty()) {
      listeners[one.interest.flag()] = null;
    }
  }

  /** Takes one step's lists, while no shard runs. */
  void add(List<ChangeList> lists) {
    steps++;
    for (ChangeList changes : lists) {
      for (; changes.hasRun(); changes.nextRun()) {
        Listeners some = changes.flag() < listeners.length ? listeners[changes.flag()] : null;
        if (some != null) {
          some.tell(steps, changes);
        }
      }
    }
  }

  /** Rises whenever events may have been added. */
  public long version() {
    return steps;
  }
}
