package io.cutwatch.checker.index;

import java.util.Arrays;

/** Of the {@link Heard} words that it is given, keeps the latest of each sender. */
final class LatestHeard {
  private long[] latest = {};
  private int[] senders = {};
  private int size;

  void add(long heard) {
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

  int size() {
    return size;
  }

  long earliest() {
    long earliest = Long.MAX_VALUE;
    for (int i = 0; i < size; i++) {
      earliest = Math.min(earliest, latest[senders[i]]);
    }
    return earliest;
  }

  long remove() {
    int sender = senders[--size];
    long heard = Heard.of(sender, latest[sender]);
    latest[sender] = 0;
    return heard;
  }
}
