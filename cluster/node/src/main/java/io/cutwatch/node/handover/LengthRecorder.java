package io.cutwatch.node.handover;

import io.cutwatch.ledger.Command;
import io.cutwatch.ledger.Ledger;
import io.cutwatch.ledger.Run;
import io.cutwatch.store.StoreAccount;
import io.cutwatch.wire.HistoryLength;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Records in the ledger how much of each history this node's store knows to be confirmed. Three
 * stores know the same, so it records a length only if none has done so since its last look.
 */
public final class LengthRecorder extends LedgerAgent {
  /** A confirmed byte is recorded within two of these. */
  static final long PERIOD_NANOS = Duration.ofSeconds(5).toNanos();

  /** A run as of the last look at it, with the lengths that the ledger lacked then. */
  private record Seen(long storeVersion, LossesSeen losses, List<HistoryLength> unrecorded) {
    static final Seen NEVER = new Seen(0, LossesSeen.NONE, List.of());
  }

  /**
   * What decides which histories are lost. Not the facts' version, which a record itself raises.
   */
  private record LossesSeen(int count, boolean hasEveryList) {
    static final LossesSeen NONE = new LossesSeen(0, false);

    static LossesSeen of(Run run) {
      int count = run.facts().losses().size();
      return count == 0 ? NONE : new LossesSeen(count, run.facts().hasEveryList());
    }
  }

  private Map<String, Seen> seen = Map.of();
  private Map<String, Long> factsVersions = Map.of();
  private @Nullable Long recordedEpoch;
  private long periodStartNanos;

  public LengthRecorder(String node, Ledger ledger, StoreAccount account) {
    super(node, ledger, account);
  }

  @Override
  void forget() {
    seen = Map.of();
    recordedEpoch = null;
  }

  @Override
  List<Command> look(StoreAccount.Standing standing, long nowNanos) {
    boolean newEpoch = standing.mayRecord() && !Objects.equals(recordedEpoch, standing.epoch());
    boolean due = seen.isEmpty() || nowNanos - periodStartNanos >= PERIOD_NANOS;
    Map<String, Long> versions = view.factsVersions();
    if (!due && !newEpoch && versions.equals(factsVersions)) {
      return List.of();
    }
    factsVersions = versions;
    periodStartNanos = due ? nowNanos : periodStartNanos;
    Map<String, Seen> next = new HashMap<>();
    Map<String, List<HistoryLength>> news = new LinkedHashMap<>();
    for (Run run : view.runs()) {
      Seen before = seen.getOrDefault(run.name(), Seen.NEVER);
      // A verdict is about to rest on the lengths of what is lost.
      boolean urgent = newEpoch || !LossesSeen.of(run).equals(before.losses());
      Seen now = urgent || (due && mayHaveNews(run, before)) ? lookAt(run) : before;
      next.put(run.name(), now);
      if (urgent || due) {
        news.put(run.name(), urgent ? now.unrecorded() : overdue(run.name(), before, now));
      }
    }
    seen = next;
    recordedEpoch = newEpoch ? Long.valueOf(standing.epoch()) : recordedEpoch;
    return Command.RecordLengths.inParts(node, news, newEpoch ? recordedEpoch : null);
  }

  private boolean mayHaveNews(Run run, Seen before) {
    return !before.unrecorded().isEmpty() || account.version(run.name()) != before.storeVersion();
  }

  private Seen lookAt(Run run) {
    long version = account.version(run.name());
    return new Seen(
        version, LossesSeen.of(run), view.unrecorded(run.name(), account.lengths(run.name())));
  }

  private List<HistoryLength> overdue(String run, Seen before, Seen now) {
    Set<Long> histories =
        view.unrecorded(run, before.unrecorded()).stream()
            .map(HistoryLength::history)
            .collect(Collectors.toSet());
    return now.unrecorded().stream().filter(each -> histories.contains(each.history())).toList();
  }
}
