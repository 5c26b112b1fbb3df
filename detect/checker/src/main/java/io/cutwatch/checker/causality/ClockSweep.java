package io.cutwatch.checker.causality;

import io.cutwatch.checker.index.Effort;
import io.cutwatch.checker.index.Frontier;
import io.cutwatch.checker.index.PackedPoint;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import java.util.Arrays;
import java.util.List;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * All the clocks of a wide cut, from one pass back through Lamport time. Each start is a bit, and
 * each timeline has the bits of the starts that follow the point which the sweep has come to. A
 * receive passes its timeline's bits to the sender, which gets them when the sweep comes to the
 * send. The time at which a member first gets a bit is its entry in that start's clock.
 *
 * <p>A start with all its entries is carried no further. For entries that lie far back there are
 * the shortcuts of a {@link Cone}: witnesses, and summaries. Missing records leave the same entries
 * unsure as they do there. The index may grow between calls. See journal/wide-cuts.md.
 */
public final class ClockSweep {
  /** With more messages between their receive and their send, it gives up, to bound its memory. */
  private static final int MAX_MESSAGES = 1 << 17;

  /** A timeline whose receives pass on nothing for so long goes to its summary. */
  private static final int IDLE_RECEIVES = 64;

  private static final int IDLE_RECEIVES_PER_PEER = 4;

  private static final int STEPS_PER_MEMBER_BETWEEN_SHORTCUTS = 16;
  private static final int MAX_WITNESSES = 8;
  private static final int STEP_EFFORT = 8;
  private static final int STEPS_AT_ONCE = 256;
  private static final int REMEMBERED_SENDERS = 8;

  /** The sweep's state for one timeline. */
  private final class Track {
    final Timeline timeline;
    final BackwardCursor cursor;

    /** The bits that it has, but has not passed to all of its senders. */
    final long[] carried = new long[words];

    /** Some {@link PackedPoint} words that have been given all of those bits. */
    final long[] passed = new long[REMEMBERED_SENDERS];

    int member = -1;
    boolean scanning;
    int idleLeft;

    /** How far it had been read when its scan began. */
    long known;

    Track(Timeline timeline) {
      this.timeline = timeline;
      cursor = new BackwardCursor(run, timeline.number());
    }
  }

  private final RunIndex run;
  private final Effort effort;
  private final List<Timeline> members;
  private final int words;
  private final ClockTable table;
  private final InFlightMessages messages;

  /** Sends are odd keys and items, and receives even: at one time, the bits arrive first. */
  private final BackwardQueue queue = new BackwardQueue();

  /** The starts that have no missing record in their past. */
  private final long[] whole;

  private final long[] news;

  /** For each timeline, the bits that it has. */
  private long[] followers = {};

  private @Nullable Track[] tracks = {};
  private long now = Long.MAX_VALUE;
  private int stepsSinceShortcuts;

  /** The members are two or more different timelines. */
  public ClockSweep(RunIndex run, Effort effort, List<Timeline> members) {
    this.run = run;
    this.effort = effort;
    this.members = members;
    words = (members.size() + Long.SIZE - 1) / Long.SIZE;
    table = new ClockTable(members, words);
    messages = new InFlightMessages(words);
    whole = new long[words];
    news = new long[words];
    makeRoom();
    for (int member = 0; member < members.size(); member++) {
      track(members.get(member).number()).member = member;
    }
  }

  /** Asks for the clock of this time of the member. Call before the first {@link #advance}. */
  public void addStart(int member, long time) {
    table.open(member);
    Arrays.fill(news, 0);
    news[member / Long.SIZE] = 1L << member;
    if (time <= run.wholeThrough()) {
      whole[member / Long.SIZE] |= 1L << member;
    }
    send(members.get(member).number(), time);
  }

  /** Sweeps on, and returns true at its end, or false if the effort ran out first. */
  public boolean advance() {
    makeRoom();
    while (true) {
      for (int left = STEPS_AT_ONCE; left > 0; left--) {
        if (!table.hasOpen() || messages.size() > MAX_MESSAGES) {
          return true;
        }
        step();
      }
      if (effort.exhausted()) {
        return false;
      }
    }
  }

  /** False if this start was not asked for, or the sweep gave up before it had its clock. */
  public boolean hasClock(int start) {
    return table.isComplete(start);
  }

  /** The other member's last position that the records put in the past of this member's start. */
  public long position(int start, int member) {
    return table.position(start, member);
  }

  /** Whether missing records could put a later {@link #position} there. */
  public boolean mayBeLater(int start, int member) {
    return table.mayBeLater(start, member);
  }

  private void makeRoom() {
    int timelines = run.all().size();
    if (timelines > tracks.length) {
      tracks = Arrays.copyOf(tracks, timelines);
      followers = Arrays.copyOf(followers, timelines * words);
    }
  }

  private Track track(int timeline) {
    Track track = tracks[timeline];
    if (track == null) {
      track = new Track(run.numbered(timeline));
      tracks[timeline] = track;
    }
    return track;
  }

  private void step() {
    effort.spend(STEP_EFFORT);
    long key = queue.topKey();
    if (key == 0) {
      for (int member = 0; member < members.size(); member++) {
        table.enter(member, 0, table.open);
      }
      return;
    }
    now = key >> 1;
    int item = queue.removeTop();
    if ((item & 1) == 1) {
      arrive(messages.remove(item >> 1, news));
    } else {
      scan(item >> 1);
    }
    if (++stepsSinceShortcuts >= STEPS_PER_MEMBER_BETWEEN_SHORTCUTS * members.size()) {
      stepsSinceShortcuts = 0;
      for (int member = 0; member < members.size(); member++) {
        takeShortcuts(member);
      }
    }
  }

  /** The timeline is to get the {@link #news} at this time. */
  private void send(int timeline, long time) {
    if (time > 0) {
      queue.add(2 * Math.min(time, now) + 1, 2 * messages.add(timeline, news) + 1);
    }
  }

  /** Gives the timeline the {@link #news}. */
  private void arrive(int number) {
    if (!findNews(news, number)) {
      return;
    }
    Track track = track(number);
    for (int w = 0; w < words; w++) {
      followers[number * words + w] |= news[w];
      track.carried[w] |= news[w];
    }
    Arrays.fill(track.passed, 0);
    Timeline timeline = track.timeline;
    track.idleLeft = IDLE_RECEIVES + IDLE_RECEIVES_PER_PEER * timeline.peerCount();
    if (!track.scanning) {
      track.known = timeline.known();
      track.cursor.moveTo(Math.min(now, track.known));
      queueReceive(number, track);
    }
    long missing = now > track.known ? now : timeline.breaks().lastMissing(now);
    if (missing > 0) {
      table.noteMissing(news, missing);
    }
    if (track.member >= 0) {
      table.enter(track.member, now, news);
    }
  }

  /** Sets the {@link #news} to the open ones of these bits that the timeline lacks, if any. */
  private boolean findNews(long[] bits, int timeline) {
    long any = 0;
    for (int w = 0; w < words; w++) {
      news[w] = bits[w] & table.open[w] & ~followers[timeline * words + w];
      any |= news[w];
    }
    return any != 0;
  }

  private void queueReceive(int number, Track track) {
    long time = track.cursor.nextTime();
    track.scanning = time > 0;
    if (track.scanning) {
      queue.add(2 * time, 2 * number);
    }
  }

  private void scan(int number) {
    Track track = track(number);
    if (!pass(track, track.cursor.takeHeard())) {
      if (!carriesOpen(track)) {
        track.scanning = false;
        return;
      }
      if (--track.idleLeft < 0) {
        passToAllSenders(track);
        return;
      }
    }
    queueReceive(number, track);
  }

  private boolean carriesOpen(Track track) {
    for (int w = 0; w < words; w++) {
      if ((track.carried[w] & table.open[w]) != 0) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether the sender needed any of the track's bits. */
  private boolean pass(Track track, long heard) {
    int sender = PackedPoint.timeline(heard);
    if (!findNews(track.carried, sender)) {
      return false;
    }
    // A consumer that lags behind a hub would send it the same bits for each message of the lag.
    long passed = track.passed[sender % REMEMBERED_SENDERS];
    if (PackedPoint.timeline(passed) == sender && passed >= heard) {
      return false;
    }
    track.passed[sender % REMEMBERED_SENDERS] = heard;
    send(sender, PackedPoint.time(heard));
    return true;
  }

  /** Only each sender's latest word counts, so the track needs no scan until it gets more bits. */
  private void passToAllSenders(Track track) {
    var latest = new Long2LongHashMap(0);
    track.timeline.forEachReceive(
        0,
        now,
        heard -> {
          effort.spend(1);
          int sender = PackedPoint.timeline(heard);
          if (findNews(track.carried, sender) && PackedPoint.time(heard) > latest.get(sender)) {
            latest.put(sender, PackedPoint.time(heard));
          }
        });
    latest.forEachLong((sender, time) -> pass(track, PackedPoint.of((int) sender, time)));
    Arrays.fill(track.carried, 0);
    track.scanning = false;
  }

  /** Before a member's first event, there is no entry but 0 left to find. */
  private void takeShortcuts(int member) {
    if (table.lacks(member, table.open) && members.get(member).positionAt(now) == 0) {
      table.enter(member, 0, table.open);
    } else if (table.lacks(member, whole)) {
      askWitnesses(member);
    }
  }

  /** A start that follows the hearing of a member's last word has that word as its entry. */
  private void askWitnesses(int member) {
    Frontier frontier = run.frontier();
    int number = members.get(member).number();
    long lastWord = frontier.lastHeard(number);
    if (lastWord == 0) {
      table.enter(member, 0, whole);
      return;
    }
    long witness = frontier.lastHearer(number);
    for (int left = MAX_WITNESSES; left > 0 && PackedPoint.time(witness) <= now; left--) {
      int hearer = PackedPoint.timeline(witness);
      for (int w = 0; w < words; w++) {
        news[w] = followers[hearer * words + w] & whole[w];
      }
      table.enter(member, lastWord, news);
      if (frontier.lastHeard(hearer) < PackedPoint.time(witness)) {
        return;
      }
      witness = frontier.lastHearer(hearer);
    }
  }
}
