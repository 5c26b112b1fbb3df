package io.cutwatch.checker.match.keys;

import static io.cutwatch.checker.scratch.Scratch.NULL;

import io.cutwatch.checker.index.PackedPoint;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * The processes that have tracks of one flag on their shelves, whatever the keys. Those that have
 * long been done with it are set aside behind a {@link Barrier}. A snapshot needs none of this.
 */
final class FlagHolders {
  private final int flag;
  private final Tracks tracks;
  private final Newcomer newcomer;
  private final Barrier barrier;
  private final List<Timeline> all = new ArrayList<>();
  private final List<Timeline> active = new ArrayList<>();
  private final BitSet isListed = new BitSet();
  private final BitSet isActive = new BitSet();

  FlagHolders(RunIndex run, int flag, Tracks tracks, Newcomer newcomer) {
    this.flag = flag;
    this.tracks = tracks;
    this.newcomer = newcomer;
    barrier = new Barrier(newcomer, run.thresholds().shortcuts().crowd());
    for (Timeline process : run.opened()) {
      if (tracks.firstUp(process, flag) != NULL || tracks.lastLowered(process, flag) != NULL) {
        activate(process);
      }
    }
  }

  /** Call whenever a track goes on its shelf. */
  void activate(Timeline process) {
    if (!isActive.get(process.number())) {
      isActive.set(process.number());
      active.add(process);
      if (!isListed.get(process.number())) {
        isListed.set(process.number());
        all.add(process);
      }
    }
  }

  /** At least those that have a track which may overlap the newcomer. */
  List<Timeline> rivals() {
    boolean passed = barrier.isPassed();
    if (barrier.isWorthMoving((passed ? active : all).size())) {
      if (!passed) {
        barrier.clear();
        all.forEach(this::activate);
      }
      active.removeIf(this::setAside);
      barrier.move();
      passed = true;
    }
    return List.copyOf(passed ? active : all);
  }

  private boolean setAside(Timeline process) {
    boolean isOver =
        setAside(tracks.firstUp(process, flag)) && setAside(tracks.lastLowered(process, flag));
    isActive.set(process.number(), !isOver);
    return isOver;
  }

  /** The first track of a list stands for the rest. */
  private boolean setAside(long track) {
    if (track == NULL) {
      return true;
    }
    long last = PackedPoint.of(tracks.timeline(track).number(), tracks.lastTime(track));
    return !newcomer.mayOverlap(track)
        && barrier.add(tracks.isUp(track) ? Barrier.OPEN : last, newcomer.deadlineOf(track));
  }
}
