package io.cutwatch.checker.lane;

import io.cutwatch.checker.causality.Chains;
import io.cutwatch.checker.causality.Handoff;
import io.cutwatch.checker.index.Heard;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.letters.Topic;
import java.util.ArrayList;
import java.util.List;

/** Chains in a lane. Each hop is a round trip, which all the chains of a batch share. */
final class AskedChains implements Chains {
  private static final int MAX_HOPS = 3;

  /** Looking through this many records costs less than a further question. */
  private static final int WINDOW = 1024;

  private final RunIndex run;
  private final Asker asker;

  AskedChains(RunIndex run, Asker asker) {
    this.run = run;
    this.asker = asker;
  }

  /** For one question a cone takes no more round trips, and is surer. */
  @Override
  public long follow(Timeline from, long time, Timeline target, long least) {
    return 0;
  }

  @Override
  public boolean needsNotice() {
    return true;
  }

  @Override
  public void followAll(List<Handoff> handoffs, long[] found) {
    long[] points = new long[found.length];
    long base = 0;
    for (int i = 0; i < found.length; i++) {
      Handoff handoff = handoffs.get(i);
      base = handoff.time();
      points[i] =
          found[i] == 0 && handoff.from().isDirect() ? Heard.of(handoff.from().number(), base) : 0;
    }
    for (int hops = 0; hops < MAX_HOPS; hops++) {
      List<Question> round = new ArrayList<>();
      for (int i = 0; i < found.length; i++) {
        if (found[i] == 0 && Heard.time(points[i]) > handoffs.get(i).least()) {
          round.add(hop(handoffs.get(i), i, points, found, base));
        }
      }
      if (round.isEmpty()) {
        return;
      }
      asker.send(Topic.HOP, base, round);
      asker.await();
    }
  }

  private Question hop(Handoff handoff, int i, long[] points, long[] found, long base) {
    long at = Heard.time(points[i]);
    Question.Reader reader =
        (in, translation) -> {
          points[i] = translation.readHeard(in, at);
          if (Chains.arrives(points[i], handoff.target().number(), handoff.least())) {
            found[i] = Heard.time(points[i]);
          }
        };
    Timeline timeline = run.numbered(Heard.timeline(points[i]));
    long target = handoff.target().history();
    return new Question(timeline, at, reader, at - base, target, at - handoff.least(), WINDOW);
  }
}
