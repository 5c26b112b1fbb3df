package io.cutwatch.ledger;

import io.cutwatch.model.BadInputException;
import io.cutwatch.model.RollCall;
import io.cutwatch.model.RunFacts;
import io.cutwatch.model.Spread;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A run as the ledger had it at one moment.
 *
 * @param project empty for none
 * @param watches in the order in which they were added
 * @param detections the sequence number of the latest detection, or 0
 * @param retention null if no history is ever trimmed
 */
public record Run(
    String name,
    String project,
    long startedMicros,
    @Nullable Long finishedMicros,
    RunFacts facts,
    List<RunWatch> watches,
    long detections,
    Spread spread,
    @Nullable Retention retention,
    RollCall rollCall,
    int delayBudgetMillis) {
  public Optional<RunWatch> findWatch(String watch) {
    return watches.stream().filter(candidate -> candidate.name().equals(watch)).findFirst();
  }

  /** The watch that has or had this arming, unless it has been removed. */
  public Optional<RunWatch> watchOfArming(long id) {
    return watches.stream()
        .filter(watch -> watch.armings().stream().anyMatch(arming -> arming.id() == id))
        .findFirst();
  }

  /** Throws a {@link BadInputException} if there is no such watch. */
  public RunWatch watch(String watch) {
    return findWatch(watch).orElseThrow(() -> Refusals.noSuchWatch(name, watch));
  }

  /** The id of its newest watch, or 0 if it has none. */
  public long lastWatchId() {
    return watches.stream().mapToLong(RunWatch::id).max().orElse(0);
  }

  /** Whether more of its history may yet be trimmed. */
  public boolean isTrimming() {
    return retention != null && !facts.finished();
  }

  /** The run is finished, and every watch has been checked against all that it has so far. */
  public boolean concluded() {
    return facts.finished() && watches.stream().allMatch(watch -> watch.conclusion() != null);
  }
}
