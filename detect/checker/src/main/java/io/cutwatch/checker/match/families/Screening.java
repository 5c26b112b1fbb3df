package io.cutwatch.checker.match.families;

import static io.cutwatch.checker.scratch.Scratch.NULL;

import io.cutwatch.checker.match.changes.Change;
import io.cutwatch.checker.match.elimination.Share;
import io.cutwatch.checker.match.elimination.WatchContext;
import io.cutwatch.checker.match.keys.KeyIndex;
import io.cutwatch.checker.match.pattern.KeyShape.Fit;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongConsumer;

/** Stands in front of a {@link KeyIndex}, for the flags whose keys have parts or are ordered. */
public final class Screening {
  private final WatchContext watch;
  private final KeyIndex index;
  private final Families families;
  private final Share share;
  private final Screen[] screens;
  private final BitSet flags = new BitSet();
  private final List<Screen> fitting = new ArrayList<>();

  /** A flag has a screen for each of its triggers' terms, or for none. */
  public Screening(
      WatchContext watch, KeyIndex index, Families families, Share share, List<Screen> screens) {
    this.watch = watch;
    this.index = index;
    this.families = families;
    this.share = share;
    this.screens = screens.toArray(Screen[]::new);
    screens.forEach(screen -> flags.set(screen.flag()));
  }

  /** As {@link KeyIndex#prefetch}. */
  public void prefetch(List<Change> changes) {
    index.prefetch(families.prefetch(changes) ? changes.toArray(new Change[0]) : new Change[0]);
  }

  /** As {@link KeyIndex#raise}. */
  public long raise(Change rise) {
    if (!flags.get(rise.flag())) {
      return index.raise(rise);
    }
    index.newcomer().arrive(rise);
    if (!share.needs(rise.flag(), rise.key())) {
      return NULL;
    }
    findFitting(rise);
    if (!fitting.isEmpty() && families.add(rise)) {
      return mayComplete() ? index.track(rise.process(), rise.flag(), rise.key().text()) : NULL;
    }
    long track = index.raise(rise);
    return track != NULL && mayComplete() ? track : NULL;
  }

  private void findFitting(Change rise) {
    fitting.clear();
    for (Screen screen : screens) {
      Fit fit = screen.flag() == rise.flag() ? screen.take(rise) : Fit.NO;
      if (fit == Fit.YES) {
        fitting.add(screen);
      } else if (fit == Fit.BUT_FOR_A_NUMBER) {
        watch.keyGaps().rose(rise.process(), rise.flag(), rise.key().text(), rise.time());
      }
    }
  }

  private boolean mayComplete() {
    for (int i = 0; i < fitting.size(); i++) {
      if (fitting.get(i).mayComplete()) {
        return true;
      }
    }
    return false;
  }

  /** As {@link KeyIndex#lower}. */
  public void lower(Change fall, LongConsumer fell) {
    if (!flags.get(fall.flag())) {
      index.lower(fall, fell);
    } else if (share.needs(fall.flag(), fall.key()) && !families.end(fall)) {
      watch.keyGaps().fell(fall.process(), fall.flag(), fall.key(), fall.wall());
      index.lower(fall, fell);
    }
  }
}
