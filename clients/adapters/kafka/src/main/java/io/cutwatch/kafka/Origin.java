package io.cutwatch.kafka;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the application knows of where a record came from. Null is what it has not asked. */
record Origin(@Nullable String topic, @Nullable Integer partition) {
  static final Origin UNKNOWN = new Origin(null, null);

  static final Comparator<Origin> ORDER =
      Comparator.comparing(Origin::topic, Comparator.nullsFirst(String::compareTo))
          .thenComparing(Origin::partition, Comparator.nullsFirst(Integer::compareTo));

  Origin and(Origin more) {
    return new Origin(
        topic == null ? more.topic : topic, partition == null ? more.partition : partition);
  }

  /** The origins that say this or less, and so do not set a record apart from one with this. */
  List<Origin> andVaguer() {
    return equals(UNKNOWN)
        ? List.of(this)
        : Stream.of(this, new Origin(topic, null), new Origin(null, partition), UNKNOWN)
            .distinct()
            .toList();
  }
}
