package io.cutwatch.shipper;

import io.cutwatch.model.RunFacts;
import io.cutwatch.probe.spool.SpoolReader.State;
import io.cutwatch.wire.Placement;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** One history on its way from its spool to the stores. */
final class Shipment {
  private static final int MAX_KEPT_BYTES = 2048;

  final String run;
  final long id;
  final Spools.History spool;

  /** One for each link that carries it. */
  final List<StoreLink.Delivery> deliveries = new ArrayList<>(Placement.COPIES);

  /** As of the last look at the spool. */
  long length;

  /** When the process was last known to be alive, with a history no longer than {@link #length}. */
  long aliveMicros;

  /** The length that the ledger has been asked to list, or -1. */
  long listedLength = -1;

  private State state;
  private boolean lost;
  private long confirmed;
  private long confirmedEarlier;
  private long lookedAtMicros;
  private boolean grew;
  private long released;
  private byte[] lastRead = {};
  private long lastReadOffset;

  Shipment(String run, long id, Spools.History spool) throws IOException {
    this.run = run;
    this.id = id;
    this.spool = spool;
    state = spool.state();
    released = spool.released();
    confirmed = released;
    if (state == State.EARLIER_BOOT) {
      // Whatever else a power loss did to the spool, what it had released was confirmed.
      lost = !spool.isEndedAndReleased();
      length = confirmed;
    } else {
      state = State.CHANGING;
    }
  }

  /** Notes any growth, and takes it at once if it is small, while the spool is in the cache. */
  void look(long wallMicros) throws IOException {
    if (state == State.EARLIER_BOOT) {
      return;
    }
    long before = length;
    long latest = spool.length();
    if (latest > length) {
      // The process wrote since the last look, so it was alive then.
      advance(latest, lookedAtMicros);
      grew = true;
      state = State.CHANGING;
    }
    lookedAtMicros = wallMicros;
    if (length > before && length - before <= MAX_KEPT_BYTES && before >= released) {
      read(before, (int) (length - before));
    }
  }

  /** As {@link #checkProcess}, unless growth has shown that the process lives. */
  void checkProcessIfQuiet(long wallMicros) throws IOException {
    if (!grew) {
      checkProcess(wallMicros);
    }
    grew = false;
  }

  /** Finds out whether the process lives, and seals its history if it has died. */
  void checkProcess(long wallMicros) throws IOException {
    if (state == State.EARLIER_BOOT) {
      return;
    }
    long before = spool.length();
    State found = spool.state();
    if (found == State.DEAD && spool.seal()) {
      before = spool.length();
      found = spool.state();
    }
    long after = spool.length();
    boolean settled = after == before || found == State.ALIVE;
    state = settled ? found : State.CHANGING;
    advance(after, found == State.ALIVE ? wallMicros : 0);
  }

  private void advance(long newLength, long seenAliveMicros) {
    if (newLength > length || seenAliveMicros > aliveMicros) {
      length = newLength;
      aliveMicros = Math.max(aliveMicros, seenAliveMicros);
      // The spool has each sighting before any checker does, so a seal is never behind one.
      spool.sighted(aliveMicros);
    }
  }

  /** Stores that keep up all want the same bytes, so a small read is kept for the next of them. */
  byte[] read(long offset, int count) throws IOException {
    if (offset == lastReadOffset && count == lastRead.length) {
      return lastRead;
    }
    byte[] bytes = new byte[count];
    spool.read(offset, bytes);
    if (count <= MAX_KEPT_BYTES) {
      lastRead = bytes;
      lastReadOffset = offset;
    }
    return bytes;
  }

  void confirm(long upTo) {
    // A store can know of more than was here at the last look, from an earlier shipper.
    confirmed = Math.max(confirmed, upTo <= length ? upTo : Math.min(upTo, spool.length()));
  }

  long confirmed() {
    return confirmed;
  }

  /** Frees the confirmed bytes that every connected store of the history has. */
  void releaseDelivered() throws IOException {
    long upTo = confirmed;
    for (int i = 0; i < deliveries.size(); i++) {
      upTo = Math.min(upTo, deliveries.get(i).held());
    }
    release(upTo);
  }

  /** Frees what was confirmed by the last call. A store that still lacks it asks its peers. */
  void releaseOverdue() throws IOException {
    release(confirmedEarlier);
    confirmedEarlier = confirmed;
  }

  private void release(long upTo) throws IOException {
    if (upTo > released) {
      released = upTo;
      spool.release(upTo);
    }
  }

  /** The first byte that the spool still has. */
  long released() {
    return released;
  }

  /** Whether its bytes can be trusted and sent. */
  boolean isShippable() {
    return state != State.EARLIER_BOOT;
  }

  boolean isLost() {
    return lost;
  }

  /** Whether, at the last check, no process was there to add to it. */
  boolean isOver() {
    return state == State.ENDED || state == State.EMPTY || state == State.EARLIER_BOOT;
  }

  /** Whether it is over and nothing is left to send. */
  boolean isDelivered() {
    return isOver() && confirmed >= length;
  }

  /** Whether a process is just now opening or closing it. */
  boolean isChanging() {
    return state == State.CHANGING;
  }

  RunFacts.Listed listing() {
    return new RunFacts.Listed(id, spool.process(), length, aliveMicros);
  }

  void close() {
    List.copyOf(deliveries).forEach(StoreLink.Delivery::drop);
    spool.close();
  }
}
