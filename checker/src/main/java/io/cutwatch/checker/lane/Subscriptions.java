package io.cutwatch.checker.lane;

import io.cutwatch.checker.index.Block;
import io.cutwatch.checker.index.BlockCodec;
import io.cutwatch.checker.index.EventCursor;
import io.cutwatch.checker.index.Interest;
import io.cutwatch.checker.index.Outline;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Supply;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.index.Translation;
import io.cutwatch.checker.letters.Item;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.agrona.collections.Long2ObjectHashMap;

/** Sends a lane's requests for events, sends them again elsewhere if need be, and takes replies. */
final class Subscriptions {
  /** A cursor holds two extracts, with room to spare in each. */
  private static final int BYTES_PER_EVENT = 128;

  private static final int LARGEST_EXTRACT = 4096;
  private static final long RETRY_NANOS = 10_000_000;
  private static final Interest NOTHING = Interest.in(List.of());

  private final Switchboard switchboard;
  private final Long2ObjectHashMap<Subscription> byTicket = new Long2ObjectHashMap<>();

  /** No holder could serve these just now. */
  private final List<Subscription> refused = new ArrayList<>();

  /** How many more events the cursors may hold, together. */
  private long spareEvents;

  private long nextTicket;
  private long lapsesSeen;
  private long retriedNanos;
  private long nowNanos;

  /** How many requests are for events that are known to be there. */
  private int behind;

  Subscriptions(Switchboard switchboard, long memoryBytes) {
    spareEvents = memoryBytes / BYTES_PER_EVENT;
    this.switchboard = switchboard;
  }

  /** Once a run is closing its outlines come unasked, so only what they show need be fetched. */
  void ask(Subscription cursor) {
    if (switchboard.isClosing() && cursor.fetchedThrough >= cursor.timeline.known()) {
      cursor.behind = false;
      return;
    }
    cursor.asking = true;
    cursor.askedNanos = nowNanos;
    cursor.eager |= cursor.behind;
    cursor.timeline.waiting.add(cursor);
    behind += cursor.behind ? 1 : 0;
    send(cursor);
  }

  /** Has the timeline's cursors told of any progress, and not only of events. */
  void hurry(AskedTimeline timeline) {
    for (Subscription cursor : timeline.waiting) {
      if (!cursor.eager && byTicket.remove(cursor.ticket) != null) {
        cursor.eager = true;
        send(cursor);
      }
    }
    Subscription lookout = timeline.lookout;
    if (timeline.waiting.isEmpty()) {
      lookout = lookout != null ? lookout : new Subscription(this, timeline, 0, NOTHING);
      timeline.lookout = lookout;
      lookout.fetchedThrough = timeline.known();
      lookout.behind = false;
      lookout.eager = true;
      ask(lookout);
    }
  }

  private void send(Subscription cursor) {
    Line line = switchboard.holder(cursor.timeline, cursor.attempt);
    int interest = line.numberOf(cursor.interest);
    long after = cursor.fetchedThrough;
    cursor.line = line;
    cursor.lapses = line.lapses();
    cursor.ticket = nextTicket++;
    byTicket.put(cursor.ticket, cursor);
    Saver out = line.begin(Item.FOLLOW).put(cursor.ticket).put(cursor.timeline.history());
    out.put(after).put(cursor.timeline.known() - after).put(interest);
    out.put(cursor.most).put(cursor.eager);
  }

  /** Returns whether it told anything new. */
  boolean readEvents(Loader in, Translation translation, RunIndex run) {
    Subscription cursor = byTicket.remove(in.nextLong());
    Timeline timeline = run.numbered(translation.timeline(in.nextInt()));
    long after = in.nextLong();
    Block extract = new BlockCodec(after).readExtract(in, translation);
    long through = after + in.nextLong();
    boolean more = in.nextBoolean();
    List<Object> before = progressOf(timeline);
    Outline.readProgress(timeline, in);
    boolean news = through > after || more || !before.equals(progressOf(timeline));
    if (cursor != null && !news && !cursor.behind && !switchboard.isClosing()) {
      // Waking the watches would make them try again all that waits for history.
      cursor.attempt = nextAttempt(cursor);
      send(cursor);
      return false;
    }
    if (cursor != null) {
      behind -= cursor.behind ? 1 : 0;
      // With no progress at all, the copy may have stopped growing on that node.
      cursor.attempt = through > after || more ? 0 : nextAttempt(cursor);
      resize(cursor, extract.eventCount());
      cursor.add(extract);
      cursor.fetchedThrough = through;
      cursor.behind = more;
      cursor.asking = false;
      cursor.eager = false;
      cursor.timeline.waiting.remove(cursor);
    }
    return news || cursor != null;
  }

  private static List<Object> progressOf(Timeline timeline) {
    Supply supply = timeline.supply();
    return List.of(
        supply.readBytes(), supply.unreadBytes(), timeline.lastAliveWall(), timeline.isAwaited());
  }

  /** The busiest cursors come back soonest for more, so they get the room. */
  private void resize(Subscription cursor, int fetched) {
    int most = cursor.most;
    if (fetched == most && most < LARGEST_EXTRACT && most <= spareEvents) {
      cursor.most *= 2;
    } else if (2 * fetched < most && most > Subscription.LEAST_EXTRACT) {
      cursor.most /= 2;
    }
    spareEvents -= cursor.most - most;
  }

  void readLagging(Loader in) {
    Subscription cursor = byTicket.remove(in.nextLong());
    if (cursor != null) {
      cursor.attempt = nextAttempt(cursor);
      if (cursor.attempt == 0) {
        refused.add(cursor);
      } else {
        send(cursor);
      }
    }
  }

  private int nextAttempt(Subscription cursor) {
    return switchboard.hasTriedAll(cursor.timeline, cursor.attempt + 1) ? 0 : cursor.attempt + 1;
  }

  void review(long nanos) {
    nowNanos = nanos;
    if (lapsesSeen != switchboard.lapses()) {
      lapsesSeen = switchboard.lapses();
      for (Subscription cursor : new ArrayList<>(byTicket.values())) {
        if (Objects.requireNonNull(cursor.line).lapses() != cursor.lapses) {
          byTicket.remove(cursor.ticket);
          send(cursor);
        }
      }
    }
    if (Math.abs(nowNanos - retriedNanos) >= RETRY_NANOS) {
      retriedNanos = nowNanos;
      refused.forEach(this::send);
      refused.clear();
    }
  }

  /** Whether no request is for events that are known to be there. */
  boolean isLevel() {
    return behind == 0;
  }

  long nowNanos() {
    return nowNanos;
  }

  EventCursor create(AskedTimeline timeline, long after, Interest interest) {
    return new Subscription(this, timeline, after, interest);
  }
}
