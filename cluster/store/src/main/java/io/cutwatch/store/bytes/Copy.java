package io.cutwatch.store.bytes;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * What one store keeps of a history.
 *
 * @param length up to its first hole
 * @param behindHoles the rest, in order, with the {@link RecoveredBytes} that are not confirmed
 *     again yet
 */
public record Copy(long history, long length, List<Part> behindHoles) {
  /** The bytes between two offsets. */
  public record Part(long from, long to) {}

  public long end() {
    return behindHoles.isEmpty() ? length : behindHoles.get(behindHoles.size() - 1).to();
  }

  /** How far copies of one history go together, up to the first byte that none has. */
  public static long jointLength(List<Copy> copies) {
    Stream<Part> parts = copies.stream().flatMap(copy -> copy.behindHoles.stream());
    long length = copies.stream().mapToLong(Copy::length).max().orElse(0);
    for (Part part : parts.sorted(Comparator.comparingLong(Part::from)).toList()) {
      length = part.from() <= length ? Math.max(length, part.to()) : length;
    }
    return length;
  }
}
