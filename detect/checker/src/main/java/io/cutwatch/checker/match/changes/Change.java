package io.cutwatch.checker.match.changes;

import io.cutwatch.checker.base.Base;
import io.cutwatch.checker.index.EventRow;
import io.cutwatch.checker.index.FlagNames;
import io.cutwatch.checker.index.Key;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;

/**
 * An event that changes a flag, or all of a process's flags.
 *
 * @param timeline the process's number, so that reading it is no cache miss
 * @param flag {@link FlagNames#NONE} if it lowers them all
 * @param hasValue it sets a gauge
 */
public record Change(
    Timeline process,
    int timeline,
    long position,
    long time,
    long wall,
    int flag,
    Key key,
    boolean raises,
    boolean hasValue,
    long value) {

  static Change of(RunIndex run, int timeline, EventRow event) {
    return new Change(
        run.numbered(timeline),
        timeline,
        event.position(),
        event.time(),
        event.wall(),
        event.flag(),
        event.key(),
        event.raises(),
        event.hasValue(),
        event.value());
  }

  /** The same event, as a change of a flag that is derived from its gauge. */
  public Change derive(int derivedFlag, Key derivedKey, boolean raised) {
    return new Change(
        process, timeline, position, time, wall, derivedFlag, derivedKey, raised, false, 0);
  }

  public boolean clearsFlags() {
    return flag == FlagNames.NONE;
  }

  boolean isIn(Base base) {
    return position() <= base.cutoff(process().history()).position();
  }

  void save(Saver out) {
    out.put(timeline).put(position).put(time).put(wall).put(flag).put(key.text()).put(raises);
    out.put(hasValue).put(value);
  }

  static Change load(Loader in, RunIndex run) {
    int timeline = in.nextInt();
    return new Change(
        run.numbered(timeline),
        timeline,
        in.nextLong(),
        in.nextLong(),
        in.nextLong(),
        in.nextInt(),
        Key.of(in.nextText()),
        in.nextBoolean(),
        in.nextBoolean(),
        in.nextLong());
  }
}
