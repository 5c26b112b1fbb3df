package io.cutwatch.shipper;

import io.cutwatch.wire.Clock;
import io.cutwatch.wire.HostId;
import io.cutwatch.wire.HostRequest;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A sign that a host's list of histories may not be whole, on its way to becoming a gap. The sign
 * must stay on disk until the ledger has it, so that a successor would find it too.
 */
final class Doubt {
  /** The names are a stored format. */
  enum Cause {
    REMOVED("spools on host %s were deleted before it had listed them"),
    SET_BACK("the cluster was restored after host %s had let go of this run's spools"),
    TURNED_AWAY("a process on host %s was not recorded, as an earlier run of this name had ended");

    private final String text;

    Cause(String text) {
      this.text = text;
    }

    HostRequest request(@Nullable String run, HostId host, Map<Long, Long> unlessListed) {
      return new HostRequest.DoubtList(run, host, text.formatted(host.name()), unlessListed);
    }
  }

  /** Making a directory again while it is being deleted would fail whoever deletes it. */
  private static final long SETTLING_MILLIS = 1_000;

  final Cause cause;

  private final Clock clock;
  private long settledAtMillis = Long.MAX_VALUE;

  /**
   * @param run null if it concerns every run
   */
  Doubt(@Nullable String run, HostId host, Cause cause, Requests requests, Clock clock) {
    this.cause = cause;
    this.clock = clock;
    requests.add(
        cause.request(run, host, Map.of()),
        () -> settledAtMillis = clock.millis() + SETTLING_MILLIS);
  }

  /** Whether its sign may now be cleared away. */
  boolean isSettled() {
    return clock.millis() >= settledAtMillis;
  }
}
