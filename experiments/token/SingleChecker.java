package io.cutwatch.benchmarks.checker;

import io.cutwatch.checker.Checker;
import io.cutwatch.checker.Findings;
import io.cutwatch.checker.MemoryPageFile;
import io.cutwatch.model.Conclusion;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import io.cutwatch.model.RunFacts;
import io.cutwatch.model.WatchSpec;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/** Enters the product's checker in a race, reading every history itself. */
final class SingleChecker implements Findings {
  private static final long MEMORY_BYTES = 256 << 20;
  private static final long IDLE_NANOS = 2_000_000;

  private final Track track;
  private final Checker checker;
  private final List<String> roster;
  private int shipmentsTold;

  SingleChecker(Track track) {
    this.track = track;
    roster = IntStream.range(0, track.histories.count()).mapToObj(Recording::name).toList();
    checker = new Checker(track.histories::read, new MemoryPageFile(), MEMORY_BYTES, this);
    checker.factsChanged(new RunFacts(1, roster, false, List.of(), List.of(), List.of()));
    checker.addWatch(new WatchSpec("all", "ALL " + track.flag + "@*", null));
    track.enter(this::step);
  }

  private void step() {
    int shipped = track.shipped();
    if (shipped > shipmentsTold) {
      shipmentsTold = shipped;
      tell(track.recording.lengths().get(shipped - 1));
    }
    if (!checker.step(track.now())) {
      LockSupport.parkNanos(Math.min(IDLE_NANOS, track.nanosToNextShipment()));
    }
  }

  private void tell(int[] lengths) {
    for (int process = 0; process < lengths.length; process++) {
      checker.historyGrew(process + 1, lengths[process], 0);
    }
    if (shipmentsTold == track.shipments()) {
      List<RunFacts.Listed> listed =
          IntStream.range(0, lengths.length)
              .mapToObj(i -> new RunFacts.Listed(i + 1, roster.get(i), lengths[i], 0))
              .toList();
      checker.factsChanged(new RunFacts(2, roster, true, List.of(), listed, List.of()));
    }
  }

  @Override
  public boolean hasRoom() {
    return true;
  }

  @Override
  public void detected(Detection detection) {
    long nanos = track.now();
    track.finish(
        detection.cut().stream()
            .sorted(Comparator.comparing(CutEntry::history))
            .map(CutEntry::interval)
            .toList(),
        nanos);
  }

  @Override
  public void concluded(Conclusion conclusion) {
    if (!conclusion.gaps().isEmpty()) {
      throw new AssertionError("a whole run has gaps: " + conclusion.gaps());
    }
    track.finish(List.of(), track.now());
  }
}
