package io.cutwatch.shipper;

import io.cutwatch.model.RunFacts;
import io.cutwatch.probe.spool.DamagedBacklogException;
import io.cutwatch.probe.spool.SpoolReader.State;
import io.cutwatch.wire.IdClaim;
import io.cutwatch.wire.PageBuilder;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import org.jspecify.annotations.Nullable;

/** One history on its way from its spool to the stores. */
final class Shipment {
  private static final long DOWN_SIGHTING_MICROS = 500_000;

  final String run;
  final long id;
  final Spools.History spool;

  /** As of the last look at the spool. */
  long length;

  /** When the process was last known to be alive, with a history no longer than {@link #length}. */
  long aliveMicros;

  /** No later byte is shipped for now. */
  long limit = Long.MAX_VALUE;

  /** The ledger has said that no other history has its id. Until then no byte is shipped. */
  boolean ownsId;

  /** The length that the ledger has been asked to list as delivered, or -1. */
  long listedLength = -1;

  /** Null if it is of an earlier boot. */
  @Nullable ProgramClock programClock;

  private State state;
  private boolean lost;
  private boolean foundEnded;
  private long confirmed;

  /** How the latest try to read its next bytes found them missing, if it did. */
  private @Nullable IOException lackOfBytes;

  /** The latest try to seal it found a file missing. */
  private boolean sealLackedFile;

  private long paged;
  private long pagedSighting;

  /** When an ended history was last seen not to have restarted. A live outage is told by that. */
  private long downMicros;

  private long lookedAtMicros;
  private boolean grew;
  private long released;

  Shipment(String run, long id, Spools.History spool) throws IOException {
    this.run = run;
    this.id = id;
    this.spool = spool;
    state = spool.state();
    foundEnded = state == State.ENDED || state == State.DEAD;
    startAt(spool.released());
    if (state == State.EARLIER_BOOT) {
      // Whatever else a power loss did to the spool, what it had released was confirmed.
      lost = !spool.isEndedAndReleased();
    } else {
      state = State.CHANGING;
    }
  }

  /**
   * Takes an earlier shipper's word that the history ended at this length and was confirmed. A
   * restart since then would show, as it syncs its spool.
   */
  void wasDeliveredAt(long end) {
    if (lost && spool.length() <= end && !spool.hasUnrecorded()) {
      lost = false;
      startAt(end);
    }
  }

  boolean isOfEarlierBoot() {
    return state == State.EARLIER_BOOT;
  }

  private void startAt(long offset) {
    released = offset;
    confirmed = offset;
    paged = offset;
    length = offset;
  }

  /**
   * Notes any growth up to a length that was measured after this wall time.
   *
   * @return a sighting that the caller must give to the spool at once, or 0
   */
  long look(long measured, long wallMicros) {
    boolean longer = measured > length;
    if (longer) {
      length = measured;
      // The process wrote since the last look, so it was alive then.
      aliveMicros = Math.max(aliveMicros, lookedAtMicros);
      grew = true;
      state = State.CHANGING;
    }
    lookedAtMicros = wallMicros;
    if (state == State.ENDED && !lost) {
      downMicros = wallMicros - wallMicros % DOWN_SIGHTING_MICROS;
    }
    return longer ? aliveMicros : 0;
  }

  /** Whether it has not grown since the last call. Growth shows that the process lives. */
  boolean hasBeenQuiet() {
    boolean quiet = !grew;
    grew = false;
    return quiet;
  }

  /** Finds out whether the process lives, and seals its history if it has died. */
  void checkProcess(long wallMicros) throws IOException {
    if (!isShippable()) {
      return;
    }
    sealLackedFile = false;
    long before = spool.length();
    State found = spool.state();
    if (found == State.DEAD && seal()) {
      before = spool.length();
      found = spool.state();
    }
    long after = spool.length();
    boolean settled = after == before || found == State.ALIVE;
    state = settled ? found : State.CHANGING;
    foundEnded = found == State.ENDED;
    boolean alive = found == State.ALIVE;
    if (alive && spool.hasTimedBeyond(after)) {
      // That record may end an interval before now. Only a seal, if it is never published, may use
      // this sighting.
      spool.sighted(wallMicros);
      alive = false;
    }
    advance(after, alive ? wallMicros : 0);
  }

  private boolean seal() throws IOException {
    try {
      return spool.seal();
    } catch (NoSuchFileException e) {
      sealLackedFile = true;
      throw e;
    }
  }

  private void advance(long newLength, long seenAliveMicros) {
    if (newLength > length || seenAliveMicros > aliveMicros) {
      length = newLength;
      aliveMicros = Math.max(aliveMicros, seenAliveMicros);
      // The spool has each sighting before any checker does, so a seal is never behind one.
      spool.sighted(aliveMicros);
    }
  }

  /** Adds its new bytes and sighting, if it has any, and returns whether some bytes did not fit. */
  boolean addPiece(PageBuilder page, int maxBytes) throws IOException {
    long sighting = Math.max(aliveMicros, downMicros);
    if (paged == length ? pagedSighting == sighting || length == 0 : unpaged() == 0) {
      return false;
    }
    int count = (int) Math.min(maxBytes, unpaged());
    lackOfBytes = null;
    try {
      spool.read(paged, page.room(count), page.position(), count);
    } catch (NoSuchFileException | EOFException | DamagedBacklogException e) {
      lackOfBytes = e;
      throw e;
    }
    boolean more = paged + count < length;
    page.add(id, paged, count, more ? 0 : sighting);
    paged += count;
    pagedSighting = more ? pagedSighting : sighting;
    return unpaged() > 0;
  }

  void confirm(long upTo) {
    confirmed = Math.max(confirmed, upTo);
  }

  long confirmed() {
    return confirmed;
  }

  /** How much has been put into pages. */
  long paged() {
    return paged;
  }

  /** As far as it may be shipped. */
  long unpaged() {
    return ownsId ? Math.min(length, limit) - paged : 0;
  }

  /** Frees the bytes that are confirmed. */
  void release() throws IOException {
    if (confirmed > released) {
      released = confirmed;
      spool.release(released);
    }
  }

  /** The first byte that the spool still has. */
  long released() {
    return released;
  }

  /** Whether the history's bytes can be trusted and sent. */
  boolean isShippable() {
    return state != State.EARLIER_BOOT && !lost;
  }

  /** Whether its process is gone, and the rest cannot be sent since a file is gone or damaged. */
  boolean isCutShort() {
    return !lost && confirmed >= paged && (sealLackedFile || (lackOfBytes != null && isOver()));
  }

  /** Why it {@link #isCutShort}. */
  String causeOfLoss() {
    if (lackOfBytes instanceof DamagedBacklogException) {
      return RunShipping.DAMAGED;
    }
    return lackOfBytes instanceof EOFException ? RunShipping.TRUNCATED : RunShipping.DELETED;
  }

  /** Gives up the rest. Its length stays, since its latest sighting holds for no shorter one. */
  void giveUp() {
    lost = true;
    state = State.ENDED;
  }

  boolean isLost() {
    return lost;
  }

  /** Whether, at the last check, no process was there to add to it. */
  boolean isOver() {
    return state == State.ENDED || state == State.EMPTY || state == State.EARLIER_BOOT;
  }

  /** Whether the history is over and nothing is left to send. */
  boolean isDelivered() {
    return lost || (isOver() && confirmed >= length);
  }

  /** Whether the history's spool may be put away until its process restarts. */
  boolean isArchivable() {
    return state == State.ENDED && !lost && released >= length && spool.isArchivable();
  }

  /**
   * Whether the history's process seems to have ended, so that it will be archived once it is
   * shipped.
   */
  boolean awaitsArchive() {
    return foundEnded && spool.isArchivable();
  }

  /** Whether a process is just now opening or closing it, or exiting. */
  boolean isChanging() {
    return state == State.CHANGING;
  }

  IdClaim claim() {
    return new IdClaim(id, spool.process(), spool.fingerprint());
  }

  RunFacts.Listed listing() {
    return new RunFacts.Listed(id, spool.process(), length, aliveMicros);
  }

  void close() {

    spool.close();
  }
}
