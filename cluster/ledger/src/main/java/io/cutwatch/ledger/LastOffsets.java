package io.cutwatch.ledger;

import io.cutwatch.model.ClockAccount;
import io.cutwatch.model.ClockOffset;
import io.cutwatch.model.ClockSettings;
import io.cutwatch.model.Clocks.Breach;
import io.cutwatch.watch.Names;
import io.cutwatch.wire.ClockReading;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * How far each host's clock last was from the nodes' wall clocks. Timekeepers forget when they
 * restart, so this is all that a late host can be held to once the others have gone. A node's clock
 * that was set in between looks like a difference. The fields are a stored format.
 */
final class LastOffsets {
  private record Last(long wallMicros, List<ClockOffset> offsets) {}

  private final Map<String, Last> byHost = new TreeMap<>();

  void take(String host, ClockAccount account) {
    byHost.put(host, new Last(account.settings().lastWallMicros(), account.offsets()));
  }

  /** Between a host that has just reported, and those that went while it was away. */
  List<Breach> breachesOf(
      String host, long awayMicros, Predicate<String> awaited, long toleranceMicros) {
    List<Breach> found = new ArrayList<>();
    Last own = byHost.get(host);
    byHost.forEach(
        (other, theirs) -> {
          if (own == null || other.equals(host) || awaited.test(other)) {
            return;
          }
          long drift = Math.abs(own.wallMicros - theirs.wallMicros) / ClockReading.MICROS_PER_DRIFT;
          for (ClockOffset one : own.offsets) {
            for (ClockOffset same : theirs.offsets) {
              long apart = Math.abs(one.micros() - same.micros());
              long error = one.errorMicros() + same.errorMicros() + drift;
              long most = apart + error;
              if (one.node().equals(same.node())
                  && apart - error > toleranceMicros
                  && theirs.wallMicros + most > awayMicros) {
                String cause =
                    "by the clock of node %s, those of host %s and host %s differed by %s"
                        .formatted(
                            one.node(),
                            Names.excerpt(host),
                            Names.excerpt(other),
                            ClockSettings.inMillis(apart));
                found.add(new Breach(awayMicros - most, own.wallMicros + most, cause));
              }
            }
          }
        });
    return found;
  }
}
