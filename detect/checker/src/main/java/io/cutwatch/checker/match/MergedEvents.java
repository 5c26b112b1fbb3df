package io.cutwatch.checker.match;

import io.cutwatch.checker.index.ChangeLog;
import io.cutwatch.checker.index.ChangeLogs;
import io.cutwatch.checker.index.Effort;
import io.cutwatch.checker.index.EventCursor;
import io.cutwatch.checker.index.FlagNames;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.RunIndex.FirstRaise;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.index.Watermark;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.probe.internal.HistoryFormat;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The events of all processes that can change some flags, merged in Lamport order or by the wall
 * clock. The order matters only for speed: it should be the one in which holders take turns.
 */
final class MergedEvents {
  /** A feed rests on an event of no interest after skipping this many, to let others work. */
  private static final int MAX_SKIPS = 1024;

  /** Beyond so many changes for each stride of the run, they wait in their histories. */
  private static final int MAX_HELD = 8_192;

  private static final class Subscription {
    final int flag;
    final ChangeLog log;
    long next;

    Subscription(int flag, ChangeLog log) {
      this.flag = flag;
      this.log = log;
      next = log.end();
    }
  }

  private final RunIndex run;
  private final Effort effort;
  private final BitSet flags;
  private final Share share;
  private final boolean byWall;
  private final List<Feed> feeds = new ArrayList<>();
  private @Nullable Feed[] byTimeline = {};
  private final RankHeap ready = new RankHeap();
  private final RankHeap early = new RankHeap();

  private final List<Subscription> subscriptions = new ArrayList<>();
  private final List<Feed> logged = new ArrayList<>();
  private long followedVersion = -1;
  private final HeldChanges held = new HeldChanges();
  private int firstRaisesSeen;

  // Written so that the compiler keeps the loads, which overlap.
  @SuppressWarnings("UnusedVariable")
  private long touched;

  MergedEvents(Shard shard, BitSet flags, Share share, boolean byWall) {
    this.share = share;
    this.byWall = byWall;
    run = shard.run();
    effort = shard.effort();
    this.flags = flags;
    subscribe(FlagNames.NONE);
    flags.stream().forEach(this::subscribe);
  }

  private void subscribe(int flag) {
    for (int bucket = 0; bucket < ChangeLogs.BUCKETS; bucket++) {
      if (share.needsBucket(flag, bucket)) {
        subscriptions.add(new Subscription(flag, run.changes().follow(flag, bucket)));
      }
    }
  }

  /** Notices what has been read since the last call. */
  void poll(Watermark watermark) {
    // First, since a scan that ends would have the changes that it passed come from the logs too.
    followLogs();
    if (!early.isEmpty()) {
      for (int waiting : early.removeAll()) {
        queue(feeds.get(waiting), watermark);
      }
    }
  }

  /** Afterwards, a feed that is not queued has no event of interest that has been read. */
  private void followLogs() {
    if (followedVersion == run.changes().version()) {
      return;
    }
    boolean missed = followedVersion < 0;
    followedVersion = run.changes().version();
    int oldFeeds = feeds.size();
    addFeeds(run.firstRaises().size());
    long coming = 0;
    for (Subscription subscription : subscriptions) {
      missed |= subscription.next < subscription.log.first();
      coming += subscription.log.end() - subscription.next;
    }
    if (missed) {
      feeds.forEach(feed -> feed.scanFrom(0));
    } else if (held.size() + coming > (long) MAX_HELD * run.stride()) {
      scanFromFirstLogged();
    } else {
      subscriptions.forEach(this::takeLogged);
    }
    subscriptions.forEach(subscription -> subscription.next = subscription.log.end());
    (missed ? feeds : logged).forEach(this::wake);
    feeds.subList(oldFeeds, feeds.size()).forEach(this::wake);
    logged.clear();
  }

  private void takeLogged(Subscription subscription) {
    ChangeLog log = subscription.log;
    long sum = 0;
    for (long entry = subscription.next; entry < log.end(); entry++) {
      Feed feed = feedOf(log.timeline(entry));
      sum += feed == null ? 0 : feed.number + feed.timeline.number();
    }
    touched = sum;
    for (long entry = subscription.next; entry < log.end(); entry++) {
      Feed feed = feedOf(log.timeline(entry));
      if (feed != null
          && !feed.scanning
          && log.type(entry) != HistoryFormat.DAMAGE
          && log.type(entry) != HistoryFormat.RESUME) {
        Change change = Change.logged(feed.timeline, subscription.flag, log, entry);
        if (share.needs(change.flag(), change.key().route())) {
          feed.add(change);
          logged.add(feed);
        }
      }
    }
  }

  private void scanFromFirstLogged() {
    Long2LongHashMap firstLogged = new Long2LongHashMap(Long.MAX_VALUE);
    for (Subscription subscription : subscriptions) {
      ChangeLog log = subscription.log;
      for (long entry = subscription.next; entry < log.end(); entry++) {
        int timeline = log.timeline(entry);
        firstLogged.put(timeline, Math.min(firstLogged.get(timeline), log.position(entry)));
      }
    }
    firstLogged.forEachLong(
        (timeline, position) -> {
          Feed feed = feedOf((int) timeline);
          if (feed != null && !feed.scanning) {
            feed.scanFrom(position);
            logged.add(feed);
          }
        });
  }

  private void wake(Feed feed) {
    feed.sort();
    if (!feed.queued) {
      queue(feed, run.watermark());
    }
  }

  private @Nullable Feed feedOf(int timeline) {
    return timeline < byTimeline.length ? byTimeline[timeline] : null;
  }

  private void addFeeds(int firstRaises) {
    while (firstRaisesSeen < firstRaises) {
      FirstRaise first = run.firstRaises().get(firstRaisesSeen++);
      if (flags.get(first.flag()) && feedOf(first.timeline().number()) == null) {
        Feed feed = new Feed(feeds.size(), first, held);
        feeds.add(feed);
        if (feed.timeline.number() >= byTimeline.length) {
          byTimeline = Arrays.copyOf(byTimeline, 2 * feed.timeline.number() + 1);
        }
        byTimeline[feed.timeline.number()] = feed;
      }
    }
  }

  boolean hasReady() {
    return !ready.isEmpty();
  }

  boolean hasEarly() {
    return !early.isEmpty();
  }

  /** Passes the oldest event, a ready one if there is any. Null if it is of no interest. */
  @Nullable Change take(Watermark watermark) {
    Feed feed = feeds.get((ready.isEmpty() ? early : ready).removeTop());
    Change change = feed.head();
    if (change != null) {
      feed.removeHead();
    } else {
      change = isOfInterest(feed.cursor) ? Change.at(feed.timeline, feed.cursor) : null;
      feed.cursor.skip();
    }
    queue(feed, watermark);
    return change;
  }

  /** Puts the feed into a heap, if it has an event. */
  private void queue(Feed feed, Watermark watermark) {
    Change head = feed.head();
    feed.queued = head != null || (feed.scanning && seek(feed));
    if (feed.queued) {
      long time = head != null ? head.time() : feed.cursor.time();
      long rank = !byWall ? time : head != null ? head.wall() : feed.cursor.wall();
      // A backlog is read in Lamport order, so only its end settles the wall clock's.
      boolean isReady =
          (byWall && run.facts().finished())
              ? watermark.isAllReady()
              : watermark.isReady(feed.timeline, time);
      (isReady ? ready : early).add(feed.number, rank);
    }
  }

  /** Moves on to an event of interest, and returns whether the scan has an event. */
  private boolean seek(Feed feed) {
    EventCursor cursor = feed.cursor;
    int skips = 0;
    for (; skips < MAX_SKIPS && cursor.hasNext() && !isOfInterest(cursor); skips++) {
      cursor.skip();
    }
    effort.spend(skips);
    feed.scanning = cursor.hasNext();
    return feed.scanning;
  }

  private boolean isOfInterest(EventCursor event) {
    int flag = event.flag();
    return flag == FlagNames.NONE
        ? event.clearsFlags()
        : flags.get(flag) && share.needs(flag, event.keyRoute());
  }

  long through(Timeline timeline) {
    followLogs();
    Feed feed = feedOf(timeline.number());
    return feed == null ? timeline.known() : feed.through();
  }

  boolean isDrained() {
    return ready.isEmpty() && early.isEmpty() && followedVersion == run.changes().version();
  }

  long eventsBehind() {
    return feeds.stream()
        .filter(feed -> feed.queued)
        .mapToLong(feed -> feed.timeline.eventsAfter(feed.through()))
        .sum();
  }

  void save(Saver out) {
    followLogs();
    out.put(firstRaisesSeen);
    feeds.forEach(feed -> feed.rest().save(out));
  }

  void load(Loader in) {
    addFeeds(in.nextInt());
    feeds.forEach(feed -> feed.cursor.load(in));
  }
}
