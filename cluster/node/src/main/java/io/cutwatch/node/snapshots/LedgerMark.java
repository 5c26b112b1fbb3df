package io.cutwatch.node.snapshots;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutwatch.ledger.LedgerView;
import io.cutwatch.ledger.RecordedDetection;
import io.cutwatch.ledger.Run;
import io.cutwatch.model.Arming;
import io.cutwatch.model.WatchSpec;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/**
 * What a snapshot takes the ledger to have. A checker never reports a match again, so its snapshot
 * would hide that match from a ledger that has been restored to an earlier state.
 *
 * @param latestSum a checksum of the last of the run's {@code detections}, since a restored ledger
 *     may have got as many again, but others
 * @param armings by id, which a restored ledger gives out again
 */
public record LedgerMark(
    long cluster,
    long startedMicros,
    long factsVersion,
    long detections,
    long latestSum,
    Map<Long, WatchSpec> armings) {
  public static final LedgerMark NONE = new LedgerMark(0, 0, 0, 0, 0, Map.of());

  private static final int LATEST = 1024;

  public static LedgerMark of(LedgerView ledger, Run run) {
    return new LedgerMark(
        ledger.clusterId(),
        run.startedMicros(),
        run.facts().version(),
        run.detections(),
        latestSum(ledger, run, run.detections()),
        armingsOf(run).collect(Collectors.toMap(Arming::id, Arming::spec)));
  }

  /** False as well while this copy of the ledger is merely behind. */
  public boolean isReachedBy(LedgerView ledger, Run run) {
    return cluster == ledger.clusterId()
        && startedMicros == run.startedMicros()
        && factsVersion <= run.facts().version()
        && detections <= run.detections()
        && armingsOf(run)
            .allMatch(now -> armings.getOrDefault(now.id(), now.spec()).equals(now.spec()))
        && latestSum == latestSum(ledger, run, detections);
  }

  private static Stream<Arming> armingsOf(Run run) {
    return run.watches().stream().flatMap(watch -> watch.armings().stream());
  }

  private static long latestSum(LedgerView ledger, Run run, long count) {
    var sum = new CRC32C();
    int wanted = (int) Math.min(count, LATEST);
    for (RecordedDetection each : ledger.detections(run.name(), count - wanted, wanted)) {
      sum.update((each.watchId() + " " + each.instance() + "\n").getBytes(UTF_8));
    }
    return sum.getValue();
  }
}
