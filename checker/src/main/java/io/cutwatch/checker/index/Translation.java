package io.cutwatch.checker.index;

import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import java.util.List;
import org.agrona.collections.IntArrayList;

/** Each index numbers timelines and flags as it meets them. This turns another's into ours. */
public final class Translation {
  /** The other end: it tells of each number once. */
  public static final class Source {
    private int timelinesSent;
    private int flagsSent;

    public boolean hasNews(RunIndex run) {
      return timelinesSent < run.all().size() || flagsSent < run.flagNames().all().size();
    }

    public void writeNews(RunIndex run, Saver out) {
      out.put(run.all().size() - timelinesSent);
      for (; timelinesSent < run.all().size(); timelinesSent++) {
        out.put(run.numbered(timelinesSent).history());
      }
      List<String> names = run.flagNames().all();
      out.put(names.size() - flagsSent);
      names.subList(flagsSent, names.size()).forEach(out::put);
      flagsSent = names.size();
    }
  }

  private final RunIndex run;
  private final IntArrayList timelines = new IntArrayList();
  private final IntArrayList plainFlags = new IntArrayList();

  public Translation(RunIndex run) {
    this.run = run;
    plainFlags.addInt(FlagNames.NONE);
  }

  public void readNews(Loader in) {
    for (int left = in.nextInt(); left > 0; left--) {
      timelines.addInt(run.timeline(in.nextLong()).number());
    }
    for (int left = in.nextInt(); left > 0; left--) {
      plainFlags.addInt(run.flagNames().declare(in.nextText()));
    }
  }

  public int timeline(int theirs) {
    return timelines.getInt(theirs);
  }

  int flag(int theirs) {
    return plainFlags.getInt(theirs / 2) + theirs % 2;
  }

  /** Writes a {@link Heard} word, which is shortest if its time is near the base. */
  public static void writeHeard(Saver out, long heard, long base) {
    out.put(Heard.timeline(heard)).put(Heard.time(heard) - base);
  }

  public long readHeard(Loader in, long base) {
    int theirs = in.nextInt();
    long time = base + in.nextLong();
    return time == 0 ? 0 : Heard.of(timeline(theirs), time);
  }
}
