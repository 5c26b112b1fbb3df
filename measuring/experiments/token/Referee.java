package io.cutwatch.benchmarks.checker;

import io.cutwatch.checker.Checker;
import io.cutwatch.checker.Findings;
import io.cutwatch.model.Conclusion;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import io.cutwatch.model.RunFacts;
import io.cutwatch.model.WatchSpec;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Gives one of the product's checkers the watch and the run's facts, and takes its answer. */
final class Referee implements Findings {
  static final long MEMORY_BYTES = 256 << 20;

  /** How long the product's parts may go without a step. */
  static final long IDLE_NANOS = 2_000_000;

  final Checker checker;

  private final Track track;
  private final List<String> roster;
  private boolean finished;

  Referee(Track track, Function<Findings, Checker> maker) {
    this.track = track;
    roster = IntStream.range(0, track.histories.count()).mapToObj(Recording::name).toList();
    checker = maker.apply(this);
    checker.factsChanged(new RunFacts(1, roster, false, List.of(), List.of(), List.of()));
    checker.addWatch(new WatchSpec("all", "ALL " + track.flag + "@*", null));
  }

  /** Returns whether there is more to do at once. */
  boolean step(int shipped) {
    if (!finished && shipped == track.shipments()) {
      finished = true;
      int[] lengths = track.recording.lengths().get(shipped - 1);
      List<RunFacts.Listed> listed =
          IntStream.range(0, lengths.length)
              .mapToObj(i -> new RunFacts.Listed(i + 1, roster.get(i), lengths[i], 0))
              .toList();
      checker.factsChanged(new RunFacts(2, roster, true, List.of(), listed, List.of()));
    }
    return checker.step(track.now());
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
