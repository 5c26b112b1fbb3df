package io.cutwatch.checker.explain;

import io.cutwatch.checker.derived.FlagsOnly;
import io.cutwatch.checker.explain.Hops.Hop;
import io.cutwatch.checker.index.Effort;
import io.cutwatch.checker.index.EventCursor;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.elimination.KeptInterval;
import io.cutwatch.checker.match.results.Proof;
import io.cutwatch.model.BadInputException;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import io.cutwatch.model.Excerpt;
import io.cutwatch.model.Excerpt.Event;
import io.cutwatch.model.HistoryIds;
import io.cutwatch.model.Insight;
import io.cutwatch.watch.Condition;
import io.cutwatch.watch.Names;
import io.cutwatch.watch.Term;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Explains a detection: how its intervals ended, and what each process had heard of the others. */
public final class CutInquiry extends Inquiry {
  /** Shared between the intervals that were open when they were detected. */
  private static final long EVENTS_SEARCHED_FOR_ENDS = 100_000;

  private static final int EVENTS_PER_TURN = 256;

  /** A wider cut is given with the join of its clocks, since the clocks grow with the square. */
  private static final int MAX_FULL_CLOCKS = 32;

  /** Of a cut that is too wide to detail whole, unless more are asked for. */
  private static final int DETAILED_OF_A_WIDE_CUT = 3;

  private record Member(CutEntry entry, KeptInterval holding, @Nullable Event start) {}

  private final RunIndex run;
  private final Detection detection;
  private final @Nullable Condition condition;
  private final List<String> asked;
  private final Events events;
  private final Sketch sketch;
  private final Map<String, Long> join = new LinkedHashMap<>();
  private final List<Member> members = new ArrayList<>();
  private boolean started;

  /**
   * Reads nothing yet.
   *
   * @param condition that of the detection's watch, unless it is no longer known
   * @param asked processes of the cut to detail before any others
   */
  public CutInquiry(
      RunIndex run,
      Effort effort,
      Detection detection,
      @Nullable Condition condition,
      List<String> asked) {
    super(effort);
    this.run = run;
    this.detection = detection;
    this.condition = condition;
    this.asked = asked;
    events = new Events(run.flagNames());
    sketch = new Sketch(run, effort);
  }

  /** The other checker of the run may have found it, in history that this one has yet to read. */
  @Override
  boolean isReady() {
    if (started) {
      return true;
    }
    Map<Long, Timeline> opened = new HashMap<>();
    run.opened().forEach(timeline -> opened.put(timeline.history(), timeline));
    List<Runnable> tasks = new ArrayList<>();
    for (CutEntry entry : detection.cut()) {
      Timeline timeline = opened.get(HistoryIds.parse(entry.history()));
      if (timeline == null || timeline.positionAt(timeline.known()) < lastEventShown(entry)) {
        refuseIfLost(entry);
        return false;
      }
      tasks.add(() -> repeat(new EndSearch(entry, timeline)::advance));
    }
    tasks.forEach(Runnable::run);
    once(this::plan);
    started = true;
    return true;
  }

  private void refuseIfLost(CutEntry entry) {
    long history = HistoryIds.parse(entry.history());
    if (run.all().stream()
        .anyMatch(
            each -> each.history() == history && each.lossCause() != null && each.isSpent())) {
      throw new BadInputException(
          "the history of "
              + entry.process()
              + " has been lost since that detection; its report still has its intervals and clocks");
    }
  }

  /** The until of an endless hold may lie in lost history. */
  private long lastEventShown(CutEntry entry) {
    if (!entry.neverEnds()) {
      return entry.open() ? entry.until() - 1 : entry.until();
    }
    return detection.cut().stream()
        .filter(other -> !other.clockIsBound())
        .map(other -> Objects.requireNonNullElse(detection.join(), other.clock()))
        .mapToLong(clock -> clock.getOrDefault(entry.process(), 0L))
        .reduce(entry.from(), Math::max);
  }

  /** Brings one entry up to date. A live detection seldom waits for its intervals to end. */
  private final class EndSearch {
    private final CutEntry entry;
    private final Timeline timeline;
    private final Part part;
    private final @Nullable HoldEnd holdEnd;
    private final Comparisons comparisons;
    private final @Nullable NamesakeRaise namesakeRaise;
    private long eventsLeft = EVENTS_SEARCHED_FOR_ENDS / detection.cut().size() + 1;
    private @Nullable EventCursor cursor;

    EndSearch(CutEntry entry, Timeline timeline) {
      this.entry = entry;
      this.timeline = timeline;
      holdEnd = HoldEnd.of(entry, timeline);
      if (condition == null || !entry.grouped(false).showsLocalPart()) {
        part = Part.UNKNOWN;
      } else if (entry.process().equals(timeline.process())) {
        part = Part.of(around(entry, condition), detection, timeline.process(), run.roster());
      } else if (condition.findsOutages()) {
        part = Part.UNKNOWN; // Any namesake may end it.
      } else {
        part =
            Part.ofNamesake(around(entry, condition), detection, timeline.process(), run.roster());
      }
      comparisons = new Comparisons(part, timeline, run.flagNames());
      Long known = entry.endMicros();
      namesakeRaise =
          isOutage() && known != null
              ? new NamesakeRaise(run, timeline, part, known, eventsLeft)
              : null;
    }

    boolean advance() {
      if (!entry.open() || (part.terms().isEmpty() && holdEnd == null && !isNotOnce())) {
        return add(entry, entry.open() ? KeptInterval.OPEN : timeline.timeAfter(entry.until() - 1));
      }
      effort().spend(8L * EVENTS_PER_TURN);
      if (namesakeRaise != null
          && IntStream.range(0, EVENTS_PER_TURN).allMatch(any -> namesakeRaise.advance())) {
        return true;
      }
      if (cursor == null) {
        cursor = new EventCursor(timeline, entry.until() - 1);
      }
      for (int i = 0; i < EVENTS_PER_TURN; i++, cursor.skip()) {
        if (!cursor.hasNext()) {
          long until = timeline.positionAt(timeline.known()) + 1;
          boolean outlasts = timeline.hasEnded() && raisedMicros() != NamesakeRaise.NONE;
          long wall = outlasts ? raisedMicros() : timeline.lastAliveWall();
          return add(changed(until, true, timeline.hasEnded(), wall), KeptInterval.OPEN);
        }
        long time = cursor.time();
        Comparisons.Effect effect = comparisons.take(cursor);
        if (isItsOwnRestart(time)) {
          continue;
        }
        if (effect == Comparisons.Effect.ENDS || isEndedBy(cursor)) {
          boolean exited = timeline.breaks().isRestart(time);
          // An outage goes on while its process is down.
          long wall = exited && isOutage() ? timeline.wallAt(time) : timeline.lastAliveBefore(time);
          return add(changed(timeline.positionAt(time), false, exited, wall), time);
        }
        if (effect == Comparisons.Effect.UNKNOWN || part.mayBeEndedBy(cursor, run.flagNames())) {
          return add(entry, KeptInterval.OPEN);
        }
        if (--eventsLeft <= 0) {
          long until = timeline.positionAt(time) + 1;
          return add(changed(until, true, false, timeline.wallAt(time)), KeptInterval.OPEN);
        }
      }
      return true;
    }

    /** An outage that began at a death is the first interval of the next life. */
    private boolean isItsOwnRestart(long time) {
      return timeline.breaks().isRestart(time)
          && timeline.positionAt(time) == entry.until()
          && isOutage()
          && beganAtDeath();
    }

    private long raisedMicros() {
      return namesakeRaise == null ? NamesakeRaise.NONE : namesakeRaise.micros();
    }

    private boolean isNotOnce() {
      // No single event shows that a comparison has come to hold.
      return entry.once() != null
          && !entry.neverEnds()
          && condition != null
          && FlagsOnly.testsUnderOnce(condition).isEmpty();
    }

    private boolean isEndedBy(EventCursor event) {
      CutEntry.Once once = entry.once();
      if (once != null) {
        return event.opensGap() || (event.raises() && events.flagOf(event).equals(once.flag()));
      }
      return part.isEndedBy(event, run.flagNames()) || (holdEnd != null && holdEnd.isAt(event));
    }

    private boolean isOutage() {
      return hasOnlyNotUnder(Condition::findsOutages);
    }

    private boolean hasOnlyNotUnder(Predicate<Condition> kind) {
      return condition != null
          && entry.showsLocalPart()
          && kind.test(condition)
          && part.terms().stream().allMatch(Term::negated);
    }

    /** The position of such an interval is that of the last event, which did not start it. */
    private boolean beganAtDeath() {
      boolean may = (entry.open() && isOutage()) || hasOnlyNotUnder(Condition::seesGaugesDie);
      if (!may || !entry.exited() || entry.from() == 0) {
        return false;
      }
      var last = new EventCursor(timeline, entry.from() - 1);
      if (entry.until() > entry.from() + 1 || !last.hasNext() || last.splits()) {
        return false;
      }
      return !Objects.equals(entry.startMicros(), last.wall())
          || (last.raises() && !last.hasValue())
          || new Comparisons(part, timeline, run.flagNames()).take(last) == Comparisons.Effect.ENDS;
    }

    private CutEntry changed(long until, boolean open, boolean exited, long endWall) {
      // The detection may know more: a process was alive at whatever it heard of.
      Long known = entry.endMicros();
      long wall = Math.min(endWall, raisedMicros());
      long latest = known != null && (open || exited) ? Math.max(known, wall) : wall;
      return with(
          entry, until, entry.clock(), open, exited && entry.once() == null, Events.micros(latest));
    }

    private boolean add(CutEntry latest, long end) {
      Event start = events.atPosition(timeline, entry.from());
      long time = timeOf(timeline, entry.from());
      if (beganAtDeath()) {
        // As a next event would, it follows all that the process sent and received.
        time = timeline.timeAfter(entry.from());
        start = Events.death(time, entry.from(), entry.startMicros());
      }
      CutEntry.Hold hold = entry.hold();
      String own = hold == null ? String.valueOf(entry.once()) : hold.flag();
      var holding =
          new KeptInterval(
              timeline,
              entry.grouped(false).showsLocalPart()
                  ? part.spelled()
                  : List.of(own + "@" + Names.spell(timeline.process())),
              time,
              end);
      members.add(new Member(latest, holding, start));
      entry.clock().forEach((process, position) -> join.merge(process, position, Math::max));
      return false;
    }
  }

  private static Condition around(CutEntry entry, Condition watch) {
    return entry.standsInGroup() ? watch.group() : watch.withoutGroup();
  }

  private static long timeOf(Timeline timeline, long position) {
    return position == 0 ? 0 : timeline.timeAfter(position - 1);
  }

  private static CutEntry with(
      CutEntry entry,
      long until,
      Map<String, Long> clock,
      boolean open,
      boolean exited,
      @Nullable Long endMicros) {
    return entry
        .copy()
        .end(until, endMicros, open, exited)
        .clock(clock, entry.clockIsBound())
        .make();
  }

  private void plan() {
    join.putAll(Objects.requireNonNullElse(detection.join(), Map.of()));
    List<Member> detailed = chooseDetailed();
    // The join of upper bounds need not be a consistent cut.
    boolean bound = members.stream().anyMatch(member -> member.entry().clockIsBound());
    for (Member member : members) {
      boolean isDetailed =
          detailed.stream().anyMatch(other -> other.holding().equals(member.holding()));
      once(() -> addLane(member, bound ? Map.of() : join, isDetailed));
    }
    long effortEach = SEARCH_EFFORT / ((long) detailed.size() * detailed.size());
    once(
        () -> {
          // Messages are drawn to a process's first lane alone.
          Set<Timeline> seen = new HashSet<>();
          List<Member> firsts =
              members.stream()
                  .filter(each -> seen.add(each.holding().timeline()) && detailed.contains(each))
                  .map(this::lastToStartBeside)
                  .toList();
          for (Member hearer : firsts) {
            firsts.stream()
                .filter(about -> !about.holding().equals(hearer.holding()))
                .forEach(about -> seekNews(hearer, about, effortEach));
          }
          detailed.forEach(member -> once(() -> sketch.addCause(member.holding())));
          detailed.forEach(member -> once(() -> sketch.addContext(member.holding())));
          once(() -> conclude(new Insight(latest(), List.of(), sketch.finish(true))));
        });
  }

  /** A process's first lane may be NOT ONCE, which has no start to have heard anything. */
  private Member lastToStartBeside(Member first) {
    return members.stream()
        .filter(other -> other.entry().hold() == null)
        .filter(other -> other.holding().timeline() == first.holding().timeline())
        .filter(other -> first.entry().hold() == null)
        .max(Comparator.comparingLong(other -> other.holding().start()))
        .orElse(first);
  }

  private void addLane(Member member, Map<String, Long> heard, boolean detailed) {
    CutEntry entry = member.entry();
    long known = entry.standsInGroup() ? 0 : heard.getOrDefault(entry.process(), 0L);
    long position = Math.max(entry.from(), known);
    long cut = Math.max(member.holding().start(), timeOf(member.holding().timeline(), position));
    sketch.addInterval(member.holding(), member.start(), entry.process(), cut, detailed);
  }

  /** In a wide cut, the last to start and the first to end are those that nearly undid it. */
  private List<Member> chooseDetailed() {
    if (members.size() <= Excerpt.MAX_DETAILED) {
      return members;
    }
    List<Member> lastStarted =
        members.stream()
            .sorted(Comparator.comparingLong(member -> -member.holding().start()))
            .toList();
    Member firstEnded =
        members.stream().min(Comparator.comparingLong(m -> m.holding().end())).orElseThrow();
    Set<String> chosen = new LinkedHashSet<>(asked);
    Stream.concat(Stream.of(lastStarted.get(0), firstEnded), lastStarted.stream())
        .takeWhile(member -> chosen.size() < DETAILED_OF_A_WIDE_CUT)
        .forEach(member -> chosen.add(member.entry().process()));
    return members.stream().filter(member -> chosen.contains(member.entry().process())).toList();
  }

  /** The proof has the event, unless its clock is only a bound. Then the search must find it. */
  private void seekNews(Member hearer, Member about, long effort) {
    Timeline to = hearer.holding().timeline();
    Timeline from = about.holding().timeline();
    boolean proved = detection.join() == null && !hearer.entry().clockIsBound();
    long claimed =
        (detection.join() == null ? hearer.entry().clock() : join)
            .getOrDefault(about.entry().process(), 0L);
    long position = Math.min(claimed, from.positionAt(from.known()));
    if (position == 0) {
      once(() -> sketch.addNews(to, from, null, true, List.of()));
      return;
    }
    if (position <= run.base().cutoff(from.history()).position()) {
      return; // The event and the messages that told of it have been trimmed.
    }
    long time = timeOf(from, position);
    long start = hearer.holding().start();
    var search = new ChainSearch(run, effort(), from, proved ? time : 1, time, to, start, effort);
    repeat(search::advance);
    once(
        () -> {
          List<Hop> chain = search.chain();
          long heardOf = proved ? time : chain.isEmpty() ? 0 : chain.get(0).sentAt();
          Event event = events.by(from, Math.min(heardOf, time));
          boolean exact = proved || (search.isExact() && !to.breaks().isTainted(start));
          sketch.addNews(to, from, event, exact, event == null ? List.of() : chain);
        });
  }

  private Detection latest() {
    boolean joined = members.size() > MAX_FULL_CLOCKS;
    List<CutEntry> cut =
        members.stream()
            .map(Member::entry)
            .map(
                e -> joined ? with(e, e.until(), Map.of(), e.open(), e.exited(), e.endMicros()) : e)
            .toList();
    return new Detection(
        detection.watch(),
        detection.instance(),
        detection.bindings(),
        cut,
        joined ? join : null,
        Boolean.TRUE.equals(detection.overlappedOnWallClock())
            ? Boolean.TRUE
            : Proof.overlapOnWallClock(run, cut),
        detection.allAlive(),
        detection.exitsCounted(),
        detection.afterGaps());
  }
}
