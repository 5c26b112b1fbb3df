package io.cutwatch.shipper;

import io.cutwatch.wire.Clock;
import io.cutwatch.wire.PageBuilder;
import io.cutwatch.wire.Placement;
import io.cutwatch.wire.StreamId;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The streams of a host: one for each group of histories of each run. */
final class Streams {
  private record Group(String run, int group) {}

  private final LongSupplier numbers;
  private final PagePool pool;
  private final Warnings warnings;
  private final PageBuilder page = new PageBuilder();
  private final Map<Group, StreamWriter> byGroup = new LinkedHashMap<>();

  Streams(LongSupplier numbers, int windowBytes, Warnings warnings) {
    this.numbers = numbers;
    this.pool = new PagePool(windowBytes);
    this.warnings = warnings;
  }

  Collection<StreamWriter> all() {
    return byGroup.values();
  }

  /** Returns whether that took a new stream. */
  boolean add(Shipment shipment, Spools.Run spools) {
    int before = byGroup.size();
    byGroup
        .computeIfAbsent(
            groupOf(shipment),
            group ->
                new StreamWriter(
                    new StreamId(group.run(), group.group(), numbers.getAsLong()),
                    spools,
                    pool,
                    warnings))
        .add(shipment);
    return byGroup.size() > before;
  }

  void remove(Shipment shipment) {
    Objects.requireNonNull(byGroup.get(groupOf(shipment))).remove(shipment);
  }

  /**
   * Ends the streams of a run whose histories have been removed, whatever they have yet to send.
   */
  void removeRun(String run) {
    byGroup.keySet().removeIf(group -> group.run().equals(run));
  }

  /** Ends the streams that are done, and returns whether there were any. */
  boolean removeDone() {
    return all().removeIf(StreamWriter::isDone);
  }

  /** Writes a page of each stream that has news, or several if it has a backlog. */
  void write(Clock clock) {
    long wallMicros = clock.wallMicros();
    // Pages that are cut at one moment hold nearly all the causes of what they hold.
    for (StreamWriter stream : all()) {
      stream.measure();
    }
    for (StreamWriter stream : all()) {
      stream.write(page, wallMicros, Math.max(1, pool.windowBytes / byGroup.size()));
    }
  }

  /** Whether some stream has more to send than its last tick could. */
  boolean haveBacklog() {
    for (StreamWriter stream : all()) {
      if (stream.hasBacklog()) {
        return true;
      }
    }
    return false;
  }

  @Nullable StreamWriter find(StreamId id) {
    for (StreamWriter stream : all()) {
      if (stream.id.equals(id)) {
        return stream;
      }
    }
    return null;
  }

  private static Group groupOf(Shipment shipment) {
    return new Group(shipment.run, Placement.groupOf(shipment.id));
  }
}
