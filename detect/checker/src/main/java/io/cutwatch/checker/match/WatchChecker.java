package io.cutwatch.checker.match;

import io.cutwatch.checker.Findings;
import io.cutwatch.checker.base.Base;
import io.cutwatch.checker.base.WatchCoverage;
import io.cutwatch.checker.index.Effort;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.match.elimination.KeptInterval;
import io.cutwatch.checker.match.elimination.Matcher;
import io.cutwatch.checker.match.elimination.NearMisses;
import io.cutwatch.checker.match.elimination.Reading;
import io.cutwatch.checker.match.elimination.Shard;
import io.cutwatch.checker.match.elimination.WatchContext;
import io.cutwatch.checker.match.pattern.Assignment;
import io.cutwatch.checker.match.results.RunGaps;
import io.cutwatch.checker.match.results.Suggestions;
import io.cutwatch.checker.match.retention.Origin;
import io.cutwatch.checker.match.retention.TrimBounds;
import io.cutwatch.checker.match.retention.TrimmedBreaches;
import io.cutwatch.checker.match.variables.Member;
import io.cutwatch.checker.match.variables.Members;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.checker.scratch.Scratch;
import io.cutwatch.model.Conclusion;
import io.cutwatch.model.Gap;
import io.cutwatch.model.GapList;
import io.cutwatch.model.Insight;
import io.cutwatch.model.WatchProgress;
import io.cutwatch.watch.Condition;
import io.cutwatch.watch.ConditionParser;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Checks one part of a watch or a pool, from the start of the run to its conclusion. It gives turns
 * to its {@link Matchers}, their scout and its {@link TermCounts}, and speaks for them together.
 */
public final class WatchChecker {
  /** An event with the receives around it, as a guess for the lag. */
  private static final int BYTES_PER_EVENT = 32;

  /** Of one piece of a search for what can be spared, beside the records that it scans. */
  private static final int SEARCH_EFFORT = 200;

  private final RunIndex run;
  private final Effort effort;
  private final Matchers matchers;
  private final Origin origin;
  private final WatchContext context;
  private final Scouting scouting;
  private final TermCounts counts;
  private final Dormancy dormancy;
  private boolean level;

  public WatchChecker(Shard shard, Assignment assignment, Base base, Findings findings) {
    this(
        new Matchers(
            shard,
            assignment,
            ConditionParser.parse(assignment.spec().condition()),
            base,
            findings,
            new Role.Alone()));
  }

  /** Makes one part of a pool. It has no findings, and proposes instances to these members. */
  public static WatchChecker ofPool(
      Shard shard, Assignment assignment, Condition condition, Base base, Members members) {
    var part =
        new WatchChecker(
            new Matchers(
                shard, assignment, condition, base, Findings.IGNORED, new Role.OfPool(members)));
    members.scoutedBy(part::isSettledByScout, part.scouting::recall);
    return part;
  }

  private WatchChecker(Matchers matchers) {
    this.matchers = matchers;
    context = matchers.context;
    origin = matchers.origin;
    run = context.run();
    effort = context.shard().effort();
    scouting = new Scouting(matchers);
    counts = new TermCounts(context, matchers.condition);
    dormancy = new Dormancy(run);
  }

  public Assignment assignment() {
    return context.assignment();
  }

  /** Makes it a member of a pool: before its first step, or else if it {@link #mayChangePools}. */
  public void join(Members pool, long id) {
    matchers.join(new Role.InPool(pool, id));
  }

  public boolean mayChangePools() {
    return matchers.members().allMatch(Member::hasNothingPending);
  }

  /** Whether it skips what doubts hide, which a pool's matcher cannot do for it. */
  public boolean needsOwnMatcher() {
    return context.doubtGaps().mayHideAny();
  }

  /** Checks again from its base, by itself. It keeps its findings. */
  public void leavePool() {
    matchers.leavePool();
    context.shard().wake().run();
  }

  /** Makes the matchers that it can. A member must have its own before its pool takes a turn. */
  public void prepare() {
    matchers.recast();
  }

  public Base base() {
    return origin.base();
  }

  /** Gives up the instances that this lacks. What it has stored of them is never used again. */
  public void narrow(Assignment narrower) {
    context.narrow(narrower);
  }

  /** Of the history that the index has read, about how much it has yet to go through. */
  public long lagBytes() {
    return counts.awaitedKey().isEmpty() ? BYTES_PER_EVENT * matchers.eventsBehind() : 0;
  }

  /** Does a slice of work, and returns whether it has more to do at once. */
  public boolean step(long nowNanos, long allowedEffort) {
    if (context.hasEnded()) {
      dormancy.review(matchers, nowNanos);
    }
    matchers.beginTurn();
    if (counts.lackAKey(allowedEffort)) {
      scouting.recall();
      level = !counts.areBehind();
      return !level;
    }
    boolean busy = matchers.step(nowNanos, allowedEffort);
    counts.step();
    busy |= scouting.step(busy || !context.hasRoom(), nowNanos, allowedEffort);
    if (context.hasEnded() && !busy && !hasScout()) {
      dormancy.freeIfDue(matchers);
    }
    level = !busy && !counts.areBehind() && !context.hasHeldAMatchBack();
    return !level;
  }

  /** Whether its last turn left it nothing to do at once. */
  public boolean isLevel() {
    return level;
  }

  /** As {@link Matcher#maySleep}. An arming that has ended counts the time until it is dormant. */
  public boolean maySleep() {
    return !context.hasEnded() && !hasScout() && matchers.maySleep();
  }

  /** A member's pool reads for it, and a latecomer's rise wakes no member. */
  public boolean needsTurnsWhileAsleep() {
    return !(matchers.role() instanceof Role.InPool)
        || matchers.size() > 1
        || origin.latecomers().areMatched();
  }

  /** Passes over the intervals that end in this base's cut from now on, and frees them. */
  public void rebase(Base base) {
    scouting.rebase(base);
    matchers.rebase(base);
  }

  /** Whether it can go on once the base's cut is trimmed. {@code poolsHave}: all pools can. */
  public boolean hasPassed(Base base, boolean poolsHave) {
    return matchers.havePassed(base, poolsHave) && counts.havePassed(base);
  }

  boolean isPool() {
    return matchers.role() instanceof Role.OfPool;
  }

  /** At most how many processes it is about. */
  int width() {
    return isPool()
        ? run.all().size()
        : matchers.condition.processesAmong(run.rosterIndex(), run.all().size());
  }

  Origin origin() {
    return origin;
  }

  public Scratch scratch() {
    return context.shard().scratch();
  }

  /**
   * Frees the watch's state. Whatever is still asking it questions finds no interval, and no
   * coverage.
   */
  public void close() {
    scouting.recall();
    counts.close();
    matchers.close();
  }

  /** One that has slept through some history can say so after the next step. */
  public boolean isSettled() {
    return matchers.haveSeenAll()
        && !counts.areBehind()
        && (!counts.awaitedKey().isEmpty() || hasMatchedAll());
  }

  private boolean hasMatchedAll() {
    return matchers.haveMatchedLatecomers() && (matchers.areSettled() || isSettledByScout());
  }

  /** Until every host has given its list, the verdict has a gap anyway. */
  private boolean isSettledByScout() {
    return !run.hasEveryList() && matchers.areHeld() && scouting.isSettled();
  }

  public boolean hasScout() {
    return scouting.hasScout();
  }

  /** Gives the watch a gap if all of its parts together have missed a change. */
  public static void checkBalance(List<WatchChecker> parts) {
    Matchers.checkBalance(parts.stream().map(part -> part.matchers).toList());
  }

  /** Call when the watch is settled, and all that a finished run has was read. */
  public Conclusion conclusion(RunGaps runGaps) {
    List<Gap> gaps = gaps(runGaps);
    if (gaps.isEmpty()
        && (context.hasSkipped() || (matchers.size() == 0 && !run.opened().isEmpty()))) {
      gaps = List.of(Gap.late(Gap.WHOLE_RUN, "some candidates could not be checked"));
    }
    return new Conclusion(
        assignment().key(),
        run.facts().version(),
        gaps,
        counts.report(new Suggestions(run)),
        assignment().share(),
        assignment().shares());
  }

  public WatchProgress progress(long unreadBytes, RunGaps runGaps, Suggestions suggestions) {
    long lag = unreadBytes + lagBytes();
    String waitingFor = awaited();
    waitingFor = waitingFor.isEmpty() ? context.outages().waitingFor() : waitingFor;
    for (Matcher matcher : matchers.stream().toList()) {
      waitingFor = waitingFor.isEmpty() ? matcher.waitingFor() : waitingFor;
    }
    return new WatchProgress(
        assignment().key(),
        lag,
        waitingFor,
        gaps(runGaps),
        counts.report(suggestions),
        assignment().share(),
        assignment().shares());
  }

  /**
   * Says what a watch still needs, and returns where it stands; or null if it cannot say just now.
   *
   * @param parts all of the watch's, this one included
   * @param quiet at least the roster's processes that have yet to do anything
   */
  @Nullable WatchCoverage need(
      List<WatchChecker> parts, List<String> quiet, TrimBounds bounds, long allowedEffort) {
    if (matchers.areClosed()) {
      return null;
    }
    boolean mayAwait =
        awaited().isEmpty() && quiet.stream().anyMatch(origin.participants()::admits);
    String awaited = mayAwait ? origin.awaited() : awaited();
    if (!parts.stream().allMatch(part -> part.keep(awaited, bounds, allowedEffort))) {
      return null;
    }
    checkBalance(parts);
    bounds.beginCommonPasts();
    return origin.coverage(
        bounds,
        parts.stream().anyMatch(part -> part.context.hasSkipped()),
        parts.stream().flatMap(part -> part.context.gaps().stream()).toList());
  }

  /** Empty if the watch can be checked. */
  private String awaited() {
    String histories = matchers.recast().waitingFor();
    return histories.isEmpty() ? counts.awaitedKey() : histories;
  }

  private boolean keep(String awaited, TrimBounds bounds, long allowedEffort) {
    effort.allow(allowedEffort);
    context.shard().wake().run();
    matchers.recast();
    if (!matchers.haveMatchedLatecomers()) {
      return false;
    }
    if (matchers.condition.hasGroup() && !origin.mayLackAGroupsMatch()) {
      bounds.keepAll("its group may need any interval, however old");
    }
    if (!awaited.isEmpty()) {
      bounds.keepAll("it waits for " + awaited);
    }
    return !awaited.isEmpty() || matchers.stream().allMatch(matcher -> matcher.need(bounds));
  }

  /**
   * Goes on with the searches that {@link #need} has left, and returns whether any is left still.
   */
  boolean search(TrimBounds bounds, long allowedEffort) {
    effort.allow(allowedEffort);
    boolean more = true;
    while (more && !effort.exhausted()) {
      effort.spend(SEARCH_EFFORT);
      more = bounds.searchSome();
    }
    return more;
  }

  /** A few intervals around each of the latest near misses. */
  public List<List<KeptInterval>> recentIntervals() {
    return nearMisses()
        .groupsWith(
            matchers.stream()
                .map(Matcher::recentIntervals)
                .max(Comparator.comparingInt(List::size))
                .orElse(List.of()));
  }

  public NearMisses nearMisses() {
    return context.nearMisses();
  }

  public List<Insight.PartCount> partCounts() {
    return matchers.stream().limit(1).flatMap(m -> m.partCounts().stream()).toList();
  }

  public List<Gap> gaps(RunGaps runGaps) {
    List<Gap> gaps = new ArrayList<>(matchers.recast().gaps(runGaps));
    counts.gaps().forEachOrdered(gaps::add);
    gaps.addAll(origin.gaps());
    gaps.addAll(TrimmedBreaches.gapsOf(context));
    context.gaps().stream()
        .filter(gap -> !gaps.contains(gap) && !runGaps.contains(gap))
        .forEachOrdered(gaps::add);
    return GapList.join(runGaps.all(), gaps);
  }

  /** The ends of lives that a start was only taken to follow. */
  public Set<Reading> takeovers() {
    return context.wallGaps().takeovers();
  }

  /** Whether other clocks could change its findings. They can also excuse a doubt or a loss. */
  public boolean dependsOnClocks() {
    return context.usesWallClock()
        || matchers.condition.hasGroup()
        || context.hasSkipped()
        || context.gaps().stream().anyMatch(Gap::hasADoubt);
  }

  public boolean countsDowntime() {
    return matchers.condition.countsDowntime();
  }

  public void save(Saver out) {
    counts.save(out);
    matchers.save(out);
    scouting.save(out);
  }

  public void load(Loader in) {
    counts.load(in);
    matchers.load(in);
    scouting.load(in);
  }
}
