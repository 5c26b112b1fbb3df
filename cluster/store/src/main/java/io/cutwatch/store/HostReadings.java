package io.cutwatch.store;

import io.cutwatch.wire.ClockDifference;
import io.cutwatch.wire.ClockReading;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The recent clock readings of a run's hosts. Each host's latest is compared with all others every
 * second, so those lie in a list, where the cache misses overlap.
 */
final class HostReadings {
  /** {@code clock} is as in {@link io.cutwatch.wire.Message.ClockQuestion}. */
  record Host(String name, long clock) {}

  private final String run;
  private final Map<Host, Integer> places = new HashMap<>();
  private final List<Host> hosts = new ArrayList<>();
  private final List<ClockReading> readings = new ArrayList<>();
  private final List<NavigableMap<Long, ClockReading>> trails = new ArrayList<>();

  HostReadings(String run) {
    this.run = run;
  }

  /**
   * Keeps a host's reading, and compares it with those of the others that are no older than this.
   *
   * @param arrives the host has just come, or come back
   * @return null if such a host cannot yet be compared with every other
   */
  @Nullable ClockDifference compare(
      Host host, ClockReading reading, long sinceMicros, boolean arrives) {
    int own = keep(host, reading);
    int furthest = own;
    long least = 0;
    long most = 0;
    for (int other = 0; other < readings.size(); other++) {
      ClockReading ours = reading;
      ClockReading theirs = readings.get(other);
      if (other == own || theirs.atMicros() < sinceMicros) {
        continue;
      }
      if (!ours.isComparableTo(theirs)) {
        long moment = Math.min(ours.atMicros(), theirs.atMicros());
        ours = readingAt(own, moment);
        theirs = readingAt(other, moment);
      }
      if (ours != null && theirs != null) {
        most = Math.max(most, ours.mostDifference(theirs));
        if (ours.leastDifference(theirs) > least) {
          least = ours.leastDifference(theirs);
          furthest = other;
        }
      } else if (ours == null && arrives) {
        return null; // Of two hosts, the one that came later waits.
      }
    }
    return new ClockDifference(run, furthest == own ? "" : hosts.get(furthest).name(), least, most);
  }

  private int keep(Host host, ClockReading reading) {
    int place = places.computeIfAbsent(host, added -> hosts.size());
    if (place == hosts.size()) {
      hosts.add(host);
      readings.add(reading);
      trails.add(new TreeMap<>());
    }
    readings.set(place, reading);
    NavigableMap<Long, ClockReading> trail = trails.get(place);
    trail.put(reading.atMicros(), reading);
    trail.headMap(reading.atMicros() - ClockReading.SETTLING_MICROS).clear();
    return place;
  }

  /** Null if the host's recent readings do not reach back so far. */
  private @Nullable ClockReading readingAt(int place, long atMicros) {
    var before = trails.get(place).floorEntry(atMicros);
    var after = trails.get(place).ceilingEntry(atMicros);
    return before == null || after == null
        ? null
        : before.getValue().onTheWayTo(after.getValue(), atMicros);
  }
}
