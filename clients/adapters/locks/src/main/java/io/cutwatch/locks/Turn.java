package io.cutwatch.locks;

import io.cutwatch.probe.Probe;
import io.cutwatch.probe.ownership.Handovers;
import io.cutwatch.probe.ownership.Handovers.Found;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;

/**
 * One holder's dealings with the store. Most locks do not count their handovers, so a holder leaves
 * a <em>claim</em> as it reads, and replaces that by its stamp. A successor that finds a claim
 * knows that a stamp is missing. A holder that cannot leave its claim records that doubt itself.
 *
 * @param covered the entries that this holder's stamp replaces
 * @param beforeRelease records the release as a signal with no stamp, if no claim tells of it
 */
record Turn(
    Probe probe, StoreCalls store, UUID lock, List<String> covered, Runnable beforeRelease) {
  private static final String CLAIM = "claim:";

  /** The name of every turn: a stamp is for whoever finds no claim beside it. */
  private static final String NEXT = "next";

  /** Call this after the acquire, before the flag rises. */
  static Turn begin(Probe probe, StoreCalls store, UUID lock) {
    String claim = CLAIM + UUID.randomUUID();
    List<String> stored = store.exchange(lock, claim, List.of());
    long boardId = lock.getMostSignificantBits();
    if (stored == null) {
      // The store may never have the claim, but this host's successors can still be told.
      probe.board().put(boardId, new byte[0]);
    }
    List<String> others =
        Objects.requireNonNullElse(stored, List.<String>of()).stream()
            .filter(entry -> !entry.equals(claim))
            .distinct()
            .toList();
    boolean followsDirectly =
        others.stream().allMatch(Handovers::isEntry)
            && !store.hasFailedLately()
            && probe.board().neverHad(boardId);
    // An empty store may have lost its data, so it does not show that a holder is the first.
    Handovers.accept(probe, List.of(new Found(others, followsDirectly ? NEXT : null, false)));
    List<String> covered = new ArrayList<>(others);
    covered.add(claim);
    Runnable beforeRelease = stored == null ? probe.announceSendLost() : () -> {};
    return new Turn(probe, store, lock, covered, beforeRelease);
  }

  /** Call this after the flag has fallen, before the release. */
  void end() {
    String entry = Handovers.entry(probe, NEXT);
    store.write(lock, entry, covered.stream().filter(old -> !old.equals(entry)).toList());
    beforeRelease.run();
  }
}
