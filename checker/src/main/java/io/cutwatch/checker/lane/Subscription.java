package io.cutwatch.checker.lane;

import io.cutwatch.checker.index.Block;
import io.cutwatch.checker.index.BlockCodec;
import io.cutwatch.checker.index.EventCursor;
import io.cutwatch.checker.index.FlagNames;
import io.cutwatch.checker.index.Interest;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import org.jspecify.annotations.Nullable;

/**
 * A cursor in a lane. It holds an extract or two of its history's events, and asks for the next as
 * it needs them, so the history is still the queue.
 */
final class Subscription extends EventCursor {
  /** Events that a host has yet to ship hold up the others for this long. */
  private static final long LATE_NANOS = 300_000_000;

  /** Those that an indexer has are only slow to come, and passing them would slow it more. */
  private static final long UNSERVED_NANOS = 5_000_000_000L;

  static final int LEAST_EXTRACT = 16;

  final AskedTimeline timeline;
  final Interest interest;
  private final Subscriptions subscriptions;
  private @Nullable Block nextExtract;

  /** The extracts cover the history up to this time. */
  long fetchedThrough;

  /** Whether there may be more than has been fetched, without waiting for the process. */
  boolean behind = true;

  /** How many events its next extract may have. */
  int most = LEAST_EXTRACT;

  /** Of the request that is on its way, if there is one. */
  @Nullable Line line;

  boolean asking;
  boolean eager;
  long ticket;
  int lapses;
  int attempt;
  long askedNanos;

  Subscription(Subscriptions subscriptions, AskedTimeline timeline, long after, Interest interest) {
    super(BlockCodec.EMPTY);
    this.subscriptions = subscriptions;
    this.timeline = timeline;
    this.interest = interest;
    fetchedThrough = after;
  }

  @Override
  public boolean hasNext() {
    if (nextExtract != null && event == block.eventCount()) {
      block = nextExtract;
      nextExtract = null;
      event = 0;
    }
    if (!asking && nextExtract == null) {
      subscriptions.ask(this);
    }
    return event < block.eventCount();
  }

  void add(Block extract) {
    nextExtract = extract.eventCount() > 0 ? extract : null;
  }

  @Override
  public void skip() {
    if (flag() != FlagNames.NONE) {
      timeline.passed(time(), wall());
    }
    super.skip();
  }

  @Override
  public long through() {
    return hasNext() ? time() - 1 : fetchedThrough;
  }

  @Override
  public long lackingAfter() {
    long patience = fetchedThrough < timeline.known() ? UNSERVED_NANOS : LATE_NANOS;
    boolean stalled = behind && asking && subscriptions.nowNanos() - askedNanos >= patience;
    return (behind && !stalled) || (nextExtract != null && !asking)
        ? fetchedThrough
        : Long.MAX_VALUE;
  }

  @Override
  public void save(Saver out) {
    out.put(through());
  }

  @Override
  public void load(Loader in) {
    fetchedThrough = in.nextLong();
  }
}
