package io.cutwatch.checker.match;

import io.cutwatch.checker.Findings;
import io.cutwatch.checker.base.Base;
import io.cutwatch.checker.index.Effort;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.elimination.HistoryChoices;
import io.cutwatch.checker.match.elimination.Matcher;
import io.cutwatch.checker.match.elimination.Shard;
import io.cutwatch.checker.match.elimination.WallLimits;
import io.cutwatch.checker.match.elimination.WatchContext;
import io.cutwatch.checker.match.keys.Balance;
import io.cutwatch.checker.match.pattern.Assignment;
import io.cutwatch.checker.match.pattern.Pattern;
import io.cutwatch.checker.match.results.Flaw;
import io.cutwatch.checker.match.retention.DormantMatcher;
import io.cutwatch.checker.match.retention.LatecomerMatcher;
import io.cutwatch.checker.match.retention.Origin;
import io.cutwatch.checker.match.variables.Member;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.watch.Condition;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The matchers of one watch or pool, one for each <em>cast</em>: a choice of histories for the
 * names that several have. A scout is a copy of these alone.
 */
final class Matchers {
  final WatchContext context;
  final Origin origin;
  final Condition condition;

  private final RunIndex run;
  private final Effort effort;
  private final Findings findings;
  private final Map<List<Timeline>, Matcher> matchers = new LinkedHashMap<>();
  private final Map<List<Timeline>, LatecomerMatcher> latecomerMatchers = new HashMap<>();
  private Role role;
  private @Nullable HistoryChoices historyChoices;
  private long steppedVersion = -1;
  private boolean closed;

  Matchers(
      Shard shard,
      Assignment assignment,
      Condition condition,
      Base base,
      Findings findings,
      Role role) {
    this.condition = condition;
    this.findings = findings;
    this.role = role;
    run = shard.run();
    effort = shard.effort();
    run.flagNames().declareDerived(condition);
    origin = new Origin(shard, assignment.arming(), condition, base);
    Long given = assignment.spec().sinceMicros();
    Long since = role instanceof Role.OfPool ? given : origin.since(given);
    context =
        new WatchContext(
            shard, assignment, new WallLimits(run, condition, since, origin), findings);
  }

  /** It has yet to {@link #load} a state. */
  Matchers blankScout(Shard own) {
    var scout =
        new Matchers(
            own, context.assignment(), condition, origin.base(), findings, role.forScoutOf(this));
    scout.context.scoutFor(context);
    return scout;
  }

  Role role() {
    return role;
  }

  void join(Role.InPool pool) {
    role = pool;
    members().forEach(member -> member.moveTo(pool.fellows()));
  }

  void leavePool() {
    role = new Role.Alone();
    members().forEach(Member::close);
    matchers.replaceAll((cast, matcher) -> matcher instanceof Member ? newMatcher(cast) : matcher);
  }

  Stream<Member> members() {
    return stream().filter(Member.class::isInstance).map(Member.class::cast);
  }

  Stream<Matcher> stream() {
    return matchers.values().stream();
  }

  int size() {
    return matchers.size();
  }

  /** Call before {@link #step}, and in each turn that leaves that out. */
  void beginTurn() {
    recast();
    context.beginTurn();
    steppedVersion = run.version();
  }

  /** Returns whether there is more to do at once. */
  boolean step(long nowNanos, long allowedEffort) {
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
    return busy;
  }

  /**
   * If they have slept through some history, they are woken, and can say so after the next step.
   */
  boolean haveSeenAll() {
    if (steppedVersion != run.version()) {
      context.shard().wake().run();
    }
    return steppedVersion == run.version();
  }

  boolean areSettled() {
    return stream().allMatch(Matcher::isSettled);
  }

  boolean areHeld() {
    return stream().anyMatch(Matcher::isHeld);
  }

  boolean maySleep() {
    boolean may = haveMatchedLatecomers();
    for (Matcher matcher : matchers.values()) {
      may = may && matcher.maySleep();
    }
    return may;
  }

  long eventsBehind() {
    return stream().mapToLong(Matcher::eventsBehind).sum();
  }

  private LatecomerMatcher latecomersOf(List<Timeline> cast) {
    return latecomerMatchers.computeIfAbsent(
        cast, first -> new LatecomerMatcher(context, patternOf(cast)));
  }

  boolean haveMatchedLatecomers() {
    return origin.latecomers().areNone()
        || matchers.keySet().stream().allMatch(cast -> latecomersOf(cast).isSettled());
  }

  /** Starts again those dormant ones that history has woken, and returns whether there were any. */
  boolean restartWoken() {
    boolean any = false;
    for (var each : matchers.entrySet()) {
      if (each.getValue() instanceof DormantMatcher dormant && dormant.isWoken()) {
        each.setValue(newMatcher(each.getKey()));
        any = true;
      }
    }
    return any;
  }

  /** Frees their scratch, if each has a stand-in that needs none. */
  void freeIfDormant() {
    if (stream().allMatch(DormantMatcher.class::isInstance)) {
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

  void rebase(Base base) {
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

  boolean havePassed(Base base, boolean poolsHave) {
    return stream().allMatch(each -> (poolsHave && each instanceof Member) || each.hasPassed(base));
  }

  /** Makes the matchers that it can. */
  HistoryChoices recast() {
    if (historyChoices == null || historyChoices.isOutdated()) {
      historyChoices = new HistoryChoices(run, condition);
      if (!historyChoices.casts().isEmpty() && !closed) {
        // Past the limit, one matcher takes over from those of the combinations.
        List<List<Timeline>> casts = role.castsAmong(historyChoices);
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
    return role.newMatcher(context, patternOf(cast), cast, this::haveMatchedLatecomers);
  }

  /** Gives the watch a gap if all of its parts together have missed a change. */
  static void checkBalance(List<Matchers> parts) {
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

  boolean areClosed() {
    return closed;
  }

  void close() {
    closed = true;
    matchers.values().forEach(Matcher::close);
    matchers.clear();
    context.shard().scratch().close();
  }

  void save(Saver out) {
    context.save(out.put(origin.base().number()));
    out.put(matchers.size());
    matchers.forEach(
        (cast, matcher) -> {
          out.put(cast.stream().mapToInt(Timeline::number).toArray(), cast.size());
          matcher.save(out.put(matcher instanceof DormantMatcher));
        });
  }

  void load(Loader in) {
    boolean rebased = in.nextLong() < origin.base().number();
    context.load(in);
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
  }
}
