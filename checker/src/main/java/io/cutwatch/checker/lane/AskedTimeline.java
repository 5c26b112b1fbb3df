package io.cutwatch.checker.lane;

import io.cutwatch.checker.index.Blocks;
import io.cutwatch.checker.index.Outline;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** A timeline in a lane: an {@link Outline} from the history's holders, who have its blocks. */
final class AskedTimeline extends Timeline {
  private static final int RECENT = 4;

  private final Asker asker;
  private final BlockCopies copies;

  /** The time and wall time of the last few events that a cursor passed. WITHIN needs no more. */
  private long[] recent = {};

  private int nextRecent;

  /** Every time that the history refers to up to this length has been told to the lane. */
  long vouchedBytes;

  /** The cursors that are waiting for its events. */
  final List<Subscription> waiting = new ArrayList<>(0);

  /** Waits for any progress, when no cursor does. */
  @Nullable Subscription lookout;

  AskedTimeline(RunIndex run, long history, int number, Asker asker, BlockCopies copies) {
    super(run, history, number);
    this.asker = asker;
    this.copies = copies;
  }

  @Override
  public Blocks blocks() {
    return new AskedBlocks(this, asker, copies, true);
  }

  @Override
  protected AskedBlocks events() {
    return new AskedBlocks(this, asker, copies, false);
  }

  void passed(long time, long wall) {
    recent = recent.length == 0 ? new long[2 * RECENT] : recent;
    recent[nextRecent] = time;
    recent[nextRecent + 1] = wall;
    nextRecent = (nextRecent + 2) % recent.length;
  }

  private long recentWall(long time, LongSupplier otherwise) {
    for (int i = 0; i < recent.length && time > 0; i += 2) {
      if (recent[i] == time) {
        return recent[i + 1];
      }
    }
    return otherwise.getAsLong();
  }

  @Override
  public long wallAt(long time) {
    return recentWall(time, () -> super.wallAt(time));
  }

  @Override
  public long lastAliveBefore(long eventTime) {
    return recentWall(eventTime, () -> super.lastAliveBefore(eventTime));
  }

  /** Only an estimate, since a report of progress is not worth a round trip for each history. */
  @Override
  public long eventsAfter(long time) {
    return time >= known() ? 0 : 1 + (long) ((double) position() * (known() - time) / known());
  }
}
