package io.cutwatch.server.raft.admission;

import io.cutwatch.server.raft.log.PeerState;
import io.cutwatch.server.raft.log.PeerState.Standing;
import io.cutwatch.server.raft.log.Position;
import io.cutwatch.server.raft.log.Sighting;
import io.cutwatch.server.raft.log.StopSignal;
import io.cutwatch.server.raft.log.Voters;
import io.cutwatch.wire.Address;
import java.time.Duration;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a node that does not vote tells the other nodes, and its user, about itself. */
final class Notice {
  private static final Logger LOG = LoggerFactory.getLogger(Notice.class);
  private static final Duration PAUSE = Duration.ofMillis(50);
  private static final Duration WORTH_A_WARNING = Duration.ofSeconds(5);

  private final Address self;
  private final KnownPeers knownPeers;
  private final StopSignal stop;
  private volatile @Nullable PeerState state;
  private volatile String waitingFor = "";
  private volatile boolean reading = true;
  private long waitingSinceNanos;
  private boolean warned;

  Notice(Address self, KnownPeers knownPeers, StopSignal stop) {
    this.self = self;
    this.knownPeers = knownPeers;
    this.stop = stop;
  }

  Optional<PeerState> state() {
    return Optional.ofNullable(state);
  }

  String waitingFor() {
    return waitingFor;
  }

  boolean isReadingDisk() {
    return reading;
  }

  void beginReading() {
    state = null;
    reading = true;
  }

  PeerState post(String id, Standing standing, long term, Position last, Voters voters) {
    UUID group = standing == Standing.FOUNDING ? null : knownPeers.group();
    var posted =
        new PeerState(
            self, group, id, standing, term, last, Sighting.NONE, voters, knownPeers.seen(), null);
    state = posted;
    reading = false;
    return posted;
  }

  /**
   * {@code oldLog} is the end of a log with which it could vote if a user forced it, if it has one.
   */
  void postObserving(Position oldLog) {
    post("", Standing.OBSERVING, 0, oldLog, knownPeers.voters());
  }

  void withdraw(String awaited) {
    state = null;
    reading = false;
    waitingFor = awaited;
  }

  void stopWaiting() {
    waitingFor = "";
  }

  void pause(String reason) throws InterruptedException {
    if (!reason.equals(waitingFor)) {
      waitingFor = reason;
      waitingSinceNanos = System.nanoTime();
      warned = false;
    }
    boolean longWait =
        !reason.isEmpty() && System.nanoTime() - waitingSinceNanos > WORTH_A_WARNING.toNanos();
    if (longWait && !warned) {
      warned = true;
      LOG.warn("The ledger is waiting for {}", reason);
    }
    stop.sleep(longWait ? PAUSE.multipliedBy(5) : PAUSE);
  }
}
