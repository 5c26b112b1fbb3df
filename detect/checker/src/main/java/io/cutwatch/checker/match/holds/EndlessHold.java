package io.cutwatch.checker.match.holds;

import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.keys.SeekableIntervals;
import io.cutwatch.checker.match.keys.TrackedIntervals;
import io.cutwatch.checker.match.pattern.Literal;
import io.cutwatch.history.Death;
import io.cutwatch.model.CutEntry;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A lane under TWICE. It has one hold, which nothing ends, and whose history may have been trimmed.
 */
final class EndlessHold implements SeekableIntervals {
  record Start(int number, long time, long position, long wall) {}

  private final HoldTable table;
  private final Timeline process;
  private final String key;
  private final Start start;
  private final long through;
  private long from;
  private boolean passed;

  EndlessHold(HoldTable table, Timeline process, String key, Start start, long through) {
    this.table = table;
    this.process = process;
    this.key = key;
    this.start = start;
    this.through = through;
  }

  @Override
  public CutEntry.Hold hold() {
    return new CutEntry.Hold(table.spell(process, start.time, key), true);
  }

  @Override
  public boolean isEndless() {
    return true;
  }

  @Override
  public int lane() {
    return table.laneId(start.number - 1);
  }

  @Override
  public Timeline timeline() {
    return process;
  }

  @Override
  public List<Literal> literals() {
    return table.literalOn(process, key);
  }

  @Override
  public boolean findHead() {
    return !passed && start.time <= through;
  }

  @Override
  public long start() {
    return start.time;
  }

  @Override
  public long startPosition() {
    return start.position;
  }

  @Override
  public long startWall() {
    return start.wall;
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
    return through + 1;
  }

  @Override
  public boolean isOpen() {
    return true;
  }

  @Override
  public boolean mayEnd() {
    return false;
  }

  @Override
  public long aliveWall() {
    return Long.MAX_VALUE;
  }

  @Override
  public @Nullable Death death() {
    return null;
  }

  @Override
  public long number() {
    return start.number;
  }

  @Override
  public boolean isNumberedFromFloor() {
    return true;
  }

  @Override
  public void drop() {
    passOpen();
  }

  @Override
  public void passOpen() {
    passed = true;
  }

  @Override
  public long through() {
    return through;
  }

  @Override
  public long from() {
    return from;
  }

  @Override
  public void moveTo(long time) {
    from = time;
    passed = false;
  }

  @Override
  public long lastChange(LongPredicate test) {
    return 0;
  }

  @Override
  public TrackedIntervals.Lack lack() {
    return TrackedIntervals.Lack.RISE;
  }
}
