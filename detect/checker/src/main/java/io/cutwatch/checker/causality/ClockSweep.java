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
import org.jspecify.annotations.Nullable;

/**
 * All the clocks of a wide cut, from one pass back through Lamport time. Each start is a bit, and
 * each timeline has the bits of the starts that follow the point which the sweep has come to. A
 * receive passes its timeline's bits to the sender, which gets them when the sweep comes to the
 * send. The time at which a member first gets a bit is its entry in that start's clock.
 *
 * <p>A <em>cell</em> is one word of one timeline's bits. The sweep takes a time's sends, scans and
 * receives in batches, so that its loops are short and their cache misses overlap.
 *
 * <p>A start with all its entries is carried no further. For entries that lie far back there are
 * the shortcuts of a {@link Cone}: witnesses, and summaries. Missing records leave the same entries
 * unsure as they do there. The index may grow between calls. See journal/wide-cuts.md.
 */
public final class ClockSweep {
  /** With a longer queue it gives up, to bound its memory. */
  private static final int MAX_QUEUED = 1 << 20;

  /** A timeline that has had so many receives and no new bit goes to its summary. */
  private static final int IDLE_RECEIVES = 64;

  private static final int IDLE_RECEIVES_PER_PEER = 4;

  /** A message that was on its way for longer, in Lamport time, is held against {@link #sent}. */
  private static final int LONG_LAG = 64;

  private static final int ITEMS_PER_MEMBER_BETWEEN_SHORTCUTS = 64;
  private static final int MAX_WITNESSES = 8;
  private static final int BATCH_EFFORT = 6;
  private static final int SCAN_EFFORT = 16;

  /** All other watches wait for a turn, so it is about as long as theirs are in a busy step. */
  private static final long LEAST_TURN_EFFORT = 400_000;

  private static final long TURN_EFFORT_PER_STRIDE = 50_000;
  private static final int RECEIVES_AT_ONCE = 24;
  private static final int RECEIVES_PER_START = 5;
  private static final int NO_MEMBER = -1;
  private static final long NOT_SCANNING = -1;

  // A key of the queue is a time times KINDS, plus one of these. At one time, bits arrive first.

  /** The receiver, and the {@link PackedPoint} word of the sender. */
  private static final int RECEIVE = 0;

  /** A timeline whose receives up to this time are not queued. */
  private static final int SCAN = 1;

  /** A cell of the sender, and its bits. */
  private static final int SEND = 2;

  private static final int KINDS = 3;

  private final RunIndex run;
  private final Effort effort;
  private final List<Timeline> members;
  private final int words;

  /** A cell's number is its timeline's, shifted by this, plus that of its word. */
  private final int wordBits;

  private final ClockTable table;
  private final Receives receives;
  private final BackwardQueue queue = new BackwardQueue();
  private @Nullable SentBits sent;

  // The batch that has been taken from the queue.
  private final int[] items = new int[BackwardQueue.CHUNK];
  private final long[] itemWords = new long[BackwardQueue.CHUNK];

  // Those of its items that bring new bits, and the bits.
  private final int[] useful = new int[BackwardQueue.CHUNK];
  private final long[] news = new long[BackwardQueue.CHUNK];

  /** The starts that have no missing record in their past. */
  private final long[] whole;

  /** The starts that the sweep has come to. */
  private final long[] begun;

  /** By cell, the bits that it has. */
  private long[] followers = {};

  /** Of those, the ones that it has not passed to all of its senders. */
  private long[] carried = {};

  /** By timeline, how far it had been read when its scan began. */
  private long[] scannedFrom = {};

  private int[] idleReceives = {};
  private int[] memberOn = {};

  private long now = Long.MAX_VALUE;
  private int itemsSinceShortcuts;

  /** The members are two or more different timelines. */
  public ClockSweep(RunIndex run, Effort effort, List<Timeline> members) {
    this.run = run;
    this.effort = effort;
    this.members = members;
    words = (members.size() + Long.SIZE - 1) / Long.SIZE;
    wordBits = Integer.SIZE - Integer.numberOfLeadingZeros(words - 1);
    table = new ClockTable(members, words);
    receives = new Receives(run);
    whole = new long[words];
    begun = new long[words];
    makeRoom();
    for (int member = 0; member < members.size(); member++) {
      memberOn[members.get(member).number()] = member;
    }
  }

  /** Asks for the clock of this time of the member. Call before the first {@link #advance}. */
  public void addStart(int member, long time) {
    table.open(member);
    if (time <= run.wholeThrough()) {
      whole[member / Long.SIZE] |= 1L << member;
    }
    send(cell(members.get(member).number(), member / Long.SIZE), time, 1L << member);
  }

  /** Sweeps on, and returns true at its end, or false if the turn is over. */
  public boolean advance() {
    makeRoom();
    long turnEnd =
        effort.total() + Math.max(LEAST_TURN_EFFORT, TURN_EFFORT_PER_STRIDE * run.stride());
    while (table.hasOpen() && queue.size() <= MAX_QUEUED) {
      takeBatch();
      if (effort.total() >= turnEnd) {
        effort.allow(0);
      }
      if (effort.exhausted()) {
        return !table.hasOpen();
      }
    }
    return true;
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
      followers = Arrays.copyOf(followers, cell(timelines, 0));
      carried = Arrays.copyOf(carried, cell(timelines, 0));
      scannedFrom = Arrays.copyOf(scannedFrom, timelines);
      idleReceives = Arrays.copyOf(idleReceives, timelines);
      memberOn = Arrays.copyOf(memberOn, timelines);
      Arrays.fill(scannedFrom, before, timelines, NOT_SCANNING);
      Arrays.fill(memberOn, before, timelines, NO_MEMBER);
    }
  }

  private int cell(int timeline, int word) {
    return timeline << wordBits | word;
  }

  private void takeBatch() {
    long key = queue.topKey();
    if (key == 0) {
      for (int member = 0; member < members.size(); member++) {
        table.enter(member, 0, table.open);
      }
      return;
    }
    now = key / KINDS;
    int count = queue.removeTop(items, itemWords);
    effort.spend(BATCH_EFFORT + count);
    switch ((int) (key % KINDS)) {
      case SEND -> arrive(count);
      case SCAN -> scanOn(count);
      default -> receive(count);
    }
    itemsSinceShortcuts += BATCH_EFFORT + count;
    if (itemsSinceShortcuts >= ITEMS_PER_MEMBER_BETWEEN_SHORTCUTS * members.size()) {
      itemsSinceShortcuts = 0;
      for (int member = 0; member < members.size(); member++) {
        takeShortcuts(member);
      }
    }
  }

  private void send(int cell, long time, long bits) {
    if (time > 0) {
      queue.add(KINDS * Math.min(time, now) + SEND, cell, bits);
    }
  }

  /** 1 if there is a bit. A branch would go both ways at random. */
  private static int any(long bits) {
    return (int) ((bits | -bits) >>> (Long.SIZE - 1));
  }

  private void arrive(int count) {
    int wordMask = cell(1, 0) - 1;
    int found = 0;
    for (int i = 0; i < count; i++) {
      int cell = items[i];
      long bits = itemWords[i] & table.open[cell & wordMask] & ~followers[cell];
      followers[cell] |= bits;
      carried[cell] |= bits;
      useful[found] = cell;
      news[found] = bits;
      found += any(bits);
    }
    boolean holes = run.hasHoles();
    for (int i = 0; i < found; i++) {
      int number = useful[i] >> wordBits;
      idleReceives[number] = 0;
      if (holes || now > scannedFrom[number] || memberOn[number] != NO_MEMBER) {
        noteArrival(number, useful[i] & wordMask, news[i]);
      }
    }
  }

  private void noteArrival(int number, int word, long bits) {
    begun[word] |= bits;
    if (scannedFrom[number] == NOT_SCANNING) {
      scannedFrom[number] = run.frontier().known(number);
      queueScan(number, Math.min(now, scannedFrom[number]));
    }
    if (now > scannedFrom[number]) {
      table.noteMissing(word, bits, now);
    } else if (run.hasHoles()) {
      table.noteMissing(word, bits, run.numbered(number).breaks().lastMissing(now));
    }
    if (memberOn[number] != NO_MEMBER) {
      table.enter(memberOn[number], now, word, bits);
    }
  }

  private void queueScan(int number, long through) {
    if (through > 0) {
      queue.add(KINDS * through + SCAN, number, 0);
    }
  }

  /** The sweep has passed all of these timelines' receives that were queued. */
  private void scanOn(int count) {
    // The fewer starts are under way, the sooner they have their entries, and need no more.
    int wanted = 0;
    for (int w = 0; w < words; w++) {
      wanted += RECEIVES_PER_START * Long.bitCount(begun[w] & table.open[w]);
    }
    effort.spend((long) SCAN_EFFORT * count);
    receives.loadAhead(items, count, now);
    for (int i = 0; i < count; i++) {
      int number = items[i];
      if (!carriesOpen(number)) {
        scannedFrom[number] = NOT_SCANNING;
      } else if (isIdle(number)) {
        passToAllSenders(number);
      } else {
        queueReceives(number, wanted);
      }
    }
  }

  private void queueReceives(int number, int wanted) {
    receives.read(number, 0, now, Math.min(wanted, RECEIVES_AT_ONCE));
    int next = 0;
    // The entries of one vector clock share a time, and go together.
    for (;
        next < receives.size() && (next < wanted || receives.time(next) == receives.time(next - 1));
        next++) {
      queue.add(KINDS * receives.time(next) + RECEIVE, number, receives.heard(next));
    }
    idleReceives[number] += next;
    queueScan(number, receives.time(next));
  }

  private boolean isIdle(int number) {
    int beyond = idleReceives[number] - IDLE_RECEIVES;
    return beyond > 0 && beyond > IDLE_RECEIVES_PER_PEER * run.numbered(number).peerCount();
  }

  private boolean carriesOpen(int number) {
    for (int w = 0; w < words; w++) {
      if ((carried[cell(number, w)] & table.open[w]) != 0) {
        return true;
      }
    }
    return false;
  }

  private void receive(int count) {
    effort.spend((long) count * (words - 1));
    for (int w = 0; w < words; w++) {
      int found = 0;
      for (int i = 0; i < count; i++) {
        long bits = needed(items[i], itemWords[i], w);
        useful[found] = i;
        news[found] = bits;
        found += any(bits);
      }
      for (int i = 0; i < found; i++) {
        pass(items[useful[i]], itemWords[useful[i]], w, news[i]);
      }
    }
  }

  /** The receiver's open bits, in this word, that the sender lacks. */
  private long needed(int receiver, long heard, int word) {
    return carried[cell(receiver, word)]
        & table.open[word]
        & ~followers[cell(PackedPoint.timeline(heard), word)];
  }

  private void pass(int receiver, long heard, int word, long bits) {
    long time = PackedPoint.time(heard);
    long unsent = now - time > LONG_LAG ? sent().unsent(cell(receiver, word), heard, bits) : bits;
    if (unsent != 0) {
      send(cell(PackedPoint.timeline(heard), word), time, unsent);
    }
  }

  private SentBits sent() {
    if (sent == null) {
      sent = new SentBits(followers.length);
    }
    return sent;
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
              if (isAnyNeeded(receiver, heard)
                  && PackedPoint.time(heard) > PackedPoint.time(latest.get(sender))) {
                latest.put(sender, heard);
              }
            });
    for (int w = 0; w < words; w++) {
      for (long heard : latest.values()) {
        pass(receiver, heard, w, needed(receiver, heard, w));
      }
      carried[cell(receiver, w)] = 0;
    }
    scannedFrom[receiver] = NOT_SCANNING;
  }

  private boolean isAnyNeeded(int receiver, long heard) {
    long bits = 0;
    for (int w = 0; w < words; w++) {
      bits |= needed(receiver, heard, w);
    }
    return bits != 0;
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
        table.enter(member, lastWord, w, followers[cell(hearer, w)] & whole[w]);
      }
      if (frontier.lastHeard(hearer) < PackedPoint.time(witness)) {
        return;
      }
      witness = frontier.lastHearer(hearer);
    }
  }
}
