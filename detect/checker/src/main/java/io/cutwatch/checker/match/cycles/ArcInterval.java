package io.cutwatch.checker.match.cycles;

import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.elimination.Intervals;
import io.cutwatch.checker.match.pattern.Literal;
import io.cutwatch.history.Death;
import io.cutwatch.model.CutEntry;
import io.cutwatch.watch.FlagName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An arc of a ring, as the only interval of a local part. All changes must have been taken. */
sealed class ArcInterval implements Intervals {
  private final Literal literal;
  private final int place;
  private final long number;
  private final long start;
  private final long end;
  private final long through;
  private boolean isDropped;

  /** {@code end} is {@link LiveArcs#OPEN} if it has no ending event. */
  ArcInterval(RingFinder finder, long arc, int place, long number, long end) {
    Timeline process = finder.arcs.process(arc);
    String flag = finder.term.flag();
    String key = finder.arcs.key(arc).text();
    literal = new Literal(process, false, finder.run.flagNames().find(flag, true), flag, key);
    this.place = place;
    this.number = number;
    this.end = end;
    through = process.known();
    long raised = finder.arcs.time(arc);
    // What is raised again in a gap starts where the gap ends.
    long resumed = process.breaks().isInGap(raised) ? process.breaks().nextSplit(raised) : raised;
    start = resumed < (end == LiveArcs.OPEN ? through + 1 : end) ? resumed : raised;
  }

  @Override
  public Timeline timeline() {
    return literal.process();
  }

  @Override
  public List<Literal> literals() {
    return List.of(literal);
  }

  @Override
  public CutEntry.Hold hold() {
    String flag = new FlagName(literal.flagName(), literal.key()).toString();
    return new CutEntry.Hold(flag, isEndless(), place);
  }

  @Override
  public int lane() {
    return place;
  }

  @Override
  public boolean findHead() {
    return !isDropped;
  }

  @Override
  public long start() {
    return start;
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
    return time;
  }

  @Override
  public long end() {
    return isOpen() ? through + 1 : end;
  }

  @Override
  public boolean isOpen() {
    return end == LiveArcs.OPEN;
  }

  @Override
  public long number() {
    return number;
  }

  @Override
  public void drop() {
    isDropped = true;
  }

  @Override
  public long through() {
    return through;
  }

  /** Under ONCE: the first interval of its key, whose history may have been trimmed. */
  static final class Endless extends ArcInterval {
    private final long startWall;
    private final long startPosition;

    Endless(RingFinder finder, long arc, int place) {
      super(finder, arc, place, 1, LiveArcs.OPEN);
      startWall = finder.arcs.wall(arc);
      startPosition = finder.arcs.get(arc, Arcs.ORDINAL);
    }

    @Override
    public boolean isEndless() {
      return true;
    }

    @Override
    public long startWall() {
      return startWall;
    }

    @Override
    public long startPosition() {
      return startPosition;
    }

    @Override
    public boolean mayEnd() {
      return false;
    }

    @Override
    public @Nullable Death death() {
      return null;
    }
  }
}
