package io.cutwatch.store;

import io.cutwatch.wire.Address;
import io.cutwatch.wire.Placement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Finds the copies that neither belong here nor are mirrored, and gives each up once its three
 * stores have held all of it for a while. Those stores must go by the same members as this one, so
 * none of them can be giving up its own copy on the strength of ours.
 */
final class Surplus {
  private static final long SURVEY_MILLIS = 1_000;

  private final Store store;
  private final long graceMillis;
  private Map<Copy, Long> needlessSinceMillis = Map.of();

  /**
   * The third copy of a growing history always trails, so it is held to the last survey's length.
   */
  private Map<Copy, Long> lastConfirmed = Map.of();

  private long surveyAtMillis;

  Surplus(Store store, long graceMillis) {
    this.store = store;
    this.graceMillis = graceMillis;
  }

  /** Call when the members or the mirrored runs have changed. */
  void startOver() {
    needlessSinceMillis = Map.of();
    survey();
  }

  void surveyIfDue() {
    if (store.clock.millis() >= surveyAtMillis) {
      survey();
    }
  }

  private void survey() {
    long now = store.clock.millis();
    surveyAtMillis = now + SURVEY_MILLIS;
    long fingerprint = store.catalog.placement().fingerprint();
    Set<Integer> groups = new TreeSet<>();
    Map<Copy, Long> needless = new HashMap<>();
    Map<Copy, Long> confirmed = new HashMap<>();
    for (Copy copy : store.catalog.copies()) {
      HistoryFile file = copy.contents.file;
      if (!store.repairer.isWanted(copy)
          && (file.present || copy.contents.length() > file.start())) {
        groups.add(Placement.groupOf(copy.history));
        confirmed.put(copy, copy.confirmed);
        if (isHeldByAll(copy, fingerprint)) {
          needless.put(copy, needlessSinceMillis.getOrDefault(copy, now));
        }
      }
    }
    needlessSinceMillis = needless;
    lastConfirmed = confirmed;
    store.repairer.followGroups(List.copyOf(groups));
    store.files.dropIfIdle(
        store.catalog.copies().stream()
            .filter(copy -> now - needless.getOrDefault(copy, Long.MAX_VALUE) >= graceMillis)
            .toList());
  }

  private boolean isHeldByAll(Copy copy, long fingerprint) {
    List<Address> stores = store.catalog.placement().storesOf(copy.history);
    long needed = Math.max(copy.firstMissing(), lastConfirmed.getOrDefault(copy, copy.confirmed));
    long holders =
        copy.claims.stream()
            .filter(claim -> claim.held >= needed)
            .map(claim -> claim.peer.address)
            .filter(at -> stores.contains(at) && store.pacer.agreesOnMembers(at, fingerprint))
            .count();
    return holders == Placement.COPIES;
  }
}
