package io.cutwatch.checker.lane;

import io.cutwatch.checker.causality.Chains;
import io.cutwatch.checker.causality.Cones;
import io.cutwatch.checker.causality.Forecast;
import io.cutwatch.checker.causality.Forecast.Handoff;
import io.cutwatch.checker.index.Heard;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.letters.Topic;
import java.util.ArrayList;
import java.util.List;

/**
 * Works out the forecasts of all of a lane's watches in the same round trips. Most handoffs are
 * shown by a {@link Chains chain}, one hop a round. The rest are {@link Suspects}.
 */
final class Forecaster {
  private static final int MAX_HOPS = 3;

  /** Looking through this many records costs less than a further question. */
  private static final int WINDOW = 1024;

  private final RunIndex run;
  private final Asker asker;
  private final Suspects suspects;
  private final List<Forecast> ordered = new ArrayList<>();

  Forecaster(RunIndex run, Asker asker, Cones cones) {
    this.run = run;
    this.asker = asker;
    suspects = new Suspects(run, cones);
  }

  void order(Forecast forecast) {
    if (!forecast.isReady()) {
      ordered.add(forecast);
    }
  }

  /** Returns whether there were any. */
  boolean workOut() {
    if (ordered.isEmpty()) {
      return false;
    }
    List<Handoff> open =
        ordered.stream()
            .flatMap(forecast -> forecast.handoffs().stream())
            .filter(handoff -> handoff.heard() == 0)
            .toList();
    followChains(open);
    open.stream().filter(handoff -> handoff.heard() == 0).forEach(suspects::add);
    suspects.search();
    ordered.forEach(Forecast::markWorkedOut);
    ordered.clear();
    return true;
  }

  private void followChains(List<Handoff> handoffs) {
    List<Question> round = new ArrayList<>();
    long base = handoffs.isEmpty() ? 0 : handoffs.get(0).rise();
    for (Handoff handoff : handoffs) {
      if (!handoff.overlaps() && handoff.riser().isDirect()) {
        round.add(hop(handoff, Heard.of(handoff.riser().number(), handoff.rise()), base, round));
      }
    }
    for (int hops = 0; hops < MAX_HOPS && !round.isEmpty(); hops++) {
      asker.send(Topic.HOP, base, round);
      round.clear();
      asker.await();
    }
  }

  /** Its answer shows the handoff, or may add a question to the next round. */
  private Question hop(Handoff handoff, long point, long base, List<Question> nextRound) {
    long at = Heard.time(point);
    Question.Reader reader =
        (in, translation) -> {
          long heard = translation.readHeard(in, at);
          if (Chains.arrives(heard, handoff.holder().number(), handoff.end())) {
            handoff.show(Heard.time(heard));
          } else if (Heard.time(heard) > handoff.end()) {
            nextRound.add(hop(handoff, heard, base, nextRound));
          }
        };
    Timeline timeline = run.numbered(Heard.timeline(point));
    long target = handoff.holder().history();
    return new Question(timeline, at, reader, at - base, target, at - handoff.end(), WINDOW);
  }
}
