package io.cutwatch.checker.match.changes;

import io.cutwatch.checker.base.Base;
import io.cutwatch.checker.index.ChangeCursor;
import io.cutwatch.checker.index.EventRow;
import io.cutwatch.checker.index.Interest;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.elimination.Shard;
import io.cutwatch.checker.match.elimination.Share;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.history.HistoryFormat;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The events of all processes that can change some flags, merged in an {@link EventOrder}. Each
 * process's events come either from the index's logs, by way of the {@link PendingChanges}, or from
 * one of the {@link HistoryScans}.
 */
public final class MergedEvents {
  /** Beyond so many changes for each stride of the run, they wait in their histories. */
  private static final int MAX_PENDING = 8_192;

  private final RunIndex run;
  private final Share share;
  private final EventOrder order;
  private final PendingChanges pending;
  private final HistoryScans scans;
  private final ChangeCursor log;
  private long followedVersion = -1;
  private long readinessVersion = -1;
  private int lastDrawn;

  public MergedEvents(
      Shard shard, List<Interest> interests, Interest splits, Share share, EventOrder order) {
    this.share = share;
    run = shard.run();
    this.order = order;
    pending = new PendingChanges(order, run.forPending().newLease());
    scans = new HistoryScans(shard, interests, share, order);
    log = run.changes().newCursor(shard.wake());
    follow(splits);
    interests.forEach(this::follow);
  }

  private void follow(Interest interest) {
    int flag = interest.flag();
    run.changes().follow(log, interest, share.bucketsOf(flag), share.divides(flag));
  }

  void close() {
    pending.clear();
    log.close();
  }

  /** Notices what has been read since the last call. */
  void poll() {
    // First, since a scan that ends would have the changes that it passed come from the logs too.
    if (!followLogs() && pending.hasEarly()) {
      pending.arrange(new Change[0]);
    }
    if (!order.isHeldSince(readinessVersion)) {
      readinessVersion = run.watermark().version();
      scans.review();
    }
  }

  /** Returns whether the index had read more. Afterwards, all that it has read is queued. */
  private boolean followLogs() {
    if (followedVersion == run.changes().version()) {
      return false;
    }
    boolean missed = followedVersion < 0;
    if (missed) {
      run.all().forEach(process -> scans.expectThrough(process.known()));
    }
    followedVersion = run.changes().version();
    scans.expectThrough(log.latestTime());
    missed |= log.hasMissed();
    share.narrow(log);
    long coming = missed ? 0 : log.unread();
    if (missed
        || (pending.hasEarly() && order.isHeldSince(readinessVersion))
        || pending.size() + coming > (long) MAX_PENDING * run.stride()
        || !pending.reserve(coming, log.textBytes())) {
      scanInstead(missed);
    } else if (coming > 0 || pending.hasEarly()) {
      pending.arrange(readLog((int) coming));
    }
    log.passAll();
    scans.addNewProcesses();
    return true;
  }

  private Change[] readLog(int coming) {
    Change[] added = new Change[coming];
    int count = 0;
    for (log.rewind(); log.next(); ) {
      EventRow event = log.event();
      if (event.type() != HistoryFormat.DAMAGE
          && event.type() != HistoryFormat.RESUME
          && scans.acceptLogged(log.timeline(), event.position())) {
        added[count++] = Change.of(run, log.timeline(), event);
      }
    }
    return count == added.length ? added : Arrays.copyOf(added, count);
  }

  /** Leaves the pending changes, and those in the logs, to scans of their histories. */
  private void scanInstead(boolean missed) {
    Long2LongHashMap firsts = new Long2LongHashMap(Long.MAX_VALUE);
    while (pending.size() > 0) {
      Change change = pending.take();
      firsts.put(change.timeline(), Math.min(firsts.get(change.timeline()), change.position()));
    }
    for (log.rewind(); !missed && log.next(); ) {
      firsts.put(log.timeline(), Math.min(firsts.get(log.timeline()), log.event().position()));
    }
    firsts.forEachLong((timeline, position) -> scans.scanFrom((int) timeline, position));
    if (missed) {
      scans.scanAll();
    }
  }

  boolean hasReady() {
    return pending.hasReady() || scans.hasReady();
  }

  boolean hasEarly() {
    return pending.hasEarly() || scans.hasEarly();
  }

  /** Passes up to so many ready events, and returns those of interest. */
  Change[] draw(int most) {
    if (!scans.hasReady()) {
      Change[] batch = pending.draw(most);
      lastDrawn = batch.length;
      return batch;
    }
    List<Change> batch = new ArrayList<>();
    for (lastDrawn = 0; lastDrawn < most && hasReady(); lastDrawn++) {
      Change change = take();
      if (change != null) {
        batch.add(change);
      }
    }
    return batch.toArray(Change[]::new);
  }

  /** How many events the last {@link #draw} passed. */
  int lastDrawn() {
    return lastDrawn;
  }

  private @Nullable Change take() {
    return pending.hasReady() && (!scans.hasReady() || pending.firstRank() <= scans.firstRank())
        ? pending.take()
        : scans.take();
  }

  /** Every change of the process up to this time has been taken. */
  long through(Timeline process) {
    followLogs();
    Change first = pending.firstOf(process.number());
    return first == null ? scans.through(process) : first.time() - 1;
  }

  /** Whether the merge has given all that it has to give of the base's cut. It reads no history. */
  boolean hasPassed(Base base) {
    return scans.hasPassed(base, followedVersion >= 0)
        && pending.hasPassed(base)
        && (followedVersion < 0 || hasLogPassed(base));
  }

  private boolean hasLogPassed(Base base) {
    boolean passed = !log.hasMissed();
    for (log.rewind(); passed && log.next(); ) {
      passed =
          log.event().position() > base.cutoff(run.numbered(log.timeline()).history()).position();
    }
    return passed;
  }

  boolean isDrained() {
    return !hasReady() && !hasEarly() && followedVersion == run.changes().version();
  }

  long eventsBehind() {
    followLogs();
    return isDrained()
        ? 0
        : scans.processes().stream().mapToLong(each -> each.eventsAfter(through(each))).sum();
  }

  void save(Saver out) {
    followLogs();
    scans.save(out, pending);
  }

  void load(Loader in) {
    scans.load(in);
  }
}
