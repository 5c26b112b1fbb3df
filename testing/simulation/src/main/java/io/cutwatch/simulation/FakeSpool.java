package io.cutwatch.simulation;

import io.cutwatch.probe.spool.SpoolReader.State;
import io.cutwatch.properties.Recording;
import io.cutwatch.shipper.Spools;
import io.cutwatch.wire.Clock;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A spool into which a recorded history is published bit by bit. It remembers when. */
final class FakeSpool implements Spools.History {
  final Recording.History history;
  boolean deleted;
  boolean discarded;
  private boolean archived;

  private final Clock clock;
  private final PlantedBug bug;
  private final NavigableMap<Long, Long> lengthsByTime = new TreeMap<>();
  private State state = State.EMPTY;
  private long length;
  private long released;
  private long confirmed;
  private long endedAtMicros = Long.MAX_VALUE;
  private boolean ended;

  FakeSpool(Recording.History history, Clock clock, PlantedBug bug) {
    this.history = history;
    this.clock = clock;
    this.bug = bug;
  }

  /** The process writes up to this length. */
  void publish(long newLength) {
    if (state != State.EARLIER_BOOT) {
      lengthsByTime.putIfAbsent(clock.wallMicros(), length);
      length = newLength;
      state = State.ALIVE;
    }
  }

  /** The process closes its history. */
  void end() {
    if (state != State.EARLIER_BOOT) {
      publish(history.bytes().length);
      endedAtMicros = clock.wallMicros();
      state = State.ENDED;
      ended = true;
    }
  }

  /** The process is killed, and its last record is left for the shipper to write as the seal. */
  void kill() {
    if (state != State.EARLIER_BOOT) {
      endedAtMicros = clock.wallMicros();
      state = State.DEAD;
    }
  }

  /** The host loses power. What the spool says of its released length may then be out of date. */
  void reboot(boolean headerIsStale) {
    endedAtMicros = Math.min(endedAtMicros, clock.wallMicros());
    released = headerIsStale ? released / 2 : released;
    state = State.EARLIER_BOOT;
  }

  boolean isLost() {
    return state == State.EARLIER_BOOT && !ended;
  }

  boolean hasEnded() {
    return ended;
  }

  boolean hasStarted() {
    return length > 0;
  }

  /** The most that the shipper has given up, which it may do only once it is confirmed. */
  long everReleased() {
    return confirmed;
  }

  /** Whether the process lived at that time, with a history no longer than that. */
  boolean wasAlive(long wallMicros, long maxLength) {
    var next = lengthsByTime.ceilingEntry(wallMicros);
    return wallMicros <= endedAtMicros && (next == null ? length : next.getValue()) <= maxLength;
  }

  /** Whether so many bytes have the history's end, and that time has come. */
  boolean wasDown(long wallMicros, long withLength) {
    return ended && withLength == length && wallMicros <= clock.wallMicros();
  }

  @Override
  public String process() {
    return history.name();
  }

  @Override
  public long fingerprint() {
    return Arrays.hashCode(history.bytes());
  }

  @Override
  public long length() {
    return length;
  }

  @Override
  public long released() {
    return released;
  }

  @Override
  public void read(long offset, byte[] into, int at, int count) {
    Promises.require(
        offset >= released && offset + count <= length && state != State.EARLIER_BOOT,
        "the shipper read bytes that the spool does not have");
    System.arraycopy(history.bytes(), (int) offset, into, at, count);
  }

  @Override
  public void release(long offset) {
    Promises.require(offset <= length, "the shipper released bytes that were never written");
    released = Math.max(released, offset);
    confirmed = Math.max(confirmed, released);
  }

  @Override
  public State state() {
    return bug == PlantedBug.SIGHTING_OF_THE_DEAD && state == State.DEAD ? State.ALIVE : state;
  }

  @Override
  public boolean isEndedAndReleased() {
    return ended && released == length;
  }

  @Override
  public void sighted(long wallMicros) {}

  @Override
  public boolean seal() {
    Promises.require(state == State.DEAD, "the shipper sealed a history that was not dead");
    long diedAtMicros = endedAtMicros;
    end();
    endedAtMicros = diedAtMicros;
    return true;
  }

  @Override
  public boolean isArchivable() {
    return true;
  }

  /** No simulated process restarts after its end, so an archived spool is as good as deleted. */
  @Override
  public boolean archive() {
    Promises.require(isEndedAndReleased(), "the shipper archived a spool that it had not shipped");
    archived = true;
    deleted = true;
    return true;
  }

  boolean discard(long withLength) {
    boolean now = archived && !discarded && length == withLength;
    discarded |= now;
    return now;
  }

  @Override
  public void close() {}

  @Override
  public void delete() {
    Promises.require(ended || state == State.EARLIER_BOOT, "the shipper deleted a live spool");
    confirmed = state == State.EARLIER_BOOT ? confirmed : length;
    deleted = true;
  }
}
