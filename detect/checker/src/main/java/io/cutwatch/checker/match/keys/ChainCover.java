package io.cutwatch.checker.match.keys;

import static io.cutwatch.checker.index.PackedPoint.time;
import static io.cutwatch.checker.index.PackedPoint.timeline;
import static io.cutwatch.checker.match.keys.FreeEnds.BOUND;
import static io.cutwatch.checker.match.keys.FreeEnds.DEADLINE;
import static io.cutwatch.checker.match.keys.FreeEnds.END;
import static io.cutwatch.checker.match.keys.FreeEnds.HEARD;
import static io.cutwatch.checker.match.keys.FreeEnds.LAST_LINK;
import static io.cutwatch.checker.match.keys.FreeEnds.OF_BOUND;
import static io.cutwatch.checker.match.keys.FreeEnds.OF_ENDED;
import static io.cutwatch.checker.match.keys.FreeEnds.OF_EXPIRED;
import static io.cutwatch.checker.match.keys.FreeEnds.PREDECESSOR;
import static io.cutwatch.checker.match.keys.FreeEnds.START;

import io.cutwatch.checker.causality.Cone;
import io.cutwatch.checker.causality.Handoffs;
import io.cutwatch.checker.index.Effort;
import io.cutwatch.checker.index.GoBetweens;
import io.cutwatch.checker.index.PackedPoint;
import io.cutwatch.checker.index.Receives;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Thresholds;
import io.cutwatch.checker.match.elimination.WallLimits;
import io.cutwatch.checker.match.elimination.WatchContext;
import io.cutwatch.checker.scratch.Allocator;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import java.util.BitSet;

/**
 * Shows that a key has had fewer than n holds at once, as with a semaphore, mostly by one question
 * for each. It links the holds into <em>chains</em>, in which each ends before the next begins. A
 * match has at most one hold of a chain, so there is none while there are fewer than n chains.
 *
 * <p>A chain stops at an open hold or at one of the {@link FreeEnds}, and a newcomer takes a free
 * end that it follows. If it follows none, it takes the end of one of the {@link RecentLinks} whose
 * start can go elsewhere: an augmenting path, as in {@code Antichain}. After a real match there is
 * a chain too many, and one is <em>closed</em>: its end becomes the key's bound, which later
 * newcomers must follow. A chain also goes once it has expired: see {@link Deadlines}.
 *
 * <p>Each key has a record of {@link #WORDS} words, which its table keeps and selects.
 */
public final class ChainCover {
  public static final int WORDS = FreeEnds.WORDS;

  private static final int NONE = -1;
  private static final int FEW_ENDS = 2;
  private static final int MAX_PROMPT_HOPS = 6;
  private static final int HOP_EFFORT = 8;
  private static final int TURNS_BACK = 8;
  private static final int MAX_QUICK_MOVES = 8;
  private static final int MAX_MOVES = 256;

  /** A quick path of n moves keeps to so many links, doubled n times. */
  private static final int QUICK_REACH = 8;

  private static final int REACH_PER_CHAIN = 16;
  private static final int MAX_LINKS = 4096;

  /** To avoid the chain that is one too many, after which each rise is proposed. */
  private static final int MAX_QUESTIONS = 16_384;

  /** For each hold that a match needs, while there are too many chains already. */
  private static final int CROWDED_QUESTIONS = 32;

  /** For a place while another chain would do no harm, and for closing, which can wait. */
  private static final int MAX_IDLE_QUESTIONS = 2;

  /** Where no chain is to spare, every relinking fails. So much other work comes between two. */
  private static final int REST_PER_WASTED = 2;

  /** With more open holds than this and twice the count, none is looked at to be excused. */
  private static final int MOST_EXCUSED = 64;

  private final WatchContext watch;
  private final RunIndex run;
  private final Effort effort;
  private final Handoffs handoffs;
  private final Thresholds thresholds;
  private final WallLimits limits;
  private final Newcomer newcomer;
  private final FreeEnds free;
  private final RecentLinks links;
  private final OpenHolds open;
  private final Receives receives;
  private final GoBetweens goBetweens;
  private final BitSet visited = new BitSet();

  // Of the present newcomer.
  private int count;
  private int excused;
  private long predecessor;
  private int questionsLeft;

  // Of the present search: how many links it may go back, and whether it wants only a quick yes.
  private int reach;
  private boolean quick;

  // The end that a search has found, and taken from where it was.
  private long foundEnd;
  private long foundDeadline;

  /** The shard's effort from which relinking is tried again. */
  private long relinkFrom;

  private int lastGranter = NONE;

  /** {@code open} are those of whichever key is selected. */
  public ChainCover(WatchContext watch, Newcomer newcomer, Allocator space, OpenHolds open) {
    this.watch = watch;
    this.newcomer = newcomer;
    this.open = open;
    run = watch.run();
    effort = watch.shard().effort();
    handoffs = watch.handoffs();
    thresholds = run.thresholds();
    limits = watch.limits();
    receives = new Receives(run);
    goBetweens = new GoBetweens(run, effort);
    free = new FreeEnds(watch.shard().scratch(), space);
    links = new RecentLinks(watch.shard().scratch(), thresholds.cap(MAX_LINKS));
  }

  public void select(long record) {
    free.select(record);
  }

  /** For a record that another key has had. */
  public void clear() {
    free.clear();
  }

  void moveTo(long record) {
    dropBelowFloor();
    free.moveTo(record);
  }

  /** A hold that was open has ended at this time. */
  public void end(long start, long time, long itsPredecessor, long deadline) {
    long end = PackedPoint.of(timeline(start), time);
    free.add(start, end, free.raiseDeadline(OF_ENDED, deadline), itsPredecessor);
  }

  /** Links the newcomer. Returns true if it is in no set of so many overlapping holds. */
  public boolean add(int holds) {
    count = holds;
    excused = 0;
    predecessor = 0;
    dropBelowFloor();
    expireChains();
    // While there is room, another chain costs less than a long search.
    quick = chains() < count;
    questionsLeft = quick ? MAX_IDLE_QUESTIONS : questionsToPlace();
    boolean linked = takeFreeEnd();
    quick = false;
    if (chains() >= count && setAsideTheDead() && !linked) {
      linked = takeFreeEnd();
    }
    if (!linked && chains() >= count && count > 2) {
      linked = relink(true);
      predecessor = linked ? foundEnd : 0;
    }
    if (!linked && chains() == count && count > 2) {
      joinTwoChains();
    }
    noteLink(linked);
    if (!isBoundPassed()) {
      return false;
    }
    closeChains(linked);
    return chains() < count
        && (free.get(OF_EXPIRED) == 0 || newcomer.isPast(free.deadline(OF_EXPIRED)));
  }

  /**
   * For the hold that was last added: where its chain goes on from if its process dies unheard.
   * That is the end before it or, past any holds of the same process, before those; or 0.
   */
  public long predecessor() {
    return predecessor;
  }

  /** With the newcomer's, and without those that are closed or have expired. */
  public int chains() {
    return open.count() - excused + free.size() + 1;
  }

  private int questionsToPlace() {
    return chains() == count ? thresholds.cap(MAX_QUESTIONS) : questionsWhileCrowded();
  }

  private int questionsWhileCrowded() {
    return (int) Math.min(thresholds.cap(MAX_QUESTIONS), (long) CROWDED_QUESTIONS * count);
  }

  /** The floor is a consistent cut, so all that precedes a point below it has gone too. */
  private void dropBelowFloor() {
    if (watch.origin().base().isEmpty()) {
      return;
    }
    for (int hold = free.size() - 1; hold >= 0; hold--) {
      if (isBelowFloor(free.get(hold, END))) {
        free.remove(hold);
      }
    }
    if (free.get(BOUND) != 0 && isBelowFloor(free.get(BOUND))) {
      free.set(BOUND, 0);
    }
  }

  private boolean isBelowFloor(long point) {
    return !watch.origin().base().isEmpty()
        && time(point) <= watch.origin().floor(run.numbered(timeline(point)));
  }

  private void expireChains() {
    for (int hold = limits.setDeadlines() ? free.size() - 1 : NONE; hold >= 0; hold--) {
      if (expire(free.get(hold, DEADLINE))) {
        takeMissed(hold);
      }
    }
  }

  private boolean expire(long deadline) {
    boolean past = newcomer.isPast(deadline);
    if (past) {
      free.raiseDeadline(OF_EXPIRED, deadline);
    }
    return past;
  }

  private void take(int hold) {
    foundEnd = free.get(hold, END);
    foundDeadline = free.get(hold, DEADLINE);
    free.remove(hold);
  }

  /** For one that the newcomer itself comes too late for. */
  private void takeMissed(int hold) {
    if (free.get(hold, START) != free.get(hold, END)) {
      open.missed(free.get(hold, START), free.get(hold, END));
    }
    take(hold);
  }

  private boolean takeFreeEnd() {
    int hold = freeEndBeforeNewcomer();
    if (hold != NONE) {
      boolean inherits =
          limits.whileAlive() && timeline(free.get(hold, END)) == newcomer.timeline();
      predecessor = free.get(hold, inherits ? PREDECESSOR : END);
      takeMissed(hold);
    }
    return hold != NONE;
  }

  /** The oldest end is the likeliest to have been heard of, and a yes costs far less than a no. */
  private int freeEndBeforeNewcomer() {
    int oldest = NONE;
    int own = NONE;
    effort.spend(free.size());
    for (int hold = 0; hold < free.size(); hold++) {
      long end = free.get(hold, END);
      if (newcomer.isHidden(end)) {
        return hold;
      }
      own = timeline(end) == newcomer.timeline() && time(end) <= newcomer.start() ? hold : own;
      oldest = oldest == NONE || time(end) < time(free.get(oldest, END)) ? hold : oldest;
    }
    long grant = free.size() > 1 ? lastHeardBy(newcomer.point(), 0) : 0;
    int found = grant == 0 || isFromTheUsualGranter(grant) ? NONE : promptEnd(grant);
    if (found == NONE && free.size() > 1 && goBetweens.isWorthATry()) {
      found = lastEndHeardByGranter(time(grant) < time(free.get(oldest, END)) ? 0 : grant);
      if (found == NONE && goBetweens.areTheRule() && chains() < count) {
        // The other ends are still on their way, and each would be a costly no.
        return own;
      }
    }
    found = found == NONE && free.size() > FEW_ENDS ? lookBack(oldest) : found;
    found = found == NONE ? own : found;
    if (found != NONE || oldest == NONE || asks(newcomer.point(), free.get(oldest, END))) {
      return found == NONE ? oldest : found;
    }
    // With no room, relinking asks about the others, and first in the quick way.
    for (int hold = 0; hold < free.size() && (count <= 2 || chains() < count); hold++) {
      if (hold != oldest && asks(newcomer.point(), free.get(hold, END))) {
        return hold;
      }
    }
    return NONE;
  }

  /** Where one process gives out all holds, its last hearing is better than any guess. */
  private boolean isFromTheUsualGranter(long grant) {
    boolean usual = timeline(grant) == lastGranter;
    lastGranter = timeline(grant);
    return usual && goBetweens.areTheRule();
  }

  /**
   * Of the ends that the newcomer's last sender had heard of, the one that it heard last. If that
   * sender gives out all the holds, no link made so need ever be moved: see
   * journal/what-matching-costs.md.
   */
  private int lastEndHeardByGranter(long grant) {
    int last = NONE;
    long lastHeard = 0;
    for (int hold = 0; grant != 0 && hold < free.size(); hold++) {
      long heard = heardBy(grant, hold);
      if (heard > lastHeard && heard <= time(grant)) {
        last = hold;
        lastHeard = heard;
      }
    }
    goBetweens.scored(lastHeard);
    return last;
  }

  /** The time at which the grant's sender heard of a free end, or 0. */
  private long heardBy(long grant, int hold) {
    int goBetween = timeline(grant);
    long known = free.get(hold, HEARD);
    if (known != 0 && timeline(known) == goBetween) {
      return time(known);
    }
    long end = free.get(hold, END);
    long heard =
        timeline(end) == goBetween ? time(end) : goBetweens.heardAt(end, goBetween, time(grant));
    if (heard != 0) {
      free.set(hold, HEARD, PackedPoint.of(goBetween, heard));
    }
    return heard;
  }

  /**
   * Guesses whose place the newcomer really took, and asks about that end. A release is mostly sent
   * at once, and so is what it brings about. Any other end that it has heard of is another's due.
   */
  private int promptEnd(long grant) {
    long point = grant;
    for (int hop = 1; hop < MAX_PROMPT_HOPS; hop++) {
      effort.spend(HOP_EFFORT);
      int hold = lastEndBy(point);
      long since = hold == NONE ? 0 : time(free.get(hold, END));
      point = lastHeardBy(point, since);
      if (point == 0) {
        return hold != NONE && asks(newcomer.point(), free.get(hold, END)) ? hold : NONE;
      }
    }
    return NONE;
  }

  /** The sender's point in the last receive before this one, if that came after a time; or 0. */
  private long lastHeardBy(long point, long since) {
    if (time(point) <= since
        || time(point) > run.frontier().known(timeline(point))
        || isBelowFloor(point)) {
      return 0;
    }
    receives.read(timeline(point), since, time(point), 1);
    return receives.size() == 0 || receives.time(0) <= since ? 0 : receives.heard(0);
  }

  private int lastEndBy(long point) {
    int last = NONE;
    for (int hold = 0; hold < free.size(); hold++) {
      long end = free.get(hold, END);
      if (timeline(end) == timeline(point)
          && time(end) <= time(point)
          && (last == NONE || time(end) > time(free.get(last, END)))) {
        last = hold;
      }
    }
    return last;
  }

  /**
   * One short search back from the newcomer serves for all ends, where asking about each would get
   * a costly no for every one that is still on its way.
   */
  private int lookBack(int oldest) {
    long end = free.get(oldest, END);
    if (handoffs.isKnown(newcomer.timeline(), newcomer.start(), timeline(end), time(end))) {
      return oldest;
    }
    Cone past = handoffs.cones().of(newcomer.process(), newcomer.start());
    for (int turn = 0; turn < TURNS_BACK && past.explore(reached -> {}); turn++) {
      int latest = NONE;
      for (int hold = 0; hold < free.size(); hold++) {
        end = free.get(hold, END);
        if (past.reached(run.numbered(timeline(end))) >= time(end)
            && (latest == NONE || time(end) > time(free.get(latest, END)))) {
          latest = hold;
        }
      }
      if (latest != NONE) {
        return latest;
      }
    }
    return NONE;
  }

  /**
   * Nobody may have heard of the last holds of a life, so their chains go on from before them. A
   * scout does the same with an open hold that it leaves to its watch. Returns whether any did.
   */
  private boolean setAsideTheDead() {
    boolean mayExcuse = limits.setDeadlines() || watch.shard().absentees() != null;
    if (!mayExcuse || open.count() > 2L * count + MOST_EXCUSED) {
      return false;
    }
    int before = free.size();
    excused = open.excuse(this::isExcused, this::goOnFrom);
    boolean any = free.size() > before;
    for (int hold = before - 1; hold >= 0; hold--) {
      long earlier = free.get(hold, PREDECESSOR);
      if (earlier != free.get(hold, END)
          && expire(newcomer.deadlineOfLife(free.get(hold, START)))) {
        takeMissed(hold);
        goOnFrom(earlier);
        any = true;
      }
    }
    return any;
  }

  private boolean isExcused(long start) {
    return newcomer.isPast(newcomer.deadlineOfLife(start))
        || newcomer.mayHaveHeardEndOf(run.numbered(timeline(start)));
  }

  /** A hold has left its chain, so a link to it must never be moved. */
  private void goOnFrom(long end) {
    free.set(LAST_LINK, 0);
    if (end != 0) {
      free.add(end, end, free.deadline(OF_ENDED), end);
    }
  }

  /** A link past which a predecessor was inherited must stay as it is, and so is not kept. */
  private void noteLink(boolean linked) {
    if (count > 2 && (!linked || predecessor == foundEnd)) {
      long link = links.add(free.get(LAST_LINK), newcomer.point(), free.deadline(OF_ENDED));
      links.set(link, RecentLinks.END, predecessor);
      links.set(link, RecentLinks.END_DEADLINE, foundDeadline);
      free.set(LAST_LINK, link);
    }
  }

  /** Finds an end for the newcomer. Most paths go through the latest links, by a message or two. */
  private boolean relink(boolean thoroughly) {
    boolean found = false;
    quick = true;
    for (int moves = 1; !found && moves <= thresholds.cap(MAX_QUICK_MOVES); moves++) {
      found = search(moves, Math.min(QUICK_REACH << moves, fullReach()));
    }
    quick = false;
    return found || (thoroughly && search(MAX_MOVES, fullReach()));
  }

  private int fullReach() {
    return (int) Math.min(MAX_LINKS, (long) REACH_PER_CHAIN * count);
  }

  private boolean search(int moves, int linksBack) {
    reach = linksBack;
    visited.clear();
    return free.size() > 0 && findEnd(newcomer.point(), WallLimits.UNLIMITED, moves);
  }

  /**
   * Takes an end before this start, from a link whose own start it has moved if need be, with at
   * most so many moves in all. If it finds none, nothing has changed.
   */
  private boolean findEnd(long start, long leastDeadline, int moves) {
    for (int hold = 0; hold < free.size(); hold++) {
      if (free.get(hold, DEADLINE) <= leastDeadline && asks(start, free.get(hold, END))) {
        take(hold);
        return true;
      }
    }
    long link = free.get(LAST_LINK);
    for (int left = moves > 0 ? reach : 0; left > 0 && mayMove(link); left--) {
      long end = links.get(link, RecentLinks.END);
      long deadline = links.get(link, RecentLinks.END_DEADLINE);
      if (end != 0
          && !visited.get(links.slotOf(link))
          && links.get(link, RecentLinks.START) != newcomer.point()
          && deadline <= leastDeadline
          && asks(start, end)
          && move(link, moves - 1)) {
        foundEnd = end;
        foundDeadline = deadline;
        return true;
      }
      link = links.get(link, RecentLinks.PREVIOUS);
    }
    return false;
  }

  private boolean mayMove(long link) {
    effort.spend(1);
    return questionsLeft > 0
        && links.has(link)
        && !isBelowFloor(links.get(link, RecentLinks.START));
  }

  /** Gives the link's start another end, if it finds one. */
  private boolean move(long link, int moves) {
    visited.set(links.slotOf(link));
    long start = links.get(link, RecentLinks.START);
    if ((excused > 0 && isExcused(start))
        || !findEnd(start, links.get(link, RecentLinks.LEAST_DEADLINE), moves)) {
      return false;
    }
    replacePredecessor(timeline(start), links.get(link, RecentLinks.END), foundEnd);
    links.set(link, RecentLinks.END, foundEnd);
    links.set(link, RecentLinks.END_DEADLINE, foundDeadline);
    return true;
  }

  private void replacePredecessor(int timeline, long former, long other) {
    open.replacePredecessor(timeline, former, other);
    for (int hold = 0; hold < free.size(); hold++) {
      if (timeline(free.get(hold, END)) == timeline
          && free.get(hold, PREDECESSOR) == former
          && free.get(hold, END) != former) {
        free.set(hold, PREDECESSOR, other);
      }
    }
    if (newcomer.timeline() == timeline && predecessor == former) {
      predecessor = other;
    }
  }

  /** While there was room, chains were begun with hardly a search. This makes up for one. */
  private void joinTwoChains() {
    reach = fullReach();
    // What one chain's search could not move, no other's can.
    visited.clear();
    long link = free.get(LAST_LINK);
    for (int left = reach; left > 0 && free.size() > 0 && mayMove(link); left--) {
      if (links.get(link, RecentLinks.END) == 0 && move(link, MAX_MOVES)) {
        return;
      }
      link = links.get(link, RecentLinks.PREVIOUS);
    }
  }

  private boolean isBoundPassed() {
    if (free.get(BOUND) != 0 && expire(free.deadline(OF_BOUND))) {
      free.set(BOUND, 0);
    }
    return free.get(BOUND) == 0 || newcomer.follows(free.get(BOUND));
  }

  private void closeChains(boolean linked) {
    questionsLeft = MAX_IDLE_QUESTIONS;
    for (int hold = free.size() - 1; hold >= 0 && chains() >= count; hold--) {
      long end = free.get(hold, END);
      if (asks(newcomer.point(), end) && close(end, free.get(hold, DEADLINE))) {
        free.remove(hold);
        questionsLeft = MAX_IDLE_QUESTIONS;
      }
    }
    // With far too many, the holds really overlap, and each search would fail.
    if (linked && count > 2 && chains() >= count && chains() < 2L * count) {
      closeByRelinking();
    }
  }

  /**
   * Newcomers keep all chains of a busy key going, though fewer would do, so none follows a second
   * free end by chance. A second augmenting path frees one.
   */
  private void closeByRelinking() {
    long spentBefore = effort.total();
    if (spentBefore < relinkFrom) {
      return;
    }
    questionsLeft = questionsWhileCrowded();
    if (!relink(false)) {
      relinkFrom = effort.total() + REST_PER_WASTED * (effort.total() - spentBefore);
    } else if (!close(foundEnd, foundDeadline)) {
      free.add(foundEnd, foundEnd, foundDeadline, foundEnd);
    }
  }

  /** Closes a chain that the newcomer follows, if one bound can stand for it and the others. */
  private boolean close(long end, long deadline) {
    if (free.get(BOUND) == 0 || follows(end, free.get(BOUND))) {
      free.set(BOUND, end);
    } else if (!follows(free.get(BOUND), end)) {
      return false;
    }
    free.raiseDeadline(OF_BOUND, deadline);
    return true;
  }

  /** Whether the start follows the end, as far as the questions that are left can show. */
  private boolean asks(long start, long end) {
    return (start == newcomer.point() && newcomer.isHidden(end))
        || (time(end) <= time(start) && questionsLeft-- > 0 && follows(start, end));
  }

  private boolean follows(long point, long earlier) {
    return quick
        ? handoffs.plainlyFollows(
            run.numbered(timeline(point)),
            time(point),
            run.numbered(timeline(earlier)),
            time(earlier))
        : handoffs.followsInTime(timeline(point), time(point), timeline(earlier), time(earlier));
  }

  public void save(Saver out) {
    links.save(out);
  }

  public void load(Loader in) {
    links.load(in);
  }
}
