package io.cutwatch.checker.match.results;

import io.cutwatch.checker.index.EventCursor;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.elimination.Intervals;
import io.cutwatch.checker.match.elimination.KnownLifetime;
import io.cutwatch.checker.match.elimination.Outages;
import io.cutwatch.checker.match.elimination.Shard;
import io.cutwatch.checker.match.pattern.LeastBinding;
import io.cutwatch.history.Death;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.HistoryIds;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A head of a match, as it was when it was judged. See {@link Intervals} for its times.
 *
 * @param until the position of {@code end}, as far as its history had been read
 * @param unread the starts have heard of at most so many further events. See {@link UnreadTails}
 * @param entry complete but for its clock
 */
record CutMember(
    Timeline timeline,
    long start,
    long end,
    long until,
    boolean startsAtDeath,
    @Nullable Death death,
    long unread,
    CutEntry entry) {

  /** In the order of the cut. Null if the effort ran out before they were all numbered. */
  static @Nullable List<CutMember> allOf(
      Shard shard, List<? extends Intervals> heads, Outages outages) {
    List<Intervals> sorted = new ArrayList<>(heads);
    sorted.sort(
        Comparator.comparing(Intervals::timeline, LeastBinding.BY_NAME)
            .thenComparingLong(Intervals::start));
    long[] numbers = new long[sorted.size()];
    for (int i = 0; i < numbers.length; i++) {
      numbers[i] = sorted.get(i).number();
      if (numbers[i] == Intervals.UNNUMBERED) {
        return null;
      }
    }
    Set<String> sharedNames = sharedNamesOf(sorted);
    var tails = new UnreadTails(shard, heads);
    List<CutMember> members = new ArrayList<>();
    List<Intervals> group =
        heads.stream().map(Intervals::inGroup).filter(Objects::nonNull).toList();
    for (Intervals member : sorted) {
      Intervals head = Objects.requireNonNullElse(member.inGroup(), member);
      Timeline timeline = head.timeline();
      long unread = tails.mostHeardOf(member);
      long until = timeline.positionAt(member.end() - 1) + 1;
      boolean inGroup = member.inGroup() != null;
      var entry =
          new CutEntry(
              Proof.label(timeline, sharedNames.contains(timeline.process())),
              HistoryIds.format(timeline.history()),
              numbers[members.size()],
              head.isNumberABound(),
              head.startPosition(),
              (inGroup && !head.isEndless())
                  ? timeline.positionAt(head.end() - 1) + 1
                  : until + unread,
              Map.of(),
              false,
              head.isOpen(),
              !head.isEndless() && head.once() == null && hadExited(head),
              Gaps.wall(head.isEndless() ? head.startWall() : outages.startMicros(head)),
              head.isEndless()
                  ? null
                  : Gaps.wall(endWall(head, inGroup ? group : heads, shard, outages)),
              hasStartingEvent(head) ? timeline.noteAt(head.start()) : null,
              timeline.unstamped(),
              head.values(),
              head.hold(),
              head.once(),
              inGroup ? true : null);
      members.add(
          new CutMember(
              timeline,
              head.start(),
              member.end(),
              until,
              head.startsAtDeath(),
              head.death(),
              unread,
              entry));
    }
    return members;
  }

  /** The heads are sorted by name. */
  private static Set<String> sharedNamesOf(List<Intervals> heads) {
    Set<String> shared = new HashSet<>();
    for (int i = 1; i < heads.size(); i++) {
      Timeline one = heads.get(i - 1).timeline();
      Timeline next = heads.get(i).timeline();
      if (one != next && one.process().equals(next.process())) {
        shared.add(one.process());
      }
    }
    return shared;
  }

  private static boolean hasStartingEvent(Intervals head) {
    if (!head.isEndless()) {
      return head.start() > 0 && !head.startsAtDeath();
    }
    EventCursor event = EventCursor.after(head.timeline(), head.start() - 1);
    return event.hasNext() && event.time() == head.start();
  }

  private static long endWall(
      Intervals head, List<? extends Intervals> heads, Shard shard, Outages outages) {
    if (outages.outlastsItsLife(head)) {
      return outages.endMicros(head, heads);
    }
    Death death = head.death();
    return death == null
        ? Math.min(lastSeenHolding(head), outages.nameRaisedMicros(head))
        : KnownLifetime.of(
                head.timeline(),
                head.end(),
                death.lastSeenMicros(),
                heads,
                shard.handoffs().cones())
            .aliveMicros(death);
  }

  /**
   * A search that follows a rereading can stop between two events. An open head then still holds up
   * to the next one, and finding that is too costly for any head but a match's.
   */
  private static long lastSeenHolding(Intervals head) {
    if (!head.isOpen() || head.isSearchedWhole()) {
      return head.aliveWall();
    }
    Timeline timeline = head.timeline();
    long next = timeline.timeAfter(timeline.positionAt(head.end() - 1));
    long seen = next > timeline.known() ? timeline.lastAliveWall() : timeline.lastAliveBefore(next);
    return Math.max(head.aliveWall(), seen);
  }

  private static boolean hadExited(Intervals head) {
    return head.isOpen()
        ? head.timeline().hasEnded() && head.isSearchedWhole()
        : head.timeline().breaks().isRestart(head.end());
  }

  String label() {
    return entry.process();
  }

  boolean isTainted() {
    return timeline.breaks().isTainted(start);
  }
}
