package io.cutwatch.checker.index;

import io.cutwatch.checker.index.RunIndex.FirstRaise;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;

/**
 * All that a {@link Timeline} holds but its blocks, as one node tells it to another. Most of it
 * seldom changes; the rest is its <em>progress</em>. An outline that is out of date does no harm.
 */
public final class Outline {
  /** What of one history's breaks has been written so far. */
  private final long[] breaksSent = new long[Breaks.LISTS];

  /** Returns false if there was too much to say, so that it must be called again. */
  public boolean write(Timeline timeline, Saver out) {
    boolean whole = timeline.breaks().writeNews(out, breaksSent);
    out.put(whole);
    if (whole) {
      out.put(timeline.opened).put(timeline.process).put(timeline.scripted).put(timeline.direct);
      out.put(timeline.firstRaises.size());
      for (FirstRaise first : timeline.firstRaises) {
        out.put(first.flag()).put(first.time());
        out.put(timeline.changeCount(first.flag(), true));
        out.put(timeline.changeCount(first.flag(), false));
      }
      writeProgress(timeline, out);
    }
    return whole;
  }

  /** Returns whether it was whole, and as recent as any before. */
  public static boolean read(Timeline timeline, Loader in, Translation translation) {
    timeline.breaks().readNews(in);
    if (!in.nextBoolean()) {
      return false;
    }
    boolean opened = in.nextBoolean();
    String process = in.nextText();
    timeline.scripted |= in.nextBoolean();
    timeline.direct |= in.nextBoolean();
    if (opened && !timeline.opened) {
      timeline.opened = true;
      timeline.process = process;
      timeline.run.opened(timeline);
    }
    for (int left = in.nextInt(); left > 0; left--) {
      int flag = translation.flag(in.nextInt());
      long time = in.nextLong();
      if (timeline.changeCount(flag, true) == 0) {
        timeline.run.firstRaised(new FirstRaise(timeline, flag, time));
      }
      timeline.count(flag, true, Math.max(0, in.nextLong() - timeline.changeCount(flag, true)));
      timeline.count(flag, false, Math.max(0, in.nextLong() - timeline.changeCount(flag, false)));
    }
    return readProgress(timeline, in);
  }

  /** The reader must have had an outline since the timeline's last revision. */
  public static void writeProgress(Timeline timeline, Saver out) {
    timeline.supply().writeNews(out);
    out.put(timeline.known).put(timeline.position).put(timeline.wall);
    out.put(timeline.ended).put(timeline.unstamped);
  }

  /** Returns whether it was as recent as any before. */
  public static boolean readProgress(Timeline timeline, Loader in) {
    boolean recent = timeline.supply().readNews(in);
    long known = in.nextLong();
    long position = in.nextLong();
    long wall = in.nextLong();
    boolean ended = in.nextBoolean();
    long unstamped = in.nextLong();
    if (recent) {
      timeline.known = known;
      timeline.position = position;
      timeline.wall = wall;
      timeline.ended = ended;
      timeline.unstamped = unstamped;
      timeline.run.frontier().readThrough(timeline.number(), known);
    }
    return recent;
  }
}
