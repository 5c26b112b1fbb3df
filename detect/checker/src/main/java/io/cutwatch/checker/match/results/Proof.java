package io.cutwatch.checker.match.results;

import io.cutwatch.checker.causality.Answer;
import io.cutwatch.checker.causality.ClockEntries;
import io.cutwatch.checker.causality.ClockSweep;
import io.cutwatch.checker.causality.Cone;
import io.cutwatch.checker.causality.Cones;
import io.cutwatch.checker.causality.KnownEntries;
import io.cutwatch.checker.causality.Patience;
import io.cutwatch.checker.index.Effort;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Thresholds;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.elimination.Intervals;
import io.cutwatch.checker.match.elimination.KnownLifetime;
import io.cutwatch.checker.match.elimination.Outages;
import io.cutwatch.checker.match.elimination.Shard;
import io.cutwatch.history.Death;
import io.cutwatch.model.ArrayClock;
import io.cutwatch.model.Clocks;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.HistoryIds;
import io.cutwatch.model.WallOverlap;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Writes out matching heads with their vector clocks, in positions instead of Lamport times.
 *
 * <p>The clocks may take many turns, and histories grow between turns. So a proof is begun in the
 * turn that judged its heads, takes down all else about them at once, and keeps none of them.
 */
public final class Proof {
  /** A wider cut gets the join of its clocks, since the clocks grow with the square. */
  private static final int MAX_FULL_CLOCKS = 1000;

  private static final int CLOCKS_AT_ONCE = 32;

  /** An entry that took less would only push others out of the {@link KnownEntries}. */
  private static final int EFFORT_TO_KEEP = 100;

  private final RunIndex run;
  private final Effort effort;
  private final Thresholds thresholds;
  private final Cones cones;
  private final ClockEntries entries;
  private final KnownEntries knownEntries;
  private final Patience patience;
  private final List<CutMember> members;
  private final List<CutEntry> cut = new ArrayList<>();
  private final ArrayClock.Axes axes = new ArrayClock.Axes();
  private boolean bound;
  private @Nullable Timeline atHand;

  /** For each process, its member that ends first. Only holds give it several. */
  private final Map<Timeline, CutMember> firstToEnd = new LinkedHashMap<>();

  /** Only for a cut that has full clocks, and more of them than there are cones to keep. */
  private @Nullable ClockSweep sweep;

  /** Whether the past of a start may have lacked history when the clocks were begun. */
  private boolean begunEarly;

  private boolean awaitedReading;

  /** Null if the effort ran out while it numbered the heads. That work is kept for the next try. */
  public static @Nullable Proof begin(
      Shard shard, List<? extends Intervals> heads, Outages outages) {
    List<CutMember> members = CutMember.allOf(shard, heads, outages);
    return members == null ? null : new Proof(shard, members);
  }

  private Proof(Shard shard, List<CutMember> members) {
    this.members = members;
    cones = shard.handoffs().cones();
    entries = shard.handoffs().clockEntries();
    knownEntries = shard.handoffs().knownEntries();
    patience = shard.handoffs().patience();
    effort = shard.effort();
    run = shard.run();
    thresholds = run.thresholds();
    begunEarly = !hasWholePast();
    for (CutMember member : members) {
      firstToEnd.merge(
          member.timeline(), member, (one, other) -> other.until() < one.until() ? other : one);
    }
    boolean wide = isWide() && members.size() <= MAX_FULL_CLOCKS;
    boolean read = members.stream().allMatch(member -> member.unread() == 0);
    if (wide && read && firstToEnd.size() == members.size()) {
      members.forEach(member -> axes.add(member.label()));
      sweep = startSweep();
    }
  }

  private boolean hasWholePast() {
    return members.stream().allMatch(member -> member.start() <= run.wholeThrough());
  }

  /** Whether it has more starts than there are cones to keep. Its clocks may then take turns. */
  public boolean isWide() {
    return members.size() > thresholds.cap(Cones.KEPT);
  }

  /** A tainted start has only bounds, and with vector stamps its own history has its clock. */
  private ClockSweep startSweep() {
    var begun = new ClockSweep(run, effort, members.stream().map(CutMember::timeline).toList());
    for (int i = 0; i < members.size(); i++) {
      CutMember member = members.get(i);
      if (member.timeline().isDirect() && !member.isTainted()) {
        begun.addStart(i, member.start());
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

  public @Nullable Map<String, Long> join() {
    if (members.size() <= MAX_FULL_CLOCKS) {
      return null;
    }
    Cone past = cones.create();
    members.forEach(member -> past.add(member.timeline(), member.start()));
    return clockOf(members, past);
  }

  /** Call after {@link #join}. */
  public List<CutEntry> cut() {
    if (members.size() > MAX_FULL_CLOCKS) {
      return members.stream().map(member -> member.entry()).toList();
    }
    while (hasClocksLeft()) {
      addClocks();
    }
    return cut;
  }

  /** Works out clocks ahead of {@link #cut}, and returns whether it needs another turn. */
  public boolean prepare() {
    do {
      while (hasClocksLeft()) {
        addClocks();
        if (effort.exhausted() && hasClocksLeft()) {
          return true;
        }
      }
      if (!begunEarly || cut.stream().noneMatch(CutEntry::clockIsBound)) {
        return false;
      }
      if (isWide() && hasPastAtHand()) {
        awaitedReading = true;
        effort.spend(thresholds.turnEffort()); // Or reading could wait for this watch meanwhile.
        return true;
      }
    } while (redoesBounds());
    return false;
  }

  /** Whether some unread bytes may be in the past of a start. Passes soon get beyond that time. */
  private boolean hasPastAtHand() {
    long latest = members.stream().mapToLong(CutMember::start).max().orElse(0);
    effort.spend(run.all().size());
    return run.all().stream()
        .anyMatch(each -> each.readProgress().unreadBytes() > 0 && each.known() < latest);
  }

  /** The history for want of which a clock is a bound may have come between two turns. */
  private boolean redoesBounds() {
    if (!awaitedReading && !hasWholePast()) {
      return false;
    }
    awaitedReading = false;
    begunEarly = !hasWholePast();
    cut.clear();
    sweep = sweep == null ? null : startSweep();
    return true;
  }

  /**
   * Works out the clocks of a narrow cut, and returns true if a search took too long. The proof is
   * then of no use: begin another in a later turn, whose cones go on where these stopped.
   */
  public boolean runsOutOfTime() {
    patience.begin();
    addNarrowClocks();
    return patience.ranOut();
  }

  private void addNarrowClocks() {
    while (!isWide() && hasClocksLeft()) {
      addClocks();
    }
  }

  /** Whether a narrow cut has a clock that is only a bound for want of history that is at hand. */
  public boolean isPremature() {
    addNarrowClocks();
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
    for (int left = thresholds.cap(CLOCKS_AT_ONCE); left > 0 && hasClocksLeft(); left--) {
      CutMember member = members.get(cut.size());
      Map<String, Long> clock =
          sweep != null && sweep.hasClock(cut.size())
              ? sweptClock(sweep, cut.size())
              : clockOf(List.of(member), pastOf(member));
      cut.add(member.entry().withClock(withinGroup(member, clock), bound));
    }
  }

  /**
   * A bound allows for no end in the group. But the group's match shows that its starts follow
   * none.
   */
  private Map<String, Long> withinGroup(CutMember start, Map<String, Long> clock) {
    if (!start.entry().standsInGroup()) {
      return clock;
    }
    Map<String, Long> least = new LinkedHashMap<>(clock);
    members.stream()
        .map(CutMember::entry)
        .filter(entry -> entry.standsInGroup() && !entry.neverEnds())
        .forEach(
            entry ->
                least.computeIfPresent(
                    entry.process(), (name, heard) -> Math.min(heard, entry.until() - 1)));
    least.values().removeIf(heard -> heard == 0);
    return least;
  }

  /** Sets {@link #bound}. */
  private Map<String, Long> sweptClock(ClockSweep swept, int start) {
    effort.spend(members.size());
    bound = false;
    long[] clock = new long[members.size()];
    for (int i = 0; i < clock.length; i++) {
      clock[i] = swept.position(start, i);
      if (swept.mayBeLater(start, i) && clock[i] != members.get(i).until() - 1) {
        clock[i] = upperBound(members.get(i));
      }
    }
    clock[start] = members.get(start).entry().from();
    return ArrayClock.of(axes, clock);
  }

  private Cone pastOf(CutMember member) {
    if (!isWide()) {
      return cones.of(member.timeline(), member.start());
    }
    Cone past = cones.create();
    past.add(member.timeline(), member.start());
    return past;
  }

  /** The join of these members' clocks. Sets {@link #bound}. */
  private Map<String, Long> clockOf(List<CutMember> starts, Cone past) {
    boolean tainted = starts.stream().anyMatch(CutMember::isTainted);
    bound = false;
    Map<String, Long> clock = new LinkedHashMap<>();
    for (CutMember member : firstToEnd.values()) {
      long position;
      if (starts.size() == 1 && starts.get(0).timeline() == member.timeline()) {
        position = starts.get(0).entry().from();
      } else {
        position = tainted ? upperBound(member) : entryOf(starts, past, member);
      }
      position = Math.max(position, lastWordOf(member, starts));
      if (position > 0) {
        clock.put(member.label(), position);
      }
    }
    return clock;
  }

  /** With vector stamps, what a process heard last is in the past of its death, but of no event. */
  private static long lastWordOf(CutMember sender, List<CutMember> starts) {
    Timeline process = sender.timeline();
    long heard = 0;
    for (CutMember start : starts) {
      if (start.startsAtDeath()) {
        heard =
            Math.max(
                heard, KnownLifetime.heardAfterLastEvent(start.timeline(), start.start(), process));
      }
    }
    return heard == 0 ? 0 : process.positionAt(heard);
  }

  private long entryOf(List<CutMember> starts, Cone past, CutMember member) {
    if (member.unread() > 0 && past.contains(member.timeline(), member.end()) != Answer.NO) {
      return upperBound(member);
    }
    // In a wide cut, one cone has to reach nearly everyone anyway.
    return isWide() ? lastPositionIn(past, member) : narrowEntryOf(starts.get(0), past, member);
  }

  private long narrowEntryOf(CutMember start, Cone past, CutMember member) {
    long most = member.until() - 1;
    long entry = knownEntries.get(start.timeline(), start.start(), member.timeline());
    if (entry != ClockEntries.UNKNOWN && entry <= most) {
      return entry;
    }
    long before = effort.total();
    entry = entries.find(past, start.start(), member.timeline(), most);
    entry = entry == ClockEntries.UNKNOWN ? lastPositionIn(past, member) : entry;
    // Below the most, a search has shown that the next event is not in the past.
    if (entry < most
        && !patience.isOut()
        && effort.total() - before >= thresholds.cap(EFFORT_TO_KEEP)) {
      knownEntries.put(start.timeline(), start.start(), member.timeline(), entry);
    }
    return entry;
  }

  private long lastPositionIn(Cone past, CutMember member) {
    Timeline timeline = member.timeline();
    while (true) {
      long seen = past.reached(timeline);
      long position = timeline.positionAt(seen);
      if (position == member.until() - 1) {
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
  private long upperBound(CutMember member) {
    bound = true;
    return member.until() + member.unread() - 1;
  }

  /** Corrects what the cut's own times show of an overlap, for the starts that are deaths. */
  public @Nullable Boolean overlapDespiteDeaths(List<CutEntry> shownCut, @Nullable Boolean shown) {
    Boolean overlap = shown;
    for (CutMember member : members) {
      Death death = member.startsAtDeath() ? member.death() : null;
      if (death != null) {
        overlap =
            WallOverlap.ifStartedBy(
                death.deadByMicros(), member.entry().history(), shownCut, overlap);
      }
    }
    return overlap;
  }

  /** As {@link WallOverlap#of}. */
  public static @Nullable Boolean overlapOnWallClock(RunIndex run, List<CutEntry> cut) {
    return WallOverlap.of(
        cut,
        new IndexedHosts(run, new IdentityHashMap<>()),
        entry -> mayHaveLivedUntil(run, entry));
  }

  private record IndexedHosts(RunIndex run, Map<CutEntry, Timeline> known)
      implements WallOverlap.Hosts {
    private Timeline processOf(CutEntry entry) {
      return known.computeIfAbsent(entry, first -> timelineOf(run, first));
    }

    @Override
    public Object hostOf(CutEntry entry) {
      return processOf(entry).host();
    }

    @Override
    public Clocks.Order order(CutEntry entry, long wall, CutEntry other, long otherWall) {
      Timeline own = processOf(entry);
      Timeline theirs = processOf(other);
      return theirs.viewWith(own, run.clocks()).order(wall, otherWall, own.distanceTo(theirs));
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
