package io.cutwatch.node.post;

import io.cutwatch.wire.PolledTransport;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Where lanes and their letters wait for one run's indexer, even before it starts. Thread-safe. */
final class Desk {
  /** With no letter, it says that the asker has gone. */
  @SuppressWarnings("ArrayRecordComponent") // Handed on, never compared.
  record Arrival(long asker, byte @Nullable [] letter) {}

  final Tray<Arrival> arrivals;

  private final AtomicLong lastAsker = new AtomicLong();
  private final Map<Long, Consumer<byte[]>> askers = new ConcurrentHashMap<>();
  private final Set<Visit> visits = new HashSet<>();
  private volatile @Nullable PolledTransport attendant;

  Desk(Tray<Arrival> arrivals) {
    this.arrivals = arrivals;
  }

  /** Returns the new asker's number. {@code replies} is called on the indexer's thread. */
  long admit(Consumer<byte[]> replies) {
    long asker = lastAsker.incrementAndGet();
    askers.put(asker, replies);
    return asker;
  }

  void put(long asker, byte[] letter) {
    arrivals.offer(new Arrival(asker, letter), letter.length);
    ring();
  }

  void reply(long asker, byte[] letter) {
    Consumer<byte[]> replies = askers.get(asker);
    if (replies != null) {
      replies.accept(letter);
    }
  }

  void dismiss(long asker) {
    if (askers.remove(asker) != null) {
      arrivals.add(new Arrival(asker, null));
      ring();
    }
  }

  private void ring() {
    PolledTransport present = attendant;
    if (present != null) {
      present.wake();
    }
  }

  synchronized void seat(Visit visit) {
    visits.add(visit);
    PolledTransport present = attendant;
    if (present != null) {
      visit.moveTo(present.transport());
    }
  }

  synchronized void forget(Visit visit) {
    visits.remove(visit);
  }

  synchronized void attend(PolledTransport indexers) {
    attendant = indexers;
    visits.forEach(visit -> visit.moveTo(indexers.transport()));
  }

  /** The links end with the attendant's transport, and their lanes dial again. */
  synchronized void leave() {
    attendant = null;
    List.copyOf(visits).forEach(Visit::closed);
  }

  boolean hasAskers() {
    return !askers.isEmpty();
  }

  /** Closes the desk for good, if nobody is on either side of it. */
  boolean closeIfDeserted() {
    boolean deserted = askers.isEmpty() && attendant == null;
    if (deserted) {
      arrivals.close();
    }
    return deserted;
  }
}
