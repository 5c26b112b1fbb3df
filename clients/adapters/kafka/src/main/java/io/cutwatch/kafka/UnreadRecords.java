package io.cutwatch.kafka;

import java.lang.ref.WeakReference;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The records that a process has taken out of their batches, and may not have read. To be handed a
 * record can itself be the news, so they are accepted before the process next changes a flag or
 * stamps. But a thread that takes several from one consumer and then goes back to read one was only
 * copying them: each is then accepted as it is read. That leaves out any that the application knows
 * to be of another topic, since that can be all that a record means. Partitions are taken for
 * shares of the same work. Thread-safe.
 */
final class UnreadRecords {
  /** Stands for a topic that the application has not asked about. No real one is empty. */
  static final String ANY_TOPIC = "";

  private static final int BETWEEN_SWEEPS = 10_000;
  private static final long NO_THREAD = -1;

  /** One taking of a record. It keeps the stamp, and not the record's key and value. */
  static final class Taken {
    private final WeakReference<Object> record;
    private final RecordStamp stamp;
    private Place place;
    private boolean copied;

    private Taken(Object record, RecordStamp stamp, Place place) {
      this.record = new WeakReference<>(record);
      this.stamp = stamp;
      this.place = place;
    }
  }

  /** Records that may be one copy lie side by side, in the order of their taking. */
  private record Place(long thread, long consumer, String knownTopic, long turn) {
    static final Comparator<Place> ORDER =
        Comparator.comparingLong(Place::thread)
            .thenComparingLong(Place::consumer)
            .thenComparing(Place::knownTopic)
            .thenComparingLong(Place::turn);

    Place with(String otherTopic, long otherTurn) {
      return new Place(thread, consumer, otherTopic, otherTurn);
    }
  }

  private final NavigableMap<Place, Taken> inHand = new TreeMap<>(Place.ORDER);
  private long consumers;
  private long turns;
  private int sweepAt = BETWEEN_SWEEPS;
  private volatile boolean any;

  /** A number that tells one consumer's records from another's. */
  synchronized long newConsumer() {
    return consumers++;
  }

  /** For a record that is still in its batch, and so in no thread's copy. */
  synchronized Taken hearOf(Object record, RecordStamp stamp, long consumer) {
    return hold(new Taken(record, stamp, new Place(NO_THREAD, consumer, ANY_TOPIC, turns++)));
  }

  /**
   * @param heardOf the same record while it was in its batch, which this replaces
   */
  synchronized Taken take(
      Object record, RecordStamp stamp, long consumer, @Nullable Taken heardOf) {
    if (heardOf != null) {
      inHand.remove(heardOf.place);
    }
    return hold(new Taken(record, stamp, nextPlace(consumer, ANY_TOPIC)));
  }

  /** A look at where a copy's record came from takes it in hand again. */
  synchronized void learn(Taken taken, String topic) {
    Place place = taken.place;
    String known = topic.equals(ANY_TOPIC) ? place.knownTopic() : topic;
    if (taken.copied) {
      taken.copied = false;
      taken.place = nextPlace(place.consumer(), known);
      hold(taken);
    } else {
      taken.place = place.with(known, place.turn());
      if (inHand.remove(place) != null) {
        inHand.put(taken.place, taken);
      }
    }
  }

  private Place nextPlace(long consumer, String knownTopic) {
    return new Place(Thread.currentThread().getId(), consumer, knownTopic, turns++);
  }

  private Taken hold(Taken taken) {
    if (inHand.size() >= sweepAt) {
      acceptDiscarded();
    }
    inHand.put(taken.place, taken);
    any = true;
    return taken;
  }

  /** Call this once the record has been accepted for its first reading. */
  synchronized void read(Taken taken) {
    Place place = taken.place;
    inHand.remove(place);
    if (place.thread() == Thread.currentThread().getId() && !inHand.isEmpty()) {
      for (String alike : List.of(place.knownTopic(), ANY_TOPIC)) {
        Map<Place, Taken> later =
            inHand.subMap(place.with(alike, place.turn()), place.with(alike, Long.MAX_VALUE));
        later.values().forEach(each -> each.copied = true);
        later.clear();
      }
    }
    any = !inHand.isEmpty();
  }

  /** Nobody can read these any more, and a process that only skips records must not fill up. */
  private void acceptDiscarded() {
    for (Iterator<Taken> all = inHand.values().iterator(); all.hasNext(); ) {
      Taken taken = all.next();
      if (taken.record.refersTo(null)) {
        taken.stamp.accept();
        all.remove();
      }
    }
    sweepAt = inHand.size() + BETWEEN_SWEEPS;
  }

  /** Call this before the process changes a flag or stamps. */
  void acceptAll() {
    if (any) {
      synchronized (this) {
        inHand.values().forEach(taken -> taken.stamp.accept());
        inHand.clear();
        sweepAt = BETWEEN_SWEEPS;
        any = false;
      }
    }
  }
}
