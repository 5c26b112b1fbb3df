package io.cutwatch.checker.index;

import java.util.Arrays;
import java.util.function.LongConsumer;

/** Of the {@link Heard} words that it is given, keeps the latest of each sender. */
public final class LatestHeard implements LongConsumer {
  private long[] latest = {};
  private int[] senders = {};
  private int size;

  @Override
  public void accept(long heard) {
    int sender = Heard.timeline(heard);
    if (sender >= latest.length) {
      latest = Arrays.copyOf(latest, 2 * sender + 1);
      senders = Arrays.copyOf(senders, latest.length);
    }
    if (Heard.time(heard) > latest[sender]) {
      if (latest[sender] == 0) {
        senders[size++] = sender;
      }
      latest[sender] = Heard.time(heard);
    }
  }

  public int size() {
    return size;
  }

  long earliest() {
    long earliest = Long.MAX_VALUE;
    for (int i = 0; i < size; i++) {
      earliest = Math.min(earliest, latest[senders[i]]);
    }
    return earliest;
  }

  public long remove() {
    int sender = senders[--size];
    long heard = Heard.of(sender, latest[sender]);
    latest[sender] = 0;
    return heard;
  }
}
