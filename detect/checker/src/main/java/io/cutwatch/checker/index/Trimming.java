package io.cutwatch.checker.index;

import io.cutwatch.checker.base.Base;
import io.cutwatch.checker.base.Cutoff;
import io.cutwatch.checker.base.TrimmedUnreadException;

/** Moves a {@link RunIndex} from base to base, and frees what each leaves of no use. */
public final class Trimming {
  private static final int FREED_PER_STEP = 16;

  private final RunIndex run;
  private Base base;
  private boolean hasMoved;

  /** The timelines from this one on have yet to free their trimmed history's scratch. */
  private int unfreed;

  Trimming(RunIndex run, Base base) {
    this.run = run;
    this.base = base;
  }

  Base base() {
    return base;
  }

  /** If not, all that the index has decoded can still be read. */
  public boolean hasMoved() {
    return hasMoved;
  }

  /** A snapshot may have been of an index that began at an earlier base. */
  void restored() {
    hasMoved = !base.isEmpty();
  }

  /** Throws {@link TrimmedUnreadException} unless the index has read all of the base's cut. */
  public void requireRead(Base later) {
    for (Cutoff cutoff : later.cutoffs()) {
      ReadProgress readProgress = run.timeline(cutoff.history()).readProgress();
      if (readProgress.readBytes() < readProgress.place(cutoff.offset())) {
        throw new TrimmedUnreadException();
      }
    }
  }

  /** Forgets the history before a later base, whose preludes stand for it from now on. */
  public void moveTo(Base later) {
    requireRead(later);
    hasMoved |= !later.isEmpty();
    base = later;
    later.cutoffs().forEach(cutoff -> run.timeline(cutoff.history()).trimmed(cutoff));
    later.untraced().keySet().forEach(run::timeline);
    run.revisit().end();
    run.cache().dropIf(Block::isTrimmed);
    unfreed = 0;
    run.changed();
  }

  void freeSome() {
    int count = run.all().size();
    for (int left = FREED_PER_STEP * run.stride(); left > 0 && unfreed < count; left--) {
      run.numbered(unfreed++).freeTrimmed();
    }
    unfreed = unfreed < count ? unfreed : Integer.MAX_VALUE;
  }
}
