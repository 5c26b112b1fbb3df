package io.cutwatch.checker.match;

import io.cutwatch.checker.index.EventCursor;
import io.cutwatch.checker.index.FlagNames;
import io.cutwatch.checker.index.Key;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;

/**
 * An event that changes a flag, or all of a process's flags.
 *
 * @param flag {@link FlagNames#NONE} if it lowers them all
 */
record Change(Timeline process, long time, long wall, int flag, Key key, boolean raises) {
  static Change at(Timeline process, EventCursor event) {
    return new Change(
        process, event.time(), event.wall(), event.flag(), event.key(), event.raises());
  }

  boolean clearsFlags() {
    return flag == FlagNames.NONE;
  }

  void save(Saver out) {
    out.put(process.number()).put(time).put(wall).put(flag).put(key.text()).put(raises);
  }

  static Change load(Loader in, RunIndex run) {
    return new Change(
        run.numbered(in.nextInt()),
        in.nextLong(),
        in.nextLong(),
        in.nextInt(),
        Key.of(in.nextText()),
        in.nextBoolean());
  }
}
