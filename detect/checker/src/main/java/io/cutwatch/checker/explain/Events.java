package io.cutwatch.checker.explain;

import io.cutwatch.checker.index.EventCursor;
import io.cutwatch.checker.index.FlagNames;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.history.HistoryFormat;
import io.cutwatch.model.Excerpt.Event;
import io.cutwatch.watch.FlagName;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads single events of histories, and puts them into words. */
final class Events {
  private final FlagNames flags;

  Events(FlagNames flags) {
    this.flags = flags;
  }

  /** Null if there is none, or if it was lost. */
  @Nullable Event atPosition(Timeline timeline, long position) {
    List<Event> found = between(timeline, position, position);
    return found.isEmpty() ? null : found.get(0);
  }

  /** The last one at or before this time. */
  @Nullable Event by(Timeline timeline, long time) {
    return atPosition(timeline, timeline.positionAt(time));
  }

  /** The event at this time as the end of an interval, which a restart finds already over. */
  @Nullable Event ending(Timeline timeline, long time) {
    Event event = by(timeline, time);
    Long lastHeld = micros(timeline.lastAliveBefore(time));
    return event == null
        ? null
        : new Event(event.time(), event.position(), event.what(), lastHeld, event.note());
  }

  /** The end of an ended history, as if it were one more event. */
  static Event exitOf(Timeline timeline) {
    long last = timeline.known();
    return new Event(
        last + 1,
        timeline.positionAt(last) + 1,
        Event.LIFE_ENDED,
        micros(timeline.lastAliveWall()),
        null);
  }

  /** The death before a restart, in that event's place. */
  static Event deathBefore(Timeline timeline, long restart) {
    return death(restart, timeline.positionAt(restart), micros(timeline.lastAliveBefore(restart)));
  }

  static Event death(long time, long position, @Nullable Long micros) {
    return new Event(time, position, Event.WENT_DOWN, micros, null);
  }

  /** The flag or gauge that an event changes, as a watch spells it. */
  String flagOf(EventCursor change) {
    return new FlagName(
            HistoryFormat.shownName(flags.name(change.flag())),
            FlagNames.isKeyed(change.flag()) ? change.key().text() : null)
        .toString();
  }

  /** Those from one position to another, both included. */
  List<Event> between(Timeline timeline, long first, long last) {
    List<Event> events = new ArrayList<>();
    var cursor = new EventCursor(timeline, Math.max(0, first - 1));
    for (; cursor.hasNext() && timeline.positionAt(cursor.time()) <= last; cursor.skip()) {
      long time = cursor.time();
      events.add(
          new Event(
              time,
              timeline.positionAt(time),
              describe(cursor),
              micros(timeline.wallAt(time)),
              timeline.noteAt(time)));
    }
    return events;
  }

  static @Nullable Long micros(long wall) {
    return wall == HistoryFormat.NO_WALL ? null : wall;
  }

  private String describe(EventCursor event) {
    if (event.splits()) {
      return event.opensGap()
          ? "began a gap"
          : event.clearsFlags() ? "restarted" : "resumed recording";
    }
    if (event.flag() == FlagNames.NONE) {
      return "got a message without its stamp";
    }
    String name = flags.name(event.flag());
    String changed = flagOf(event);
    if (event.hasValue() && !HistoryFormat.isGaugeFlag(name)) {
      return (event.value() > 0 ? "began another hold of " : "ended one hold of ") + changed;
    }
    if (event.hasValue()) {
      return "set " + changed + " to " + event.value();
    }
    if (HistoryFormat.isGaugeFlag(name)) {
      return (event.raises() ? "changed " : "cleared ") + changed;
    }
    return (event.raises() ? "raised " : "lowered ") + changed;
  }
}
