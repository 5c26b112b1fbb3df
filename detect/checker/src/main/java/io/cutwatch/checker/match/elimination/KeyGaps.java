package io.cutwatch.checker.match.elimination;

import static io.cutwatch.history.HistoryFormat.NO_WALL;

import io.cutwatch.checker.derived.DerivedFlag;
import io.cutwatch.checker.index.Key;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.results.Flaw;
import io.cutwatch.checker.match.results.Gaps;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.model.Gap;
import io.cutwatch.watch.FlagName;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The keys that a watch could not use, for want of a whole number or of their text. */
public final class KeyGaps {
  private static final int MAX_NAMED = 8;

  private record Raised(Timeline process, int flag, String key) {}

  private final WatchContext watch;

  /** With the wall time of each one's first rise. */
  private final Map<Raised, Long> named = new LinkedHashMap<>();

  private boolean hasFurther;

  KeyGaps(WatchContext watch) {
    this.watch = watch;
  }

  public void rose(Timeline process, int flag, String key, long time) {
    var raised = new Raised(process, flag, key);
    if (named.containsKey(raised) || watch.endedBefore(process, time)) {
      return;
    }
    if (named.size() < MAX_NAMED) {
      named.put(raised, process.wallAt(time));
    } else {
      hasFurther = true;
    }
  }

  /** For any key. An interval that ended before the watch's {@code since} hides nothing. */
  public void fell(Timeline process, int flag, Key key, long wall) {
    if (!named.isEmpty() && watch.limits().excludesAlive(wall, NO_WALL)) {
      named.remove(new Raised(process, flag, key.text()));
    }
  }

  public void trimmedKeyLacksANumber() {
    watch.note(Flaw.UNORDERED_KEY);
  }

  public void trimmedKeyLacksItsText() {
    watch.note(Flaw.UNNAMED_KEY);
  }

  List<Gap> gaps() {
    List<Gap> gaps = new ArrayList<>();
    named.forEach(
        (raised, wall) -> {
          var flag =
              new FlagName(
                  DerivedFlag.shownName(watch.run().flagNames().name(raised.flag)), raised.key);
          gaps.add(Gap.ofKey(raised.process.process(), flag.toString(), Gaps.wall(wall)));
        });
    if (hasFurther) {
      gaps.add(Gap.FURTHER_KEYS);
    }
    return gaps;
  }

  void save(Saver out) {
    out.put(hasFurther).put(named.size());
    named.forEach(
        (raised, wall) ->
            out.put(raised.process.number()).put(raised.flag).put(raised.key).put(wall));
  }

  void load(Loader in) {
    hasFurther = in.nextBoolean();
    for (int left = in.nextInt(); left > 0; left--) {
      named.put(
          new Raised(watch.run().numbered(in.nextInt()), in.nextInt(), in.nextText()),
          in.nextLong());
    }
  }
}
