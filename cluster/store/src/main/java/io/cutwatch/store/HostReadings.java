package io.cutwatch.store;

import io.cutwatch.wire.ClockDifference;
import io.cutwatch.wire.ClockReading;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The latest clock reading of each of a run's hosts. Each is compared with all others every second,
 * so they lie in a list, where the cache misses overlap.
 */
final class HostReadings {
  record Host(String name, long machine) {}

  private final String run;
  private final Map<Host, Integer> places = new HashMap<>();
  private final List<Host> hosts = new ArrayList<>();
  private final List<ClockReading> readings = new ArrayList<>();

  HostReadings(String run) {
    this.run = run;
  }

  /**
   * Keeps a host's reading, and compares it with those of the others that are no older than this.
   */
  ClockDifference compare(Host host, ClockReading reading, long sinceMicros) {
    int own = places.computeIfAbsent(host, added -> hosts.size());
    if (own == hosts.size()) {
      hosts.add(host);
      readings.add(reading);
    }
    readings.set(own, reading);
    int furthest = own;
    long least = 0;
    long most = 0;
    for (int other = 0; other < readings.size(); other++) {
      ClockReading theirs = readings.get(other);
      if (other != own && theirs.atMicros() >= sinceMicros && reading.isComparableTo(theirs)) {
        most = Math.max(most, reading.mostDifference(theirs));
        if (reading.leastDifference(theirs) > least) {
          least = reading.leastDifference(theirs);
          furthest = other;
        }
      }
    }
    return new ClockDifference(run, furthest == own ? "" : hosts.get(furthest).name(), least, most);
  }
}
