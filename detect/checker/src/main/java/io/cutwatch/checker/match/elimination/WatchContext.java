package io.cutwatch.checker.match.elimination;

import io.cutwatch.checker.Findings;
import io.cutwatch.checker.causality.Handoffs;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.pattern.Assignment;
import io.cutwatch.checker.match.pattern.Instance;
import io.cutwatch.checker.match.results.CaveatCheck;
import io.cutwatch.checker.match.results.Flaw;
import io.cutwatch.checker.match.results.Gaps;
import io.cutwatch.checker.match.results.Notes;
import io.cutwatch.checker.match.results.Proof;
import io.cutwatch.checker.match.results.ProofCheck;
import io.cutwatch.checker.match.retention.Origin;
import io.cutwatch.checker.scratch.HashIndex;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.checker.scratch.Scratch;
import io.cutwatch.history.HistoryFormat;
import io.cutwatch.model.Clocks;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import io.cutwatch.model.Gap;
import io.cutwatch.watch.Condition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What the matchers of one watch share: its limits, and the instances that it has reported. */
public final class WatchContext {
  public static final int MAX_GAPS_NAMED = 16;

  /** Proving and handing over one takes about 20 us, and a turn must stay short in a flood. */
  private static final int DETECTION_EFFORT = 4_000;

  public static final Gap UNREPORTED_NAMESAKES = Flaw.MERGED_NAMESAKES.gap();

  private final Shard shard;
  private final RunIndex run;
  private Assignment assignment;
  private final WallLimits limits;
  private final Findings findings;
  private final Handoffs handoffs;
  private final WallGaps wallGaps;
  private final Outages outages;
  private final NearMisses nearMisses;
  private final DoubtGaps doubtGaps;
  private final CaveatCheck caveats;
  private final KeyGaps keyGaps = new KeyGaps(this);
  private final RivalGaps rivalGaps = new RivalGaps();
  private HashIndex detected;

  /** The instances that its scouts have reported. */
  private HashIndex scouted;

  /** For a scout, its watch. */
  private @Nullable WatchContext original;

  /** For a group, its watch. */
  private @Nullable WatchContext outer;

  private boolean room;
  private boolean skipped;
  private boolean holdsMatchesBack;
  private boolean hasHeldOneBack;
  private final Set<Flaw> flaws = EnumSet.noneOf(Flaw.class);
  private List<Gap> lost = List.of();
  private long lostVersion = -1;

  public WatchContext(Shard shard, Assignment assignment, WallLimits limits, Findings findings) {
    this.shard = shard;
    run = shard.run();
    this.assignment = assignment;
    this.limits = limits;
    this.findings = findings;
    handoffs = shard.handoffs();
    detected = new HashIndex(shard.scratch());
    scouted = new HashIndex(shard.scratch());
    wallGaps = new WallGaps(run);
    outages = new Outages(shard, limits);
    nearMisses = new NearMisses(limits, outages);
    doubtGaps = new DoubtGaps(this);
    caveats = new CaveatCheck(run, origin().condition(), limits.any());
    skipped = origin().hadSkipped();
  }

  /**
   * For the elimination within a group, which has limits of its own, and to which nothing is too
   * old. Its gaps are the watch's.
   */
  public WatchContext(WatchContext watch, Condition group) {
    shard = watch.shard;
    run = watch.run;
    assignment = watch.assignment;
    limits = new WallLimits(run, group, null, watch.origin());
    findings = watch.findings;
    handoffs = watch.handoffs;
    detected = watch.detected;
    scouted = watch.scouted;
    wallGaps = watch.wallGaps;
    outages = new Outages(shard, limits);
    nearMisses = watch.nearMisses;
    doubtGaps = watch.doubtGaps;
    caveats = watch.caveats;
    outer = watch;
  }

  /** Between them, the two report each instance once. */
  public void scoutFor(WatchContext watch) {
    original = watch;
  }

  /** For a member of a pool: its stand-in with the pool's scout. */
  public WatchContext copyFor(Shard scout) {
    var copy = new WatchContext(scout, assignment, limits, findings);
    var state = new Saver();
    saveGaps(state);
    copy.loadGaps(new Loader(state.finish()));
    copy.scoutFor(this);
    return copy;
  }

  public Shard shard() {
    return shard;
  }

  public RunIndex run() {
    return run;
  }

  public Handoffs handoffs() {
    return handoffs;
  }

  public WallLimits limits() {
    return limits;
  }

  public WallGaps wallGaps() {
    return wallGaps;
  }

  public KeyGaps keyGaps() {
    return keyGaps;
  }

  public NearMisses nearMisses() {
    return nearMisses;
  }

  public Outages outages() {
    return outages;
  }

  /** Whether any answer can depend on a wall clock. */
  public boolean usesWallClock() {
    return limits.any() || limits.whileAlive() || hasEnded();
  }

  public DoubtGaps doubtGaps() {
    return doubtGaps;
  }

  /** The gaps that only this watch has, and that no later check of the kept history would find. */
  public List<Gap> gaps() {
    List<Gap> gaps = new ArrayList<>(wallGaps.gaps());
    doubtGaps.all().forEach(gaps::add);
    rivalGaps.all().stream().filter(gap -> !gaps.contains(gap)).forEachOrdered(gaps::add);
    gaps.addAll(outages.trimmedBlackouts());
    gaps.addAll(keyGaps.gaps());
    flaws.forEach(flaw -> gaps.add(flaw.gap()));
    caveats.gaps().stream().filter(gap -> !gaps.contains(gap)).forEachOrdered(gaps::add);
    return gaps;
  }

  public void note(Flaw flaw) {
    flaws.add(flaw);
  }

  public Origin origin() {
    return limits.origin();
  }

  /** Yields if some checker has reported the instance, perhaps in the cut of the watch's base. */
  public boolean wasDetected(Instance instance) {
    return !origin().base().isEmpty() && yieldsToCommitted(instance, true);
  }

  /** Whether the watch has been re-armed, so that this arming has ended. */
  public boolean hasEnded() {
    return assignment.arming().untilMicros() != null;
  }

  /** Whether whatever starts on the process at this time, or later, is too late for the arming. */
  public boolean endedBefore(Timeline process, long time) {
    return hasEnded() && origin().endedBefore(outages.leastArmedWall(process, time));
  }

  /** Whether any match that these parts have left is too late for the arming. */
  public boolean endedBefore(List<? extends Intervals> parts) {
    return firstTooLate(parts) != null;
  }

  /** A part whose head, and any later one, surely starts after the arming has ended. */
  @Nullable Intervals firstTooLate(List<? extends Intervals> parts) {
    Long until = assignment.arming().untilMicros();
    if (until == null) {
      return null;
    }
    long latest = run.clocks().latest(until, 0, WallLimits.distanceToNode(parts));
    return parts.stream().filter(part -> armedWallOf(part) > latest).findFirst().orElse(null);
  }

  /**
   * When the part's head, or any that comes, starts for the purposes of an arming. The outage that
   * a restart carries on began with the death before it.
   */
  long armedWallOf(Intervals part) {
    if (part.isNotOnce()) {
      return HistoryFormat.NO_WALL; // It held before its process opened.
    }
    if (!part.findHead()) {
      return outages.leastArmedWall(part.timeline(), part.through());
    }
    return outages.holdsWhileDown(part) && !part.startsAtDeath()
        ? outages.armedWallOf(part)
        : part.startWall();
  }

  /** A scout's narrows with its watch's. */
  public Assignment assignment() {
    return original == null ? assignment : original.assignment;
  }

  public void narrow(Assignment narrower) {
    assignment = narrower;
  }

  /** Whether this shard has the instances with this hash. It may give them up between steps. */
  public boolean owns(long hash) {
    return assignment().owns(hash);
  }

  /** Frees the watch's scratch, if it can. An instance may then be reported a second time. */
  public boolean clearScratch() {
    boolean cleared = shard.scratch().clear();
    detected = cleared ? new HashIndex(shard.scratch()) : detected;
    scouted = cleared ? new HashIndex(shard.scratch()) : scouted;
    return cleared;
  }

  public boolean isDetected(Instance instance) {
    return has(detected, instance)
        || (original != null && (original.isDetected(instance) || has(original.scouted, instance)));
  }

  private static boolean has(HashIndex instances, Instance instance) {
    return instances.find(instance.idHigh(), low -> low == instance.idLow()) != Scratch.NULL;
  }

  public void markDetected(Instance instance) {
    shard.effort().countMatch();
    if (instance.mergesNamesakes()) {
      note(Flaw.MERGED_NAMESAKES);
    }
    detected.add(instance.idHigh(), instance.idLow());
  }

  /** Asks the receiver of findings again. That takes a lock, so a turn does it once. */
  public void beginTurn() {
    room = findings.hasRoom(assignment.key());
  }

  /** Until its next turn, it has no room. */
  public void putFindingsOff() {
    room = false;
  }

  public boolean hasRoom() {
    return room;
  }

  /** While so, each match is left to be worked out again, as by its scout. */
  public void holdMatchesBack(boolean holds) {
    holdsMatchesBack = holds;
    hasHeldOneBack &= holds;
  }

  public boolean hasHeldAMatchBack() {
    return hasHeldOneBack;
  }

  /** An interval was passed over because lost history hides whether it matches. */
  public void skippedCandidate() {
    Objects.requireNonNullElse(outer, this).skipped = true;
  }

  public boolean hasSkipped() {
    return skipped;
  }

  /** Whether it has ever passed over what might have been a match. */
  public boolean hasLeftAnyUndecided() {
    return skipped || !doubtGaps.isEmpty() || !gaps().isEmpty() || !origin().gaps().isEmpty();
  }

  /** In a finished run nobody is in a hurry, and a head should be shown with its real end. */
  public boolean shouldAwaitEnds(List<? extends Intervals> heads) {
    return run.facts().finished() && heads.stream().anyMatch(WatchContext::mayHaveUnseenEnd);
  }

  private static boolean mayHaveUnseenEnd(Intervals head) {
    Timeline process = head.timeline();
    return head.isOpen()
        && (!head.isSearchedWhole()
            || process.readProgress().unreadBytes() > 0
            || process.isAwaited());
  }

  /** If another checker has committed the instance's match, notes it as detected. */
  public boolean yieldsToRival(Instance instance) {
    return yieldsToScout(instance) || yieldsToCommitted(instance, true);
  }

  /** As {@link #yieldsToRival}, but cheaper in a flood, for a match that this one has found too. */
  public boolean needsNoProof(Instance instance) {
    return yieldsToScout(instance)
        || yieldsToCommitted(instance, !doubtGaps.isEmpty() || !wallGaps.isEmpty());
  }

  private boolean yieldsToScout(Instance instance) {
    boolean reported = has(scouted, instance);
    if (reported) {
      markDetected(instance);
    }
    return reported;
  }

  /** The committed detection has the last word on the gaps before it. */
  private boolean yieldsToCommitted(Instance instance, boolean mayNameGaps) {
    if (!findings.isCommitted(assignment.key(), instance.id())) {
      return false;
    }
    if (!has(detected, instance)) {
      markDetected(instance);
    }
    List<Gap> named =
        mayNameGaps ? findings.gapsOfCommitted(assignment.key(), instance.id()) : List.of();
    if (!named.isEmpty()) {
      doubtGaps.giveWay(instance, named);
      Objects.requireNonNullElse(original, this).rivalGaps.adopt(named, origin().gaps());
    }
    return true;
  }

  /** For heads that have matched in this very turn. Null as for {@link Proof#begin}. */
  public @Nullable Finding find(Instance instance, List<? extends Intervals> heads) {
    return find(instance, heads, List.of());
  }

  /** {@code elsewhere}: gaps of processes outside the cut, in which an earlier match may hide. */
  public @Nullable Finding find(
      Instance instance, List<? extends Intervals> heads, List<Gap> elsewhere) {
    Proof proof = Proof.begin(shard, heads, outages);
    return proof == null
        ? null
        : new Finding(
            instance,
            proof,
            gapsBefore(instance, heads, elsewhere),
            heads.get(0).isNumberedFromFloor(),
            belongsToALaterArming(heads));
  }

  /** As {@link #report(Instance, Detection)}. */
  public boolean report(Finding finding, Map<String, String> bindings) {
    Instance instance = finding.instance();
    if (finding.isOfALaterArming()) {
      markDetected(instance);
      return true;
    }
    Map<String, Long> join = finding.proof().join();
    List<CutEntry> cut = finding.proof().cut();
    var found =
        new Detection(
            assignment.spec().name(),
            instance.id(),
            bindings,
            cut,
            join,
            Proof.overlapOnWallClock(run, cut),
            limits.whileAlive() ? true : null,
            limits.whileAlive() ? true : null,
            finding.afterGaps());
    Detection amended =
        origin().amend(found, instance, finding.isNumberedFromFloor(), doubtGaps.all().toList());
    return report(instance, amended.withOverlap(overlapOf(amended, finding.proof())));
  }

  /** By what the cut's own times do not show. */
  private @Nullable Boolean overlapOf(Detection found, Proof proof) {
    Boolean shown = found.overlappedOnWallClock();
    // FOR asks for an overlap, though an outage may have no start, despite a restart.
    return limits.findsOutages()
        ? Boolean.valueOf(shown == null || shown)
        : proof.overlapDespiteDeaths(found.cut(), shown);
  }

  /**
   * An outage counts from when its process was found dead. If that was after the arming's end, FOR
   * has shown that all heads lasted beyond it. A match that is only possible stays a gap here.
   */
  private boolean belongsToALaterArming(List<? extends Intervals> heads) {
    return heads.stream()
        .filter(
            head -> hasEnded() && (head.startsAtDeath() || armedWallOf(head) < head.startWall()))
        .anyMatch(head -> assignment.arming().endedBefore(outages.startMicros(head), Clocks.EXACT));
  }

  /**
   * Returns false if the detection is held back, or fails its {@link ProofCheck}, which is a gap.
   * The caller must then keep the instance, to work it out again when there is more history.
   */
  public boolean report(Instance instance, Detection found) {
    shard.effort().spend(DETECTION_EFFORT);
    WatchContext watch = Objects.requireNonNullElse(original, this);
    if (watch.holdsMatchesBack) {
      watch.hasHeldOneBack = true;
      putFindingsOff();
      return false;
    }
    Detection stored = Notes.cutUntil(findings::fits, found);
    Flaw flaw = ProofCheck.flawOf(found, assignment.arming(), origin().condition(), run.clocks());
    if (flaw != null) {
      note(flaw);
      return false;
    }
    boolean isNews = original == null ? !has(scouted, instance) : !isDetected(instance);
    markDetected(instance);
    Flaw caveat = caveats.flawOf(found);
    if (caveat != null) {
      note(caveat);
    } else if (stored == null) {
      note(Flaw.OVERSIZED);
    } else if (isNews) {
      findings.detected(assignment.key(), stored);
      if (original != null) {
        original.scouted.add(instance.idHigh(), instance.idLow());
        // The watch may never decide it now, and so not meet the gaps before its match.
        original.doubtGaps.adopt(doubtGaps, found.afterGaps());
        original.wallGaps.adopt(wallGaps, found.afterGaps());
      }
    }
    beginTurn();
    return true;
  }

  private List<Gap> gapsBefore(
      Instance instance, List<? extends Intervals> heads, List<Gap> elsewhere) {
    Set<Gap> gaps = new LinkedHashSet<>(doubtGaps.before(instance, heads).toList());
    for (Intervals head : heads) {
      gaps.addAll(Gaps.before(head.timeline(), head.start()));
    }
    for (Intervals head : heads) {
      wallGaps.addGapsBefore(head, gaps);
    }
    gaps.addAll(elsewhere);
    if (skipped) {
      if (lostVersion != run.version()) {
        lostVersion = run.version();
        List<Gap> all = Gaps.of(run);
        lost = all.stream().anyMatch(Gap::lost) ? all.stream().filter(Gap::lost).toList() : all;
      }
      gaps.addAll(lost);
    }
    return gaps.isEmpty() ? List.of() : gaps.stream().limit(MAX_GAPS_NAMED).toList();
  }

  public void save(Saver out) {
    detected.save(out);
    scouted.save(out);
    saveGaps(out);
  }

  private void saveGaps(Saver out) {
    out.put(skipped);
    Arrays.stream(Flaw.values()).forEachOrdered(flaw -> out.put(flaws.contains(flaw)));
    keyGaps.save(out);
    wallGaps.save(out);
    doubtGaps.save(out);
    rivalGaps.save(out);
  }

  public void load(Loader in) {
    detected.load(in);
    scouted.load(in);
    loadGaps(in);
  }

  private void loadGaps(Loader in) {
    skipped = in.nextBoolean();
    for (Flaw flaw : Flaw.values()) {
      if (in.nextBoolean()) {
        note(flaw);
      }
    }

    keyGaps.load(in);
    wallGaps.load(in);
    doubtGaps.load(in);
    rivalGaps.load(in);
  }
}
