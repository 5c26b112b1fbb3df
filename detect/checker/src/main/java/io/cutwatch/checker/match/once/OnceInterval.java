package io.cutwatch.checker.match.once;

import io.cutwatch.checker.index.Breaks;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.elimination.Intervals;
import io.cutwatch.checker.match.pattern.Literal;
import io.cutwatch.history.Death;
import io.cutwatch.model.CutEntry;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The one interval of a term with ONCE in one history. No restart or death ends it. */
final class OnceInterval implements Intervals {
  private final Literal term;
  private final CutEntry.Once shown;
  private final long start;
  private final long startWall;
  private final long end;
  private final long through;
  private boolean dropped;
  private @Nullable Intervals inGroup;

  private OnceInterval(Literal term, long start, long startWall, long end, long through) {
    this.term = term;
    this.start = start;
    this.startWall = startWall;
    this.end = end;
    this.through = through;
    shown = new CutEntry.Once(term.term().spellTest(), term.negated());
  }

  static OnceInterval from(Literal term, long rise, long wall) {
    return new OnceInterval(term, rise, wall, Breaks.NEVER, term.process().known());
  }

  /**
   * For a term with NOT. Lost records end it too, since they may hold the rise.
   *
   * @param rise {@link Breaks#NEVER} if there is none by {@code through}
   */
  static OnceInterval until(Literal term, long rise, long through) {
    Timeline process = term.process();
    long end = Math.min(rise, process.breaks().firstHole());
    return new OnceInterval(
        term, 0, process.wallAt(0), end, rise == Breaks.NEVER ? through : Math.max(rise, through));
  }

  /** What the head of a group's match is to the rest of the watch. */
  static OnceInterval from(Intervals head) {
    var since = from(head.literals().get(0), head.start(), head.startWall());
    since.inGroup = head;
    return since;
  }

  @Override
  public @Nullable Intervals inGroup() {
    return inGroup;
  }

  /** Undoes {@link #drop}. */
  void restore() {
    dropped = false;
  }

  @Override
  public CutEntry.Once once() {
    return shown;
  }

  @Override
  public boolean isEndless() {
    return inGroup != null || !term.negated();
  }

  @Override
  public Timeline timeline() {
    return term.process();
  }

  @Override
  public List<Literal> literals() {
    return inGroup == null ? List.of(term) : inGroup.literals();
  }

  @Override
  public boolean findHead() {
    return !dropped;
  }

  @Override
  public long start() {
    return start;
  }

  @Override
  public long startWall() {
    return startWall;
  }

  @Override
  public boolean startsAtDeath() {
    return false;
  }

  @Override
  public long lastFall() {
    return 0;
  }

  @Override
  public long firstUpOn(Timeline namesake, long time) {
    return Breaks.NEVER;
  }

  @Override
  public long end() {
    return isOpen() ? through + 1 : end;
  }

  @Override
  public boolean isOpen() {
    return end > through;
  }

  @Override
  public boolean mayEnd() {
    return !isEndless() && Intervals.super.mayEnd();
  }

  @Override
  public @Nullable Death death() {
    return null;
  }

  @Override
  public long number() {
    if (inGroup == null || inGroup.once() != null) {
      return 1;
    }
    long later = inGroup.number();
    boolean heldFromStart =
        literals().stream().allMatch(Literal::negated) && !timeline().breaks().isForked();
    return later != UNNUMBERED && heldFromStart ? later + 1 : later;
  }

  @Override
  public boolean isNumberedFromFloor() {
    return true;
  }

  @Override
  public void drop() {
    dropped = true;
  }

  /** Once it is dropped no other comes, so it must push no other head out. */
  @Override
  public long through() {
    return dropped ? 0 : through;
  }
}
