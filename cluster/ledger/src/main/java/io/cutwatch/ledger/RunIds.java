package io.cutwatch.ledger;

import io.cutwatch.wire.IdClaim;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Which history has each id of a run: the first to claim it. The fields are a stored format. */
final class RunIds {
  private final Map<Long, Long> fingerprints = new TreeMap<>();
  private final Set<Long> collided = new TreeSet<>();

  /** Returns whether the id is now the claimant's. */
  boolean take(IdClaim claim) {
    fingerprints.putIfAbsent(claim.history(), claim.fingerprint());
    return grants(claim);
  }

  boolean grants(IdClaim claim) {
    return Long.valueOf(claim.fingerprint()).equals(fingerprints.get(claim.history()));
  }

  /** It is 0 for a history that was archived before there were claims. */
  long fingerprintOf(long history) {
    return fingerprints.getOrDefault(history, 0L);
  }

  void forget(List<Long> histories) {
    histories.forEach(fingerprints::remove);
  }

  void collide(long history) {
    collided.add(history);
  }

  boolean hasCollided(long history) {
    return collided.contains(history);
  }

  /**
   * A stamp with such an id could be either history's, and a probe records none that seems old or
   * its own. So any two events may have been ordered unseen, and no match can be proved.
   */
  boolean haveCollided() {
    return !collided.isEmpty();
  }
}
