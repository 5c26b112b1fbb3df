package io.cutwatch.checker.index;

/**
 * What a process heard, in order: its own time, and the {@link PackedPoint sender with its time}.
 */
public final class ReceiveWindow extends Window {
  static final int WIDTH = 2;

  private long lastTime;

  /** The window is to hold every receive after this time. */
  ReceiveWindow(WindowBudget budget, long afterTime) {
    super(WIDTH, budget);
    words[0] = afterTime;
    lastTime = afterTime;
    end = 1;
  }

  /** Call {@link #reserve} first. */
  void add(long time, long heard) {
    int slot = WIDTH * ((int) end++ & mask);
    lastTime = time;
    words[slot] = time;
    words[slot + 1] = heard;
  }

  @Override
  long highest() {
    return lastTime;
  }

  /** The least own time that has this receive in its past. */
  public long time(long index) {
    return words[WIDTH * ((int) index & mask)];
  }

  public long heard(long index) {
    return words[WIDTH * ((int) index & mask) + 1];
  }

  /** The last receive by this time. At most {@link #first} if the window has none. */
  public long lastBy(long time) {
    return lastAtMost(time);
  }

  /** The same, from an entry that is likely to be it, or from {@link #NO_GUESS}. */
  public long lastBy(long time, long guess) {
    return guess > first() && guess < end ? lastAtMost(0, time, guess) : lastAtMost(time);
  }

  /** The window has every receive after this time, as far as it reaches. */
  public long startTime() {
    return time(first());
  }
}
