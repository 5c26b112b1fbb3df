package io.cutwatch.store.bytes;

import io.cutwatch.wire.Extent;
import java.util.List;

/**
 * What one store keeps of a history.
 *
 * @param length up to its first hole
 * @param behindHoles the rest, in order, with the {@link RecoveredBytes} that are not confirmed
 *     again yet
 */
public record Copy(long history, long length, List<Extent> behindHoles) {

  public long end() {
    return behindHoles.isEmpty() ? length : behindHoles.get(behindHoles.size() - 1).to();
  }

  /** How far copies of one history go together, up to the first byte that none has. */
  public static long jointLength(List<Copy> copies) {
    return Extent.firstMissing(
        copies.stream().flatMap(copy -> copy.behindHoles.stream()).toList(),
        copies.stream().mapToLong(Copy::length).max().orElse(0));
  }
}
