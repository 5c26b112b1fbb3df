package io.cutwatch.trace;

import io.cutwatch.model.BadInputException;
import io.cutwatch.watch.FlagName;
import io.cutwatch.watch.InputFiles;
import io.cutwatch.watch.Names;
import io.cutwatch.watch.Term;
import io.cutwatch.watch.Variable;
import io.cutwatch.watch.Watch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Checks that a trace has the times that a watch compares. Each check needs a new instance. */
final class NeededTimes {
  private final Trace trace;
  private final Watch watch;
  private final List<Timeline> timelines = new ArrayList<>();

  private static final class Timeline {
    final String process;
    final List<Term> terms;

    /** The holds that are open, and the gauges with their values. */
    final Map<Long, Long> raised = new HashMap<>();

    boolean timed;
    int lastLine;

    Timeline(String process, List<Term> terms) {
      this.process = process;
      this.terms = terms;
    }

    boolean holdsFromTheStart() {
      List<Term> certain =
          terms.stream()
              .filter(t -> !(t.process() instanceof Variable))
              .filter(t -> t.negated() || !t.counts())
              .toList();
      return !certain.isEmpty() && certain.stream().allMatch(Term::negated);
    }
  }

  NeededTimes(Trace trace, Watch watch) {
    this.trace = trace;
    this.watch = watch;
    List<Term> terms = watch.condition().terms().stream().flatMap(NeededTimes::sidesOf).toList();
    for (String process : trace.roster()) {
      timelines.add(
          new Timeline(
              process, terms.stream().filter(t -> watch.condition().applies(t, process)).toList()));
    }
  }

  private static Stream<Term> sidesOf(Term term) {
    return term.sides().stream()
        .map(side -> new Term(term.negated(), side.flag(), side.key(), side.process()));
  }

  /**
   * One on each change of a watched flag, and one by the end of an interval that holds from the
   * start. If all parts do, FOR counts from their processes' first lines.
   */
  void checkFor(String keyword) {
    boolean fromOpening =
        watch.condition().forMicros() != null
            && watch.condition().terms().stream().allMatch(Term::negated);
    Steps steps = trace.steps();
    for (int step = 0; step < steps.size(); step++) {
      Timeline timeline = timelines.get(steps.process(step));
      boolean hasTime = steps.micros(step) != Steps.NO_TIME;
      timeline.timed |= hasTime;
      timeline.lastLine = steps.line(step);
      if (fromOpening && !timeline.timed && !timeline.terms.isEmpty()) {
        throw refusal(timeline, keyword, "the first line of " + Names.spell(timeline.process));
      }
      Op op = steps.op(step);
      if (op == Op.RESTART) {
        requireSomeTime(timeline, keyword);
        timeline.raised.clear();
      } else if (changesWatchedFlag(timeline, step) && !hasTime) {
        throw refusal(
            timeline, keyword, "this change of " + trace.flags().get(steps.subject(step)));
      }
    }
    timelines.forEach(timeline -> requireSomeTime(timeline, keyword));
  }

  /** One on each process that has an interval. Without it, none could match, whatever happened. */
  void checkForSince() {
    Steps steps = trace.steps();
    for (int step = 0; step < steps.size(); step++) {
      Timeline timeline = timelines.get(steps.process(step));
      timeline.timed |= steps.micros(step) != Steps.NO_TIME;
      timeline.lastLine = steps.line(step);
      if (!timeline.timed && steps.op(step).begins()) {
        changesWatchedFlag(timeline, step);
      }
    }
    for (Timeline timeline : timelines) {
      if (!timeline.timed && (!timeline.raised.isEmpty() || timeline.holdsFromTheStart())) {
        throw refusal(timeline, "--since", "a line of " + Names.spell(timeline.process));
      }
    }
  }

  private boolean changesWatchedFlag(Timeline timeline, int step) {
    Steps steps = trace.steps();
    Op op = steps.op(step);
    boolean hasHolder = op == Op.BEGIN_HOLD || op == Op.END_HOLD;
    if (!hasHolder && !op.begins() && op != Op.LOWER && op != Op.CLEAR_GAUGE) {
      return false;
    }
    Long value = op == Op.SET_GAUGE ? steps.value(step) : 0;
    long claim = (hasHolder ? steps.value(step) + 1 : 0) << Integer.SIZE | steps.subject(step);
    FlagName name = trace.flags().get(steps.subject(step));
    for (Term term : timeline.terms) {
      if (term.isAbout(name)) {
        return op.begins()
            ? !value.equals(timeline.raised.put(claim, value))
            : timeline.raised.remove(claim) != null;
      }
    }
    return false;
  }

  private void requireSomeTime(Timeline timeline, String keyword) {
    if (!timeline.timed && timeline.holdsFromTheStart()) {
      throw refusal(
          timeline, keyword, "a line of " + Names.spell(timeline.process) + " up to here");
    }
  }

  private BadInputException refusal(Timeline timeline, String feature, String what) {
    return InputFiles.refusal(
        trace.file(),
        timeline.lastLine,
        "watch "
            + Names.excerpt(watch.spec().name())
            + " ("
            + watch.origin()
            + ") uses "
            + feature
            + ", so "
            + what
            + " needs a time \"t\"");
  }
}
