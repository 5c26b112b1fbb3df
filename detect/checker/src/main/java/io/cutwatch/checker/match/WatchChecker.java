package io.cutwatch.checker.match;

import io.cutwatch.checker.Findings;
import io.cutwatch.checker.base.Base;
import io.cutwatch.checker.base.WatchCoverage;
import io.cutwatch.checker.derived.FlagsOnly;
import io.cutwatch.checker.index.Effort;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.elimination.HistoryChoices;
import io.cutwatch.checker.match.elimination.KeptInterval;
import io.cutwatch.checker.match.elimination.Matcher;
import io.cutwatch.checker.match.elimination.NearMisses;
import io.cutwatch.checker.match.elimination.Reading;
import io.cutwatch.checker.match.elimination.Shard;
import io.cutwatch.checker.match.elimination.WallLimits;
import io.cutwatch.checker.match.elimination.WatchContext;
import io.cutwatch.checker.match.fixed.FixedMatcher;
import io.cutwatch.checker.match.keys.Balance;
import io.cutwatch.checker.match.pattern.Assignment;
import io.cutwatch.checker.match.pattern.Pattern;
import io.cutwatch.checker.match.results.Flaw;
import io.cutwatch.checker.match.results.KeyCounts;
import io.cutwatch.checker.match.results.RunGaps;
import io.cutwatch.checker.match.results.Suggestions;
import io.cutwatch.checker.match.results.Tally;
import io.cutwatch.checker.match.retention.DormantMatcher;
import io.cutwatch.checker.match.retention.LatecomerMatcher;
import io.cutwatch.checker.match.retention.Origin;
import io.cutwatch.checker.match.retention.TrimBounds;
import io.cutwatch.checker.match.retention.TrimmedBreaches;
import io.cutwatch.checker.match.variables.Member;
import io.cutwatch.checker.match.variables.Members;
import io.cutwatch.checker.match.variables.VariableMatcher;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.checker.scratch.Scratch;
import io.cutwatch.model.Conclusion;
import io.cutwatch.model.Gap;
import io.cutwatch.model.GapList;
import io.cutwatch.model.Insight;
import io.cutwatch.model.TermCount;
import io.cutwatch.model.WatchProgress;
import io.cutwatch.watch.Condition;
import io.cutwatch.watch.ConditionParser;
import io.cutwatch.watch.KeyParts;
import io.cutwatch.watch.Term;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks one watch, from the start of the run to its conclusion. */
public final class WatchChecker {
  /** An event with the receives around it, as a guess for the lag. */
  private static final int BYTES_PER_EVENT = 32;

  /** A longer pause between two steps counts only so much towards an arming's idle time. */
  private static final long MAX_STEP_NANOS = 1_000_000_000L;

  /** Further behind than this, the checker may yet come to history of that time. */
  private static final long SLIGHT_LAG_BYTES = 1 << 20;

  /** Of one piece of a search for what can be spared, beside the records that it scans. */
  private static final int SEARCH_EFFORT = 200;

  /** Each compares a name with all the run's flags. */
  private static final int MAX_SUGGESTIONS = 16;

  private final RunIndex run;
  private Assignment assignment;
  private final Condition condition;
  private final Effort effort;
  private final Origin origin;
  private final WatchContext context;
  private final Scouting scouting;
  private final KeyCounts keyCounts;
  private final List<Tally> tallies;
  private final boolean reportsCounts;
  private final boolean mayAwaitAKey;
  private final Map<List<Timeline>, Matcher> matchers = new LinkedHashMap<>();
  private final Map<List<Timeline>, LatecomerMatcher> latecomerMatchers = new HashMap<>();

  /** Null unless this is a part of a pool. */
  private final @Nullable Members members;

  /** Null unless this is a member of a pool. */
  private @Nullable Members fellows;

  private long memberId;
  private @Nullable HistoryChoices historyChoices;

  /** See {@link Tally#awaitedKey}. Unless it is empty, the matchers take no turns. */
  private String awaitedKey = "";

  private long steppedVersion = -1;
  private boolean counting;
  private boolean level;
  private boolean closed;
  private long lingerNanos;
  private long idleNanos;
  private long lastStepNanos;

  public WatchChecker(Shard shard, Assignment assignment, Base base, Findings findings) {
    this(
        shard,
        assignment,
        ConditionParser.parse(assignment.spec().condition()),
        base,
        findings,
        null);
  }

  /** Makes one part of a pool. It has no findings, and proposes instances to these members. */
  public static WatchChecker ofPool(
      Shard shard, Assignment assignment, Condition condition, Base base, Members members) {
    return new WatchChecker(shard, assignment, condition, base, Findings.IGNORED, members);
  }

  private WatchChecker(
      Shard shard,
      Assignment assignment,
      Condition condition,
      Base base,
      Findings findings,
      @Nullable Members members) {
    this.members = members;
    run = shard.run();
    effort = shard.effort();
    lingerNanos = run.thresholds().lingerNanos();
    this.assignment = assignment;
    this.condition = condition;
    run.flagNames().declareDerived(condition);
    origin = new Origin(shard, assignment.arming(), condition, base);
    Long given = assignment.spec().sinceMicros();
    Long since = members == null ? origin.since(given) : given;
    WallLimits limits = new WallLimits(run, condition, since, origin);
    scouting = new Scouting(shard, own -> blankScout(own, findings));
    if (members != null && shard.absentees() == null) {
      members.scoutedBy(this::isSettledByScout, scouting::recall);
    }
    context = new WatchContext(shard, assignment, limits, findings);
    // Terms are counted over the whole run, which the current arming's first part does for all.
    reportsCounts = assignment.arming().untilMicros() == null && assignment.part() == 0;
    Condition recorded = FlagsOnly.recorded(condition);
    mayAwaitAKey =
        recorded.terms().stream().anyMatch(t -> t.negated() && t.key() instanceof KeyParts);
    List<Term> counted = reportsCounts || mayAwaitAKey ? recorded.terms() : List.of();
    long[] uncounted = origin.uncounted();
    keyCounts = new KeyCounts(shard, recorded, counted);
    tallies =
        IntStream.range(0, counted.size())
            .mapToObj(i -> new Tally(run, keyCounts, recorded, counted.get(i), uncounted[i]))
            .toList();
  }

  public Assignment assignment() {
    return assignment;
  }

  private WatchChecker blankScout(Shard own, Findings findings) {
    var scout = new WatchChecker(own, assignment, condition, origin.base(), findings, members);
    scout.context.scoutFor(context);
    // The pool has a scout of its own.
    if (fellows != null) {
      scout.fellows = new Members();
      scout.fellows.scoutedBy(() -> asMember().allMatch(Member::isSettled), () -> {});
    }
    return scout;
  }

  /** Makes it a member of a pool: before its first step, or else if it {@link #mayChangePools}. */
  public void join(Members pool, long id) {
    fellows = pool;
    memberId = id;
    asMember().forEach(member -> member.moveTo(pool));
  }

  public boolean mayChangePools() {
    return asMember().allMatch(Member::hasNothingPending);
  }

  private Stream<Member> asMember() {
    return matchers.values().stream().filter(Member.class::isInstance).map(Member.class::cast);
  }

  /** Whether it skips what doubts hide, which a pool's matcher cannot do for it. */
  public boolean needsOwnMatcher() {
    return context.doubtGaps().mayHideAny();
  }

  /** Checks again from its base, by itself. It keeps its findings. */
  public void leavePool() {
    fellows = null;
    asMember().forEach(Member::close);
    matchers.replaceAll((cast, matcher) -> matcher instanceof Member ? newMatcher(cast) : matcher);
    context.shard().wake().run();
  }

  /** Makes the matchers that it can. A member must have its own before its pool takes a turn. */
  public void prepare() {
    recast();
  }

  public Base base() {
    return origin.base();
  }

  /** Gives up the instances that this lacks. What it has stored of them is never used again. */
  public void narrow(Assignment narrower) {
    assignment = narrower;
    context.narrow(narrower);
  }

  /** Of the history that the index has read, about how much it has yet to go through. */
  public long lagBytes() {
    return BYTES_PER_EVENT * eventsBehind();
  }

  long eventsBehind() {
    return awaitedKey.isEmpty()
        ? matchers.values().stream().mapToLong(Matcher::eventsBehind).sum()
        : 0;
  }

  /** Does a slice of work, and returns whether it has more to do at once. */
  public boolean step(long nowNanos, long allowedEffort) {
    if (context.hasEnded()) {
      reviewDormancy(nowNanos);
    }
    recast();
    context.beginTurn();
    steppedVersion = run.version();
    if (mayAwaitAKey && context.shard().absentees() == null && lacksAKey(allowedEffort)) {
      scouting.recall();
      level = !counting;
      return counting;
    }

    boolean busy = false;
    for (var each : matchers.entrySet()) {
      effort.allow(allowedEffort);
      if (origin.latecomers().areNone() || latecomersOf(each.getKey()).advance()) {
        effort.allow(allowedEffort);
        busy |= each.getValue().step(nowNanos, run.watermark());
      } else {
        busy |= context.hasRoom();
      }
    }
    effort.allow(allowedEffort);
    if (context.shard().absentees() != null) {
      return busy;
    }
    counting = keyCounts.step();
    busy |= scouting.step(this, busy || !context.hasRoom(), nowNanos, allowedEffort);
    if (context.hasEnded() && !busy && scouting.scout().isEmpty()) {
      freeIfDormant();
    }
    level = !busy && !counting && !context.hasHeldAMatchBack();
    return !level;
  }

  private boolean lacksAKey(long allowedEffort) {
    effort.allow(allowedEffort);
    counting = keyCounts.step();
    context.holdMatchesBack(tallies.stream().anyMatch(Tally::hasUnseenShape));
    boolean hasMatch = context.hasHeldAMatchBack();
    awaitedKey =
        tallies.stream().flatMap(each -> each.awaitedKey(hasMatch).stream()).findFirst().orElse("");
    return counting || !awaitedKey.isEmpty();
  }

  /** Whether its last turn left it nothing to do at once. */
  public boolean isLevel() {
    return level;
  }

  /** As {@link Matcher#maySleep}. An arming that has ended counts the time until it is dormant. */
  public boolean maySleep() {
    boolean may = !context.hasEnded() && scouting.scout().isEmpty() && hasMatchedLatecomers();
    for (Matcher matcher : matchers.values()) {
      may = may && matcher.maySleep();
    }
    return may;
  }

  /** A member's pool reads for it, and a latecomer's rise wakes no member. */
  public boolean needsTurnsWhileAsleep() {
    return fellows == null || matchers.size() > 1 || origin.latecomers().areMatched();
  }

  private LatecomerMatcher latecomersOf(List<Timeline> cast) {
    return latecomerMatchers.computeIfAbsent(
        cast, first -> new LatecomerMatcher(context, patternOf(cast)));
  }

  private boolean hasMatchedLatecomers() {
    return origin.latecomers().areNone()
        || matchers.keySet().stream().allMatch(cast -> latecomersOf(cast).isSettled());
  }

  /** Each waking costs a check from the start, so it lingers twice as long after each. */
  private void reviewDormancy(long nowNanos) {
    idleNanos += Math.max(0, Math.min(MAX_STEP_NANOS, nowNanos - lastStepNanos));
    lastStepNanos = nowNanos;
    if (run.lagBytes() > SLIGHT_LAG_BYTES) {
      idleNanos = 0;
    }
    for (var each : matchers.entrySet()) {
      if (each.getValue() instanceof DormantMatcher dormant && dormant.isWoken()) {
        each.setValue(newMatcher(each.getKey()));
        lingerNanos = Math.min(2 * lingerNanos, Long.MAX_VALUE / 2);
        idleNanos = 0;
      }
    }
  }

  private void freeIfDormant() {
    if (idleNanos < lingerNanos
        || matchers.values().stream().allMatch(DormantMatcher.class::isInstance)) {
      return;
    }
    Map<List<Timeline>, Matcher> standIns = new LinkedHashMap<>();
    for (var each : matchers.entrySet()) {
      Matcher dormant = each.getValue().dormant();
      if (dormant == null) {
        return;
      }
      standIns.put(each.getKey(), dormant);
    }
    if (context.clearScratch()) {
      matchers.values().forEach(Matcher::close);
      matchers.putAll(standIns);
    }
  }

  /** Passes over the intervals that end in this base's cut from now on, and frees them. */
  public void rebase(Base base) {
    scouting.rebase(base);
    if (base.number() > origin.base().number()) {
      origin.moveTo(base);
      takeUpBase();
    }
  }

  private void takeUpBase() {
    context.shard().wake().run();
    if (origin.hadSkipped()) {
      context.skippedCandidate();
    }
    matchers.values().forEach(Matcher::rebased);
  }

  /** Whether it can go on once the base's cut is trimmed. {@code poolsHave}: all pools can. */
  public boolean hasPassed(Base base, boolean poolsHave) {
    return matchers.values().stream()
            .allMatch(each -> (poolsHave && each instanceof Member) || each.hasPassed(base))
        && keyCounts.hasPassed(base);
  }

  boolean isPool() {
    return members != null;
  }

  /** At most how many processes it is about. */
  int width() {
    return isPool()
        ? run.all().size()
        : condition.processesAmong(run.rosterIndex(), run.all().size());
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
    closed = true;
    scouting.recall();
    keyCounts.close();
    matchers.values().forEach(Matcher::close);
    matchers.clear();
    scratch().close();
  }

  private HistoryChoices recast() {
    if (historyChoices == null || historyChoices.isOutdated()) {
      historyChoices = new HistoryChoices(run, condition);
      if (!historyChoices.casts().isEmpty() && !closed) {
        // Past the limit, one matcher takes over from those of the combinations.
        List<List<Timeline>> casts =
            members == null ? historyChoices.casts() : List.of(historyChoices.firstCast());
        retainMatchers(casts);
        casts.forEach(cast -> matchers.computeIfAbsent(cast, this::newMatcher));
      }
    }
    return historyChoices;
  }

  private void retainMatchers(Collection<List<Timeline>> casts) {
    matchers.forEach(
        (cast, matcher) -> {
          if (!casts.contains(cast)) {
            matcher.close();
          }
        });
    matchers.keySet().retainAll(casts);
    latecomerMatchers.keySet().retainAll(casts);
  }

  private Pattern patternOf(List<Timeline> cast) {
    Map<String, Timeline> byName = new LinkedHashMap<>();
    cast.forEach(process -> byName.put(process.process(), process));
    return new Pattern(condition, byName, run.flagNames());
  }

  private Matcher newMatcher(List<Timeline> cast) {
    Pattern pattern = patternOf(cast);
    if (members != null) {
      return new VariableMatcher(context, pattern, members);
    }
    // A namesake may come when the pool has passed what the other processes did.
    boolean first = cast.stream().allMatch(each -> run.named(each.process()).get(0) == each);
    if (fellows != null && first && !pattern.hasQuotas()) {
      return new Member(memberId, context, pattern, fellows, this::hasMatchedLatecomers);
    }
    return pattern.variables().isEmpty() && !pattern.hasQuotas() && !pattern.hasGauges()
        ? new FixedMatcher(context, pattern)
        : new VariableMatcher(context, pattern);
  }

  /** One that has slept through some history can say so after the next step. */
  public boolean isSettled() {
    if (steppedVersion != run.version()) {
      context.shard().wake().run();
    }
    return steppedVersion == run.version()
        && !counting
        && (!awaitedKey.isEmpty() || hasMatchedAll());
  }

  private boolean hasMatchedAll() {
    return hasMatchedLatecomers()
        && (matchers.values().stream().allMatch(Matcher::isSettled) || isSettledByScout());
  }

  /** Until every host has given its list, the verdict has a gap anyway. */
  private boolean isSettledByScout() {
    return !run.hasEveryList() && isHeld() && scouting.isSettled();
  }

  public boolean hasScout() {
    return scouting.scout().isPresent();
  }

  boolean isHeld() {
    return matchers.values().stream().anyMatch(Matcher::isHeld);
  }

  /** Gives the watch a gap if all of its parts together have missed a change. */
  public static void checkBalance(List<WatchChecker> parts) {
    for (List<Timeline> cast : parts.get(0).matchers.keySet()) {
      List<Balance> all =
          parts.stream()
              .map(part -> part.matchers.get(cast))
              .filter(Objects::nonNull)
              .map(Matcher::balance)
              .filter(Objects::nonNull)
              .toList();
      if (all.size() == parts.size() && Balance.lacksChanges(all)) {
        parts.get(0).context.note(Flaw.UNBALANCED);
      }
    }
  }

  /** Call when the watch is settled, and all that a finished run has was read. */
  public Conclusion conclusion(RunGaps runGaps) {
    List<Gap> gaps = gaps(runGaps);
    if (gaps.isEmpty()
        && (context.hasSkipped() || (matchers.isEmpty() && !run.opened().isEmpty()))) {
      gaps = List.of(Gap.late(Gap.WHOLE_RUN, "some candidates could not be checked"));
    }
    return new Conclusion(
        name(),
        run.facts().version(),
        gaps,
        counts(new Suggestions(run)),
        assignment.share(),
        assignment.shares());
  }

  public WatchProgress progress(long unreadBytes, RunGaps runGaps, Suggestions suggestions) {
    long lag = unreadBytes + lagBytes();
    String waitingFor = awaited();
    waitingFor = waitingFor.isEmpty() ? context.outages().waitingFor() : waitingFor;
    for (Matcher matcher : matchers.values()) {
      waitingFor = waitingFor.isEmpty() ? matcher.waitingFor() : waitingFor;
    }
    return new WatchProgress(
        name(),
        lag,
        waitingFor,
        gaps(runGaps),
        counts(suggestions),
        assignment.share(),
        assignment.shares());
  }

  /**
   * Says what a watch still needs, and returns where it stands; or null if it cannot say just now.
   *
   * @param parts all of the watch's, this one included
   * @param quiet at least the roster's processes that have yet to do anything
   */
  @Nullable WatchCoverage need(
      List<WatchChecker> parts, List<String> quiet, TrimBounds bounds, long allowedEffort) {
    if (closed) {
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
    return recast().waitingFor().isEmpty() ? awaitedKey : recast().waitingFor();
  }

  private boolean keep(String awaited, TrimBounds bounds, long allowedEffort) {
    effort.allow(allowedEffort);
    context.shard().wake().run();
    recast();
    if (!hasMatchedLatecomers()) {
      return false;
    }
    if (!awaited.isEmpty()) {
      bounds.keepAll("it waits for " + awaited);
    }
    return !awaited.isEmpty()
        || matchers.values().stream().allMatch(matcher -> matcher.need(bounds));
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
            matchers.values().stream()
                .map(Matcher::recentIntervals)
                .max(Comparator.comparingInt(List::size))
                .orElse(List.of()));
  }

  public NearMisses nearMisses() {
    return context.nearMisses();
  }

  public List<Insight.PartCount> partCounts() {
    return matchers.values().stream().limit(1).flatMap(m -> m.partCounts().stream()).toList();
  }

  public List<Gap> gaps(RunGaps runGaps) {
    List<Gap> gaps = new ArrayList<>(recast().gaps(runGaps));
    if (!counting) {
      tallies.stream()
          .flatMap(tally -> tally.gapOfOtherParts().stream())
          .distinct()
          .limit(WatchContext.MAX_GAPS_NAMED)
          .forEachOrdered(gaps::add);
    }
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
        || context.hasSkipped()
        || context.gaps().stream().anyMatch(Gap::hasADoubt);
  }

  public boolean findsOutages() {
    return condition.findsOutages();
  }

  private List<TermCount> counts(Suggestions suggestions) {
    List<TermCount> counts = new ArrayList<>();
    int suggestionsLeft = MAX_SUGGESTIONS;
    for (Tally tally : reportsCounts ? tallies : List.<Tally>of()) {
      boolean suggest = !tally.wasRaised() && suggestionsLeft-- > 0;
      counts.add(tally.count(origin.isBlind(), suggest ? tally.suggestion(suggestions) : null));
    }
    return counts;
  }

  private String name() {
    return assignment.key();
  }

  public void save(Saver out) {
    context.save(out.put(origin.base().number()));
    keyCounts.save(out);
    tallies.forEach(tally -> tally.save(out));
    out.put(matchers.size());
    matchers.forEach(
        (cast, matcher) -> {
          out.put(cast.stream().mapToInt(Timeline::number).toArray(), cast.size());
          matcher.save(out.put(matcher instanceof DormantMatcher));
        });
    scouting.save(out);
  }

  public void load(Loader in) {
    boolean rebased = in.nextLong() < origin.base().number();
    context.load(in);
    keyCounts.load(in);
    tallies.forEach(tally -> tally.load(in));
    for (int left = in.nextInt(); left > 0; left--) {
      List<Timeline> cast = Arrays.stream(in.nextInts()).mapToObj(run::numbered).toList();
      Matcher matcher =
          in.nextBoolean() ? new DormantMatcher(context, patternOf(cast)) : newMatcher(cast);
      matchers.put(cast, matcher);
      matcher.load(in);
    }
    if (rebased) {
      takeUpBase();
    }
    scouting.load(in);
  }
}
