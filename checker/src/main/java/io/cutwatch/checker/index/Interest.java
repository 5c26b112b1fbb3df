package io.cutwatch.checker.index;

import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The events that a cursor is for: changes of some flags, and whatever ends every interval.
 *
 * @param share which of so many shares of the keys, for a flag that is shared out
 */
public record Interest(List<Flag> flags, int share, int shares) {
  /** A flag's number, with one key or, if that is null, with any. */
  public record Flag(int number, @Nullable Key key, boolean sharedOut) {}

  public static Interest in(List<Flag> flags) {
    return new Interest(flags, 0, 1);
  }

  public boolean covers(EventCursor event) {
    int number = event.flag();
    if (number == FlagNames.NONE) {
      return event.splits();
    }
    for (int i = 0; i < flags.size(); i++) {
      Flag flag = flags.get(i);
      if (flag.number == number
          && (flag.key == null || flag.key.equals(Key.at(event)))
          && (!flag.sharedOut || owns(Key.at(event)))) {
        return true;
      }
    }
    return false;
  }

  /** Whether it is of keys that change hands, whose events are best taken in order. */
  public boolean isSharedOut() {
    return flags.stream().anyMatch(Flag::sharedOut);
  }

  public boolean owns(Key key) {
    return shares == 1 || Math.floorMod(key.hash(0), shares) == share;
  }

  /** Rises whenever an event that it covers is read. */
  public long changes(IndexedTimeline timeline) {
    long changes = timeline.revision();
    for (int i = 0; i < flags.size(); i++) {
      int number = flags.get(i).number;
      changes += timeline.changeCount(number, true) + timeline.changeCount(number, false);
    }
    return changes;
  }

  public void write(Saver out, FlagNames names) {
    out.put(flags.size());
    for (Flag flag : flags) {
      out.put(names.name(flag.number)).put(FlagNames.isKeyed(flag.number));
      out.put(flag.key != null).put(flag.key == null ? "" : flag.key.text()).put(flag.sharedOut);
    }
    out.put(share).put(shares);
  }

  public static Interest read(Loader in, FlagNames names) {
    List<Flag> flags = new ArrayList<>();
    for (int left = in.nextInt(); left > 0; left--) {
      int number = names.declare(in.nextText()) + (in.nextBoolean() ? 1 : 0);
      boolean oneKey = in.nextBoolean();
      Key key = Key.of(in.nextText());
      flags.add(new Flag(number, oneKey ? key : null, in.nextBoolean()));
    }
    return new Interest(flags, in.nextInt(), in.nextInt());
  }
}
