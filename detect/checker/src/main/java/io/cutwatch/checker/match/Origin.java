package io.cutwatch.checker.match;

import io.cutwatch.checker.base.Amender;
import io.cutwatch.checker.base.Base;
import io.cutwatch.checker.base.Cutoff;
import io.cutwatch.checker.base.Standing;
import io.cutwatch.checker.causality.Cones;
import io.cutwatch.checker.index.FlagNames;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.model.Arming;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import io.cutwatch.model.Gap;
import io.cutwatch.model.HistoryIds;
import io.cutwatch.model.Insight;
import io.cutwatch.model.TermCount;
import io.cutwatch.watch.Condition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What it means for one watch that its checker starts at a {@link Base}. */
final class Origin {
  /** A process that stays idle for this long after its opening holds trimming back no more. */
  private static final long DECLARING_MICROS = 10_000_000;

  private final RunIndex run;
  private final Base base;
  private final Arming arming;
  private final Standing standing;
  private final Condition condition;
  private final Roles roles;
  private final Strangers strangers;
  private final Amender amender;

  /** By timeline, the time of the cut. */
  private long[] floors = {};

  Origin(RunIndex run, Cones cones, Assignment assignment, Condition condition) {
    this.run = run;
    this.condition = condition;
    arming = assignment.arming();
    base = run.base();
    standing = base.standing(arming);
    roles = new Roles(run, condition);
    strangers = new Strangers(run, cones, arming, standing, roles);
    amender = new Amender(base, standing, condition);
  }

  Roles roles() {
    return roles;
  }

  /** An interval that had ended by this time is in no match that has yet to be reported. */
  long floor(Timeline timeline) {
    if (timeline.number() >= floors.length) {
      floors = new long[run.all().size()];
      Arrays.setAll(floors, number -> base.cutoff(run.numbered(number).history()).time());
    }
    return floors[timeline.number()];
  }

  /**
   * The watch's {@code since}. For a watch that was added after a trim, when a keyed flag fell may
   * be unknown. That cannot break a limit on the wall clock if every end is later than all that was
   * trimmed, and by as much as FOR asks.
   */
  @Nullable Long since(@Nullable Long given) {
    Long blind = standing.blindMicros();
    if (blind == null
        || condition.wallKeyword() == null
        || condition.terms().stream().noneMatch(term -> term.negated() && term.key() != null)) {
      return given;
    }
    long least = blind + Objects.requireNonNullElse(condition.forMicros(), 0L);
    return given == null ? least : Math.max(given, least);
  }

  /**
   * Whether lost records in the cut could carry a part's end to one of the starts, now that no
   * search can come across them.
   */
  boolean mayHide(Intervals part, List<? extends Intervals> parts) {
    long end = part.end();
    return end < base.hiddenThrough() && parts.stream().anyMatch(other -> other.start() > end);
  }

  boolean hadSkipped() {
    return standing.skipped();
  }

  /** Trimmed history in which the watch may have a match that it never reported. */
  List<Gap> gaps() {
    return strangers.missed().stream().filter(gap -> gap.concerns(arming.spec())).toList();
  }

  TermCount amend(int term, TermCount count) {
    return amender.amend(term, count);
  }

  Insight.PartCount amend(Insight.PartCount count, List<Literal> part) {
    Cutoff cutoff = base.cutoff(part.get(0).process().history());
    long more = amender.uncounted(cutoff, ground(part), Map.of());
    return new Insight.PartCount(
        count.terms(), count.held() + more, count.exact() && standing.blindMicros() == null);
  }

  private static Set<Amender.Ground> ground(List<Literal> part) {
    return part.stream()
        .map(
            t ->
                new Amender.Ground(t.negated(), t.flagName(), FlagNames.isKeyed(t.flag()), t.key()))
        .collect(Collectors.toSet());
  }

  Detection amend(Detection found, Instance instance) {
    if (base.isEmpty()) {
      return found;
    }
    Map<String, Set<Amender.Ground>> parts = new HashMap<>();
    for (List<Literal> part : instance.parts()) {
      parts.put(HistoryIds.format(part.get(0).process().history()), ground(part));
    }
    Map<String, Long> join = found.join() == null ? null : new LinkedHashMap<>(found.join());
    if (join != null) {
      amender.raise(join, found.cut());
    }
    List<CutEntry> cut = new ArrayList<>();
    for (CutEntry entry : found.cut()) {
      Set<Amender.Ground> part = parts.getOrDefault(entry.history(), Set.of());
      cut.add(amender.amend(entry, part, found.bindings(), found.cut(), join != null));
    }
    List<Gap> gaps = new ArrayList<>(found.afterGaps());
    // What was trimmed before the watch was added may hold no match, and still lowers the numbers.
    strangers.missed().stream()
        .filter(gap -> gap.concerns(arming.spec()) || gap.process().equals(Gap.WHOLE_RUN))
        .limit(WatchContext.MAX_GAPS_NAMED)
        .forEach(gaps::add);
    return new Detection(
        found.watch(),
        found.instance(),
        found.bindings(),
        cut,
        join,
        Proof.overlapOnWallClock(run, cut),
        gaps);
  }

  /** A process of the roster that has yet to appear, and that a variable might bind; or empty. */
  String awaited() {
    List<String> roster = run.facts().roster();
    if (roster == null || !roles.isOpenToAll()) {
      return "";
    }
    return roster.stream()
        .filter(roles::admits)
        .filter(name -> run.named(name).stream().allMatch(this::mayBeDeclaring))
        .filter(name -> run.facts().losses().stream().noneMatch(l -> l.process().equals(name)))
        .map(name -> "process " + name + " to appear")
        .findFirst()
        .orElse("");
  }

  /** A history's header can arrive before the flags that were declared just after it. */
  private boolean mayBeDeclaring(Timeline process) {
    return process.known() == 0
        && !roles.includes(process)
        && !process.hasEnded()
        && !process.isSpent()
        && process.lastAliveWall() - process.wallAt(0) < DECLARING_MICROS;
  }

  /** What the next base is to remember; null while that cannot be said. */
  @Nullable Standing standing(Spare spare, boolean skipped, List<Gap> unseenDeaths) {
    if (strangers.isUndecided()) {
      return null;
    }
    return new Standing(
        arming.key(),
        standing.condition(),
        Stream.concat(strangers.missed().stream(), unseenDeaths.stream()).distinct().toList(),
        standing.blindMicros(),
        skipped,
        strangers.vouched(spare));
  }
}
