package io.cutwatch.checker.match.retention;

import io.cutwatch.checker.base.Base;
import io.cutwatch.checker.base.Cutoff;
import io.cutwatch.checker.causality.Answer;
import io.cutwatch.checker.causality.Cone;
import io.cutwatch.checker.causality.Handoffs;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Says whether a point follows the last event, in a base's cut, of every process that takes part in
 * a watch. Showing that takes a question for each process, so it keeps a few points of which it was
 * shown, as <em>witnesses</em>. Whoever follows a witness needs no more.
 */
final class CutFollowers {
  private static final int MAX_WITNESSES = 8;

  private final RunIndex run;
  private final Handoffs handoffs;
  private final Base base;
  private final Participants participants;
  private final List<Point> witnesses = new ArrayList<>();
  private int cutoffsRead;

  /** The cutoff that the last point lacked. The next most likely lacks it too. */
  private int lacked;

  CutFollowers(RunIndex run, Handoffs handoffs, Base base, Participants participants) {
    this.run = run;
    this.handoffs = handoffs;
    this.base = base;
    this.participants = participants;
  }

  Answer follows(Timeline process, long time) {
    if (!hasReadCut()) {
      return Answer.LATE;
    }
    if (witnesses.stream().anyMatch(w -> handoffs.follows(process, time, w.process(), w.time()))) {
      return Answer.YES;
    }
    Point early = witnesses.size() < MAX_WITNESSES ? halfwayBack(process, time) : null;
    if (early != null && search(early.process(), early.time(), null) == Answer.YES) {
      witnesses.add(early);
      return Answer.YES;
    }
    Answer answer = search(process, time, process);
    if (answer == Answer.YES && witnesses.size() < MAX_WITNESSES) {
      // Others are likelier to follow the sender that told it, which is often a hub.
      Point sender = new Point(process, time).lastHeardOf(run, base, any -> true);
      Stream.of(sender, new Point(process, time))
          .filter(
              point -> point != null && search(point.process(), point.time(), null) == Answer.YES)
          .findFirst()
          .ifPresent(witnesses::add);
    }
    return answer;
  }

  /** A point in this one's past that all who talk have heard of by now. */
  private @Nullable Point halfwayBack(Timeline process, long time) {
    Point sender =
        new Point(process, time)
            .lastHeardOf(run, base, other -> base.cutoff(other.history()).time() > 0);
    return sender == null
        ? null
        : new Point(
            sender.process(),
            Math.min(
                sender.time(),
                (sender.time() + base.cutoff(sender.process().history()).time()) / 2));
  }

  private boolean hasReadCut() {
    List<Cutoff> cutoffs = base.cutoffs();
    for (; cutoffsRead < cutoffs.size(); cutoffsRead++) {
      Cutoff cutoff = cutoffs.get(cutoffsRead);
      if (!run.hasTimeline(cutoff.history())) {
        return false;
      }
      Timeline other = run.timeline(cutoff.history());
      if (other.known() < cutoff.time() || !other.isOpened()) {
        return false;
      }
    }
    return true;
  }

  /** {@code own} is the process whose own events need not be followed. */
  private Answer search(Timeline process, long time, @Nullable Timeline own) {
    List<Cutoff> cutoffs = base.cutoffs();
    Cone past = handoffs.cones().of(process, time);
    for (int i = 0; i < cutoffs.size(); i++) {
      int index = (lacked + i) % cutoffs.size();
      Cutoff cutoff = cutoffs.get(index);
      Timeline other = run.timeline(cutoff.history());
      if (other != own && cutoff.lastEvent() > 0 && participants.includes(other)) {
        Answer answer = past.contains(other, cutoff.lastEvent());
        if (answer != Answer.YES) {
          lacked = index;
          return answer;
        }
      }
    }
    return Answer.YES;
  }
}
