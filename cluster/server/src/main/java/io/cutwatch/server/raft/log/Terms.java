package io.cutwatch.server.raft.log;

import java.nio.ByteBuffer;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Where each term of a log begins. With that, two logs can be compared long after their entries
 * have been purged.
 *
 * @param byFirstIndex it starts after a snapshot that a release up to 0.4.0 has taken
 * @param checksums by index, the {@link EntryPrint} of at least each term's first request. Voters
 *     that were set back with their memory use the same terms again
 */
public record Terms(NavigableMap<Long, Long> byFirstIndex, NavigableMap<Long, Long> checksums) {
  public static final Terms NONE = new Terms(new TreeMap<>(), new TreeMap<>());

  /** The terms once the log has this entry too. */
  Terms with(Position entry, byte[] content) {
    NavigableMap<Long, Long> begun = byFirstIndex;
    if (at(entry.index()) != entry.term()) {
      begun = plus(begun, Map.of(entry.index(), entry.term()));
    }
    if (content.length == 0 || checksums.ceilingKey(begun.lastKey()) != null) {
      return new Terms(begun, checksums);
    }
    EntryPrint print = EntryPrint.of(entry.index(), ByteBuffer.wrap(content));
    return new Terms(begun, plus(checksums, Map.of(print.index(), print.checksum())));
  }

  public Terms followedBy(Terms later) {
    return new Terms(plus(byFirstIndex, later.byFirstIndex), plus(checksums, later.checksums));
  }

  private static NavigableMap<Long, Long> plus(
      NavigableMap<Long, Long> some, Map<Long, Long> more) {
    var all = new TreeMap<>(some);
    all.putAll(more);
    return all;
  }

  long at(long index) {
    Map.Entry<Long, Long> begun = byFirstIndex.floorEntry(index);
    return begun == null ? Eras.UNKNOWN : begun.getValue();
  }

  OptionalLong firstAfter(long term) {
    return byFirstIndex.values().stream().mapToLong(t -> t).filter(t -> t > term).findFirst();
  }

  /** Whether the two logs are known to differ at this index, or before it. */
  boolean differBy(long index, Terms other) {
    return Stream.concat(byFirstIndex.keySet().stream(), other.byFirstIndex.keySet().stream())
            .anyMatch(first -> first <= index && Eras.differ(at(first), other.at(first)))
        || checksums.headMap(index, true).entrySet().stream()
            .anyMatch(
                own ->
                    !other
                        .checksums
                        .getOrDefault(own.getKey(), own.getValue())
                        .equals(own.getValue()));
  }
}
