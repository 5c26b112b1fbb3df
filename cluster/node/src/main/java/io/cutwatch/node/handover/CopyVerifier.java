package io.cutwatch.node.handover;

import io.cutwatch.ledger.Command;
import io.cutwatch.ledger.Handover;
import io.cutwatch.ledger.Ledger;
import io.cutwatch.store.StoreAccount;
import io.cutwatch.wire.Placement;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * While a node leaves, has this node's store file and read back the recorded bytes of the groups
 * that belong on it, and tells the ledger how far it is. It keeps looking, so it takes its word
 * back if the store finds damage.
 */
public final class CopyVerifier extends LedgerAgent {
  private static final long PROGRESS_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long NO_ROUND = -1;

  /**
   * By run and history. They are fixed for a round, or a live run would never be caught up with.
   */
  private final Map<String, Map<Long, Long>> targets = new HashMap<>();

  private long round = NO_ROUND;
  private Handover.@Nullable Progress told;
  private long toldNanos;

  public CopyVerifier(String node, Ledger ledger, StoreAccount account) {
    super(node, ledger, account);
  }

  @Override
  void forget() {
    targets.clear();
    round = NO_ROUND;
    told = null;
  }

  @Override
  List<Command> look(StoreAccount.Standing standing, long nowNanos) {
    // First, so that whatever changes from here on ends the round, and voids this look's word.
    long latest = view.round();
    Set<String> leaving = view.leaving();
    if (leaving.isEmpty() || leaving.contains(node) || standing.epoch() != view.epoch()) {
      forget();
      return List.of();
    }
    if (latest != round) {
      forget();
      round = latest;
      view.runs().forEach(run -> targets.put(run.name(), targetsOf(run.name(), standing.groups())));
    }
    Handover.Progress progress = verify(standing.groups());
    if (told != null && (progress.equals(told) || isTooSoon(progress, told, nowNanos))) {
      return List.of();
    }
    told = progress;
    toldNanos = nowNanos;
    return List.of(new Command.Verified(node, round, progress));
  }

  private boolean isTooSoon(Handover.Progress now, Handover.Progress before, long nowNanos) {
    return now.verifiedGroups() == before.verifiedGroups() && nowNanos - toldNanos < PROGRESS_NANOS;
  }

  private Map<Long, Long> targetsOf(String run, Set<Integer> groups) {
    Map<Long, Long> lengths = new HashMap<>(view.confirmedLengths(run));
    lengths.keySet().removeIf(history -> !groups.contains(Placement.groupOf(history)));
    return lengths;
  }

  private Handover.Progress verify(Set<Integer> groups) {
    long verified = groups.stream().mapToLong(group -> 1L << group).sum();
    long bytesToGo = 0;
    for (var run : targets.entrySet()) {
      long before = bytesToGo;
      for (var target : run.getValue().entrySet()) {
        long bytes = account.verify(run.getKey(), target.getKey(), target.getValue());
        verified &= bytes == 0 ? -1 : ~(1L << Placement.groupOf(target.getKey()));
        bytesToGo += bytes;
      }
      if (bytesToGo > before) {
        // A loss, or the deletion of the run, lowers what must exist.
        Map<Long, Long> now = view.confirmedLengths(run.getKey());
        run.getValue()
            .replaceAll((history, length) -> Math.min(length, now.getOrDefault(history, 0L)));
      }
    }
    return new Handover.Progress(verified, bytesToGo);
  }
}
