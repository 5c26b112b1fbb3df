package io.cutwatch.checker.match;

import io.cutwatch.checker.index.ChangeLog;
import io.cutwatch.checker.index.EventCursor;
import io.cutwatch.checker.index.FlagNames;
import io.cutwatch.checker.index.Key;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.probe.internal.HistoryFormat;

/**
 * An event that changes a flag, or all of a process's flags.
 *
 * @param flag {@link FlagNames#NONE} if it lowers them all
 */
record Change(
    Timeline process, long position, long time, long wall, int flag, Key key, boolean raises) {
  static Change at(Timeline process, EventCursor event) {
    return new Change(
        process,
        event.position(),
        event.time(),
        event.wall(),
        event.flag(),
        event.key(),
        event.raises());
  }

  static Change logged(Timeline process, int flag, ChangeLog log, long entry) {
    long position = log.position(entry);
    Key key = Key.NONE;
    if (FlagNames.isKeyed(flag)) {
      long number = log.keyNumber(entry);
      key = number >= 0 ? Key.of(number) : new EventCursor(process, position - 1).key();
    }
    boolean raises = log.type(entry) == HistoryFormat.RAISE;
    return new Change(process, position, log.time(entry), log.wall(entry), flag, key, raises);
  }

  boolean clearsFlags() {
    return flag == FlagNames.NONE;
  }

  void save(Saver out) {
    out.put(process.number())
        .put(position)
        .put(time)
        .put(wall)
        .put(flag)
        .put(key.text())
        .put(raises);
  }

  static Change load(Loader in, RunIndex run) {
    return new Change(
        run.numbered(in.nextInt()),
        in.nextLong(),
        in.nextLong(),
        in.nextLong(),
        in.nextInt(),
        Key.of(in.nextText()),
        in.nextBoolean());
  }
}
