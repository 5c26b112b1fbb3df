package io.cutwatch.checker.index;

/**
 * Says which events are ripe: those whose causes have been read. Taking only ripe events, in
 * Lamport order, lets a key's holders arrive one after the other with nothing unknown, which is the
 * cheap case. No answer depends on it.
 */
public interface Ripeness {
  boolean isRipe(Timeline timeline, long time);

  boolean isAllRipe();

  /** Whether unripe events have waited for longer than history usually takes. */
  boolean isOverdue();
}
