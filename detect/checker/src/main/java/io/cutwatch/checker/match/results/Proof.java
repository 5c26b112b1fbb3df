package io.cutwatch.checker.match.results;

import static java.util.Objects.requireNonNull;

import io.cutwatch.checker.causality.Answer;
import io.cutwatch.checker.causality.ClockEntries;
import io.cutwatch.checker.causality.ClockSweep;
import io.cutwatch.checker.causality.Cone;
import io.cutwatch.checker.causality.Cones;
import io.cutwatch.checker.index.Effort;
import io.cutwatch.checker.index.EventCursor;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.elimination.Intervals;
import io.cutwatch.checker.match.elimination.KnownLifetime;
import io.cutwatch.checker.match.elimination.Outages;
import io.cutwatch.checker.match.elimination.Shard;
import io.cutwatch.checker.match.pattern.LeastBinding;
import io.cutwatch.history.Death;
import io.cutwatch.model.ArrayClock;
import io.cutwatch.model.Clocks;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.HistoryIds;
import io.cutwatch.model.WallOverlap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Writes out matching heads with their vector clocks, in positions instead of Lamport times. */
public final class Proof {
  /** A wider cut gets the join of its clocks, since the clocks grow with the square. */
  private static final int MAX_FULL_CLOCKS = 1000;

  private static final int CLOCKS_AT_ONCE = 32;

  /**
   * A head in the cut.
   *
   * @param until as far as its history has been read
   * @param unread the starts have heard of at most so many further events. See {@link UnreadTails}
   */
  private record Member(Intervals head, String label, long until, long unread) {}

  private final Effort effort;
  private final Cones cones;
  private final Outages outages;
  private final ClockEntries entries;
  private final List<? extends Intervals> heads;
  private final List<Member> members = new ArrayList<>();
  private final List<CutEntry> cut = new ArrayList<>();
  private final ArrayClock.Axes axes = new ArrayClock.Axes();
  private boolean bound;
  private @Nullable Timeline atHand;
  private final IdentityHashMap<Intervals, Long> numbers = new IdentityHashMap<>();

  /** For each process, its member that ends first. Only holds give it several. */
  private final Map<Timeline, Member> firstToEnd = new LinkedHashMap<>();

  /** Only for a cut that has full clocks, and more of them than there are cones to keep. */
  private final @Nullable ClockSweep sweep;

  public Proof(Shard shard, List<? extends Intervals> heads, Outages outages) {
    this.outages = outages;
    cones = shard.handoffs().cones();
    entries = shard.handoffs().clockEntries();
    effort = shard.effort();
    this.heads = heads;
    List<Intervals> sorted = new ArrayList<>(heads);
    sorted.sort(
        Comparator.comparing(Intervals::timeline, LeastBinding.BY_NAME)
            .thenComparingLong(Intervals::start));
    Map<String, Long> histories =
        sorted.stream()
            .map(Intervals::timeline)
            .distinct()
            .collect(Collectors.groupingBy(Timeline::process, Collectors.counting()));
    var tails = new UnreadTails(shard, heads);
    for (int i = 0; i < sorted.size(); i++) {
      Timeline timeline = sorted.get(i).timeline();
      String label = label(timeline, histories.getOrDefault(timeline.process(), 0L) > 1);
      long until = timeline.positionAt(sorted.get(i).end() - 1) + 1;
      members.add(new Member(sorted.get(i), label, until, tails.mostHeardOf(sorted.get(i))));
      firstToEnd.merge(
          timeline, members.get(i), (one, other) -> other.until < one.until ? other : one);
    }
    boolean wide = members.size() > Cones.KEPT && members.size() <= MAX_FULL_CLOCKS;
    boolean read = members.stream().allMatch(member -> member.unread == 0);
    sweep = wide && read && firstToEnd.size() == members.size() ? startSweep(shard.run()) : null;
  }

  /** A tainted start has only bounds, and with vector stamps its own history has its clock. */
  private ClockSweep startSweep(RunIndex run) {
    var begun = new ClockSweep(run, effort, members.stream().map(m -> m.head.timeline()).toList());
    for (int i = 0; i < members.size(); i++) {
      Intervals head = members.get(i).head;
      axes.add(members.get(i).label);
      if (head.timeline().isDirect() && !head.timeline().breaks().isTainted(head.start())) {
        begun.addStart(i, head.start());
      }
    }
    return begun;
  }

  /** What a cut calls the process. */
  public static String label(Timeline process, boolean besideNamesake) {
    return besideNamesake
        ? CutEntry.label(process.process(), process.history())
        : process.process();
  }

  private static boolean hasEventAt(Timeline timeline, long time) {
    EventCursor event = EventCursor.after(timeline, time - 1);
    return event.hasNext() && event.time() == time;
  }

  public List<? extends Intervals> heads() {
    return heads;
  }

  public @Nullable Map<String, Long> join() {
    if (members.size() <= MAX_FULL_CLOCKS) {
      return null;
    }
    Cone past = cones.create();
    members.forEach(member -> past.add(member.head.timeline(), member.head.start()));
    return clockOf(members, past);
  }

  /** Call after {@link #join}. */
  public List<CutEntry> cut() {
    if (members.size() > MAX_FULL_CLOCKS) {
      return members.stream().map(member -> entry(member, Map.of())).toList();
    }
    while (hasClocksLeft()) {
      addClocks();
    }
    return cut;
  }

  /** Numbers the heads, and returns false if the effort ran out first. Do that before all else. */
  public boolean number() {
    while (numbers.size() < members.size()) {
      Intervals head = members.get(numbers.size()).head;
      long number = head.number();
      if (number == Intervals.UNNUMBERED) {
        return false;
      }
      numbers.put(head, number);
    }
    return true;
  }

  /** Works out clocks ahead of {@link #cut}, and returns whether the effort ran out first. */
  public boolean prepare() {
    if (!number()) {
      return true;
    }
    while (hasClocksLeft()) {
      addClocks();
      if (effort.exhausted()) {
        return hasClocksLeft();
      }
    }
    return false;
  }

  /** Whether a narrow cut has a clock that is only a bound for want of history that is at hand. */
  public boolean isPremature() {
    while (members.size() <= Cones.KEPT && hasClocksLeft()) {
      addClocks();
    }
    return atHand != null;
  }

  /** If it {@link #isPremature}, that history. */
  public @Nullable Timeline awaited() {
    return atHand;
  }

  private boolean hasClocksLeft() {
    return members.size() <= MAX_FULL_CLOCKS && cut.size() < members.size();
  }

  private void addClocks() {
    if (sweep != null && !sweep.advance()) {
      return;
    }
    for (int left = CLOCKS_AT_ONCE; left > 0 && hasClocksLeft(); left--) {
      Member member = members.get(cut.size());
      Map<String, Long> clock =
          sweep != null && sweep.hasClock(cut.size())
              ? sweptClock(sweep, cut.size())
              : clockOf(List.of(member), pastOf(member));
      cut.add(entry(member, clock));
    }
  }

  /** Sets {@link #bound}. */
  private Map<String, Long> sweptClock(ClockSweep swept, int start) {
    effort.spend(members.size());
    bound = false;
    long[] clock = new long[members.size()];
    for (int i = 0; i < clock.length; i++) {
      clock[i] = swept.position(start, i);
      if (swept.mayBeLater(start, i) && clock[i] != members.get(i).until - 1) {
        clock[i] = upperBound(members.get(i));
      }
    }
    Intervals head = members.get(start).head;
    clock[start] = head.timeline().positionAt(head.start());
    return ArrayClock.of(axes, clock);
  }

  private Cone pastOf(Member member) {
    if (members.size() <= Cones.KEPT) {
      return cones.of(member.head.timeline(), member.head.start());
    }
    Cone past = cones.create();
    past.add(member.head.timeline(), member.head.start());
    return past;
  }

  private CutEntry entry(Member member, Map<String, Long> clock) {
    Intervals head = member.head;
    Timeline timeline = head.timeline();
    boolean started =
        head.isEndless()
            ? hasEventAt(timeline, head.start())
            : head.start() > 0 && !head.startsAtDeath();
    return new CutEntry(
        member.label,
        HistoryIds.format(timeline.history()),
        requireNonNull(numbers.get(head)),
        head.isNumberABound(),
        head.startPosition(),
        member.until + member.unread,
        clock,
        bound,
        head.isOpen(),
        !head.isEndless() && hadExited(head),
        Gaps.wall(head.isEndless() ? head.startWall() : outages.startMicros(head)),
        head.isEndless() ? null : Gaps.wall(endWall(head)),
        started ? timeline.noteAt(head.start()) : null,
        timeline.unstamped(),
        head.values(),
        head.hold());
  }

  private long endWall(Intervals head) {
    if (outages.outlastsItsLife(head)) {
      return outages.endMicros(head, heads);
    }
    Death death = head.death();
    return death == null
        ? Math.min(head.aliveWall(), outages.nameRaisedMicros(head))
        : KnownLifetime.of(head.timeline(), head.end(), death.lastSeenMicros(), heads, cones)
            .aliveMicros(death);
  }

  private static boolean hadExited(Intervals head) {
    return head.isOpen()
        ? head.timeline().hasEnded() && head.isSearchedWhole()
        : head.timeline().breaks().isRestart(head.end());
  }

  /** The join of these members' clocks. Sets {@link #bound}. */
  private Map<String, Long> clockOf(List<Member> starts, Cone past) {
    boolean tainted = false;
    for (Member start : starts) {
      tainted |= start.head.timeline().breaks().isTainted(start.head.start());
    }
    bound = false;
    Map<String, Long> clock = new LinkedHashMap<>();
    for (Member member : firstToEnd.values()) {
      long position;
      if (starts.size() == 1 && starts.get(0).head.timeline() == member.head.timeline()) {
        position = starts.get(0).head.startPosition();
      } else {
        position = tainted ? upperBound(member) : entryOf(starts, past, member);
      }
      position = Math.max(position, lastWordOf(member, starts));
      if (position > 0) {
        clock.put(member.label, position);
      }
    }
    return clock;
  }

  /** With vector stamps, what a process heard last is in the past of its death, but of no event. */
  private static long lastWordOf(Member sender, List<Member> starts) {
    Timeline process = sender.head.timeline();
    long heard = 0;
    for (Member start : starts) {
      if (start.head.startsAtDeath()) {
        heard =
            Math.max(
                heard,
                KnownLifetime.heardAfterLastEvent(
                    start.head.timeline(), start.head.start(), process));
      }
    }
    return heard == 0 ? 0 : process.positionAt(heard);
  }

  private long entryOf(List<Member> starts, Cone past, Member member) {
    if (member.unread > 0
        && past.contains(member.head.timeline(), member.head.end()) != Answer.NO) {
      return upperBound(member);
    }
    // In a wide cut, one cone has to reach nearly everyone anyway.
    long quick =
        members.size() > Cones.KEPT
            ? ClockEntries.UNKNOWN
            : entries.find(
                past, starts.get(0).head.start(), member.head.timeline(), member.until - 1);
    return quick == ClockEntries.UNKNOWN ? lastPositionIn(past, member) : quick;
  }

  private long lastPositionIn(Cone past, Member member) {
    Timeline timeline = member.head.timeline();
    while (true) {
      long seen = past.reached(timeline);
      long position = timeline.positionAt(seen);
      if (position == member.until - 1) {
        return position;
      }
      Answer further = past.contains(timeline, Math.max(seen + 1, timeline.timeAfter(position)));
      if (further != Answer.YES) {
        Timeline awaited = further == Answer.LATE ? past.awaited() : null;
        atHand = awaited != null && awaited.readProgress().unreadBytes() > 0 ? awaited : atHand;
        boolean inGap = seen > 0 && timeline.breaks().lastMissing(seen) == seen;
        return further == Answer.NO && !inGap ? position : upperBound(member);
      }
    }
  }

  /** The match itself shows that no start follows the member's end. */
  private long upperBound(Member member) {
    bound = true;
    return member.until + member.unread - 1;
  }

  /** As {@link WallOverlap#of}. */
  public static @Nullable Boolean overlapOnWallClock(RunIndex run, List<CutEntry> cut) {
    return WallOverlap.of(cut, new IndexedHosts(run), entry -> mayHaveLivedUntil(run, entry));
  }

  private record IndexedHosts(RunIndex run) implements WallOverlap.Hosts {
    @Override
    public Object hostOf(CutEntry entry) {
      return timelineOf(run, entry).host();
    }

    @Override
    public Clocks.Order order(CutEntry entry, long wall, CutEntry other, long otherWall) {
      Timeline theirs = timelineOf(run, other);
      return theirs
          .viewWith(timelineOf(run, entry), run.clocks())
          .order(wall, otherWall, timelineOf(run, entry).distanceTo(theirs));
    }
  }

  private static Timeline timelineOf(RunIndex run, CutEntry entry) {
    return run.timeline(HistoryIds.parse(entry.history()));
  }

  private static long mayHaveLivedUntil(RunIndex run, CutEntry exited) {
    Timeline process = timelineOf(run, exited);
    Death death = process.deathBefore(process.timeAfter(exited.until() - 1));
    return death != null && death.isUncertain() ? death.deadByMicros() : Long.MIN_VALUE;
  }
}
