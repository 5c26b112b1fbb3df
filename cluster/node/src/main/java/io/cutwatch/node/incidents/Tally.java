package io.cutwatch.node.incidents;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.cutwatch.api.Headline;
import io.cutwatch.api.Incident;
import io.cutwatch.api.Reported;
import io.cutwatch.model.Detection;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** An incident that may still grow. */
final class Tally {
  static final long NO_TIME = Long.MIN_VALUE;

  long fromMicros;
  long toMicros;
  private long first;
  private long last;
  private long detections = 1;
  private long overlaps;
  private long apart;
  private long known;

  /** Hashes. Null if there are no keys, or they are no longer counted. */
  private @Nullable Set<Long> keys;

  Tally(Reported found, List<String> keyVariables, boolean isKnown) {
    Detection detection = found.detection();
    fromMicros = Objects.requireNonNullElse(Headline.latestStart(detection), NO_TIME);
    toMicros = fromMicros;
    first = found.sequence();
    last = first;
    overlaps = Boolean.TRUE.equals(detection.overlappedOnWallClock()) ? 1 : 0;
    apart = Boolean.FALSE.equals(detection.overlappedOnWallClock()) ? 1 : 0;
    known = isKnown ? 1 : 0;
    if (!keyVariables.isEmpty()) {
      String key = keyVariables.stream().map(detection.bindings()::get).collect(joining("\0"));
      keys = new HashSet<>(2);
      keys.add(UUID.nameUUIDFromBytes(key.getBytes(UTF_8)).getLeastSignificantBits());
    }
  }

  void add(Tally other) {
    fromMicros = Math.min(fromMicros, other.fromMicros);
    toMicros = Math.max(toMicros, other.toMicros);
    first = Math.min(first, other.first);
    last = Math.max(last, other.last);
    detections += other.detections;
    overlaps += other.overlaps;
    apart += other.apart;
    known += other.known;
    if (keys == null || other.keys == null) {
      keys = null;
    } else {
      keys.addAll(other.keys);
    }
  }

  boolean hasOverlap() {
    return overlaps > 0;
  }

  int keysKept() {
    return keys == null ? 0 : keys.size();
  }

  void stopCountingKeys() {
    keys = null;
  }

  Incident toIncident(Grouping.Subject subject) {
    return new Incident(
        subject.watch(),
        first,
        last,
        subject.processesId(),
        subject.processes(),
        subject.processCount(),
        fromMicros == NO_TIME ? null : fromMicros,
        fromMicros == NO_TIME ? null : toMicros,
        detections,
        keys == null ? null : keys.size(),
        overlaps,
        apart,
        known,
        "");
  }
}
