package io.cutwatch.checker.causality;

import io.cutwatch.checker.index.Effort;
import io.cutwatch.checker.index.Frontier;
import io.cutwatch.checker.index.PackedPoint;
import io.cutwatch.checker.index.Receives;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import java.util.Arrays;
import java.util.List;
import org.agrona.collections.Long2LongHashMap;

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

  /** All other watches wait for a turn, so it is about as long as theirs are in a busy step. */
  private static final long LEAST_TURN_EFFORT = 150_000;

  private static final long TURN_EFFORT_PER_STRIDE = 50_000;
  private static final int REMEMBERED_SENDERS = 8;
  private static final int RECEIVES_AT_ONCE = 24;
  private static final int RECEIVES_PER_START = 5;
  private static final int NO_MEMBER = -1;
  private static final long NOT_SCANNING = -1;

  // An item of the queue is one of these, plus any receiver times KINDS.
  private static final int SEND = 0;
  private static final int RECEIVE = 1;
  private static final int UNQUEUED_RECEIVES = 2;
  private static final int KINDS = 4;

  private final RunIndex run;
  private final Effort effort;
  private final List<Timeline> members;
  private final int words;
  private final ClockTable table;
  private final InFlightMessages messages;
  private final Receives receives;

  /** Sends have odd keys, and receives even ones: at one time, the bits arrive first. */
  private final BackwardQueue queue = new BackwardQueue();

  /** The starts that have no missing record in their past. */
  private final long[] whole;

  /** The starts that the sweep has come to. */
  private final long[] begun;

  private final long[] news;

  // By timeline. The sweep visits timelines at random, so an object for each would miss the cache.

  /** The bits that it has. */
  private long[] followers = {};

  /** Of those, the ones that it has not passed to all of its senders. */
  private long[] carried = {};

  /** Some {@link PackedPoint} words that have been given all of the carried bits. */
  private long[] passed = {};

  /** How far it had been read when its scan began. */
  private long[] scannedFrom = {};

  private int[] idleReceives = {};
  private int[] memberOn = {};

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
    receives = new Receives(run);
    whole = new long[words];
    begun = new long[words];
    news = new long[words];
    makeRoom();
    for (int member = 0; member < members.size(); member++) {
      memberOn[members.get(member).number()] = member;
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

  /** Sweeps on, and returns true at its end, or false if the turn is over. */
  public boolean advance() {
    makeRoom();
    long turnEnd =
        effort.total() + Math.max(LEAST_TURN_EFFORT, TURN_EFFORT_PER_STRIDE * run.stride());
    while (true) {
      for (int left = run.thresholds().cap(STEPS_AT_ONCE); left > 0; left--) {
        if (!table.hasOpen() || messages.size() > MAX_MESSAGES) {
          return true;
        }
        step();
      }
      if (effort.total() >= turnEnd) {
        effort.allow(0);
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
    int before = memberOn.length;
    if (timelines > before) {
      followers = Arrays.copyOf(followers, timelines * words);
      carried = Arrays.copyOf(carried, timelines * words);
      passed = Arrays.copyOf(passed, timelines * REMEMBERED_SENDERS);
      scannedFrom = Arrays.copyOf(scannedFrom, timelines);
      idleReceives = Arrays.copyOf(idleReceives, timelines);
      memberOn = Arrays.copyOf(memberOn, timelines);
      Arrays.fill(scannedFrom, before, timelines, NOT_SCANNING);
      Arrays.fill(memberOn, before, timelines, NO_MEMBER);
    }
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
    long word = queue.topWord();
    int item = queue.removeTop();
    switch (item % KINDS) {
      case SEND -> arrive(messages.remove((int) word, news));
      case RECEIVE -> idleReceives[item / KINDS] += pass(item / KINDS, word) ? 0 : 1;
      default -> scanOn(item / KINDS);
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
      queue.add(2 * Math.min(time, now) + 1, SEND, messages.add(timeline, news));
    }
  }

  /** Gives the timeline the {@link #news}. */
  private void arrive(int number) {
    if (!findNews(news, 0, number)) {
      return;
    }
    for (int w = 0; w < words; w++) {
      followers[number * words + w] |= news[w];
      carried[number * words + w] |= news[w];
      begun[w] |= news[w];
    }
    Arrays.fill(passed, number * REMEMBERED_SENDERS, (number + 1) * REMEMBERED_SENDERS, 0);
    idleReceives[number] = 0;
    if (scannedFrom[number] == NOT_SCANNING) {
      scannedFrom[number] = run.frontier().known(number);
      queueScan(number, Math.min(now, scannedFrom[number]));
    }
    if (now > scannedFrom[number]) {
      table.noteMissing(news, now);
    } else if (run.hasHoles()) {
      table.noteMissing(news, run.numbered(number).breaks().lastMissing(now));
    }
    if (memberOn[number] != NO_MEMBER) {
      table.enter(memberOn[number], now, news);
    }
  }

  /** Sets the {@link #news} to the open ones of these bits that the timeline lacks, if any. */
  private boolean findNews(long[] bits, int from, int timeline) {
    long any = 0;
    for (int w = 0; w < words; w++) {
      news[w] = bits[from + w] & table.open[w] & ~followers[timeline * words + w];
      any |= news[w];
    }
    return any != 0;
  }

  private void queueScan(int number, long through) {
    if (through > 0) {
      queue.add(2 * through, KINDS * number + UNQUEUED_RECEIVES, 0);
    }
  }

  /** The sweep has passed all of the timeline's receives that were queued. */
  private void scanOn(int number) {
    if (!carriesOpen(number)) {
      scannedFrom[number] = NOT_SCANNING;
    } else if (isIdle(number)) {
      passToAllSenders(number);
    } else {
      queueReceives(number);
    }
  }

  /** The fewer starts are under way, the sooner they have their entries, and need no more. */
  private void queueReceives(int number) {
    int wanted = 0;
    for (int w = 0; w < words; w++) {
      wanted += RECEIVES_PER_START * Long.bitCount(begun[w] & table.open[w]);
    }
    receives.read(number, 0, now, Math.min(wanted, RECEIVES_AT_ONCE));
    int next = 0;
    // The entries of one vector clock share a time, and go together.
    for (;
        next < receives.size() && (next < wanted || receives.time(next) == receives.time(next - 1));
        next++) {
      queue.add(2 * receives.time(next), KINDS * number + RECEIVE, receives.heard(next));
    }
    queueScan(number, receives.time(next));
  }

  private boolean isIdle(int number) {
    int beyond = idleReceives[number] - IDLE_RECEIVES;
    return beyond > 0 && beyond > IDLE_RECEIVES_PER_PEER * run.numbered(number).peerCount();
  }

  private boolean carriesOpen(int number) {
    for (int w = 0; w < words; w++) {
      if ((carried[number * words + w] & table.open[w]) != 0) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether the sender needed any of the receiver's bits. */
  private boolean pass(int receiver, long heard) {
    int sender = PackedPoint.timeline(heard);
    if (!findNews(carried, receiver * words, sender)) {
      return false;
    }
    // A consumer that lags behind a hub would send it the same bits for each message of the lag.
    int slot = receiver * REMEMBERED_SENDERS + sender % REMEMBERED_SENDERS;
    if (PackedPoint.timeline(passed[slot]) == sender && passed[slot] >= heard) {
      return false;
    }
    passed[slot] = heard;
    send(sender, PackedPoint.time(heard));
    return true;
  }

  /** Only each sender's latest word counts, so it then needs no scan until it gets more bits. */
  private void passToAllSenders(int receiver) {
    var latest = new Long2LongHashMap(0);
    run.numbered(receiver)
        .forEachReceive(
            0,
            now,
            heard -> {
              effort.spend(1);
              int sender = PackedPoint.timeline(heard);
              if (findNews(carried, receiver * words, sender)
                  && PackedPoint.time(heard) > latest.get(sender)) {
                latest.put(sender, PackedPoint.time(heard));
              }
            });
    latest.forEachLong((sender, time) -> pass(receiver, PackedPoint.of((int) sender, time)));
    Arrays.fill(carried, receiver * words, (receiver + 1) * words, 0);
    scannedFrom[receiver] = NOT_SCANNING;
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
