package io.cutwatch.properties;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.api.Prelude;
import io.cutwatch.checker.Checker;
import io.cutwatch.checker.Findings;
import io.cutwatch.checker.MemoryPageFile;
import io.cutwatch.checker.base.Base;
import io.cutwatch.checker.base.BaseMaker;
import io.cutwatch.checker.base.Cutoff;
import io.cutwatch.checker.base.KeptBases;
import io.cutwatch.checker.base.MemoryBase;
import io.cutwatch.checker.base.Needs;
import io.cutwatch.checker.base.TrimmedUnreadException;
import io.cutwatch.checker.index.Thresholds;
import io.cutwatch.checker.match.NeedsSurvey;
import io.cutwatch.checker.match.pattern.Assignment;
import io.cutwatch.model.Arming;
import io.cutwatch.model.Conclusion;
import io.cutwatch.model.Detection;
import io.cutwatch.model.Gap;
import io.cutwatch.model.HistoryIds;
import io.cutwatch.model.RollCall;
import io.cutwatch.model.RunFacts;
import io.cutwatch.model.Share;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.oracle.Scenario;
import io.cutwatch.properties.Recording.History;
import io.cutwatch.verify.StoredRun;
import io.cutwatch.verify.Verifier;
import io.cutwatch.watch.ConditionParser;
import io.cutwatch.watch.Term;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * A cluster that trims as early and as often as it may: at each base the bytes before it are gone,
 * unless it is told to keep a few bases. Each checker then runs through, goes back to a snapshot,
 * or starts afresh. Like the ledger, it keeps an instance's first detection.
 */
final class TrimmingHost implements Findings {
  /** When it trims to a base that it has made. */
  enum Trimming {
    AT_ONCE,
    SOME_BASES_LATER,
    NEVER
  }

  private static final long MEMORY_BYTES = 1 << 20;
  private static final int MAX_SHARES = 4;

  private final Random random;
  private final Scenario scenario;
  private final Recording recording;
  private final Thresholds thresholds;
  private final Consumer<Detection> detections;
  private final List<Share> shares = new ArrayList<>();
  private final Map<Long, Long> confirmed = new LinkedHashMap<>();
  private final Map<String, Arming> watches = new LinkedHashMap<>();
  private final Set<List<String>> committed = new HashSet<>();
  private final Map<String, Map<Integer, Conclusion>> conclusions = new HashMap<>();
  private final List<Checker> checkers = new ArrayList<>();
  private final List<MemoryPageFile> files = new ArrayList<>();
  private final Map<Integer, byte[]> snapshots = new HashMap<>();

  /** Oldest first. */
  private final List<MemoryBase> kept = new ArrayList<>(List.of(MemoryBase.START));

  private Trimming trimming = Trimming.AT_ONCE;
  private long coveredWatchId;
  private int cutsThatWentBack;
  private boolean hasManyNamesakes;
  private boolean hasUnseenDeaths;
  private boolean hasUnforeseenArcs;
  private RollCall roll = RollCall.NEEDLESS;
  private boolean splits;
  private boolean failsBetweenBases;
  private boolean makingABase;
  private boolean leavesOutLateWatches;

  /** The base in hand is made without later watches. */
  private long lastClaimant;

  private final List<RunFacts> factsTold = new ArrayList<>();
  private final Set<List<String>> committedAtBase = new HashSet<>();
  private final Map<List<String>, List<List<Long>>> cuts = new HashMap<>();
  private final Map<List<String>, Detection> reports = new HashMap<>();

  private Base base = Base.START;
  private List<Needs.Hold> holds = List.of();
  private RunFacts facts = RunFacts.NONE;
  private long goneAfterMicros = Long.MAX_VALUE;
  private long lastWatchId;
  private final ShiftingLead lead;
  private long nowNanos;
  private boolean room = true;

  TrimmingHost(
      Random random, Scenario scenario, Recording recording, Consumer<Detection> detections) {
    this(random, scenario, recording, detections, Limits.draw(random, recording));
  }

  TrimmingHost(
      Random random,
      Scenario scenario,
      Recording recording,
      Consumer<Detection> detections,
      Thresholds thresholds) {
    this.thresholds = thresholds.with(Staging.shortcuts(scenario.toString().hashCode()));
    lead = new ShiftingLead(scenario.toString().hashCode());
    this.random = random;
    this.scenario = scenario;
    this.recording = recording;
    this.detections = detections;
    shares.addAll(Share.WHOLE.split(random.nextInt(4) == 0 ? 2 : 1));
    for (int share = 0; share < shares.size(); share++) {
      files.add(new MemoryPageFile());
      checkers.add(Checker.at(base, resources(share), this));
    }
  }

  /** Between its rounds, it now and then splits a share. */
  void splitShares() {
    splits = true;
  }

  /** A checker then often loses what it has found out since the last base. */
  void failBetweenBases() {
    failsBetweenBases = true;
  }

  /** Half of its bases, and the trims to them, then do not allow for watches that are new. */
  void leaveOutLateWatches() {
    leavesOutLateWatches = true;
  }

  /** The heirs go on from the donor's snapshot, and the donor narrows as it runs. */
  private void split(int donor) {
    if (checkers.get(donor).isOutdated()) {
      return;
    }
    List<Share> parts = shares.get(donor).split(2 + random.nextInt(2));
    byte[] state = checkers.get(donor).snapshot().finishAndSync();
    snapshots.put(donor, state);
    shares.set(donor, parts.get(0));
    for (Share heir : parts.subList(1, parts.size())) {
      files.add(files.get(donor).copy());
      checkers.add(Checker.restore(state, bases(), resources(shares.size()), this));
      shares.add(heir);
    }
    tellAll();
  }

  /** By watch and instance. */
  Map<List<String>, List<List<Long>>> cuts() {
    return cuts;
  }

  /** Those of one arming, by instance. */
  Map<String, Detection> detections(String key) {
    return committed.stream()
        .filter(instance -> instance.get(0).equals(key))
        .collect(Collectors.toMap(instance -> instance.get(1), reports::get));
  }

  void trim(Trimming when) {
    trimming = when;
  }

  /** With many histories of one name, what counts as an instance depends on when they appear. */
  void expectManyNamesakes() {
    hasManyNamesakes = true;
  }

  /** Which checker has the gap for one depends on when a share was split, or a stranger came. */
  void expectUnseenDeaths() {
    hasUnseenDeaths = true;
  }

  /** Which ring stands for a component then depends on when a process appeared. */
  void expectUnforeseenArcs() {
    hasUnforeseenArcs = true;
  }

  /** No host then says that a process of the roster had yet to start. */
  void answerNoRollCall() {
    roll = RollCall.NOT_CALLED;
  }

  /** Has it keep nothing for a process that has ended. */
  void expectNobodyBack() {
    goneAfterMicros = 0;
  }

  void addWatch(WatchSpec spec) {
    committed.removeIf(instance -> instance.get(0).equals(spec.name()));
    committedAtBase.retainAll(committed);
    watches.put(spec.name(), new Arming(++lastWatchId, spec, null));
    tellAll();
  }

  /** Returns the key of the arming that this ends. */
  String rearm(String watch, long sinceMicros, long nowMicros) {
    Arming current = watches.get(watch);
    var ended = new Arming(current.id(), current.spec(), nowMicros);
    watches.put(ended.key(), ended);
    for (List<String> instance : List.copyOf(committed)) {
      if (instance.get(0).equals(watch)) {
        committed.add(List.of(ended.key(), instance.get(1)));
        committedAtBase.add(List.of(ended.key(), instance.get(1)));
        reports.put(List.of(ended.key(), instance.get(1)), reports.get(instance));
      }
    }
    addWatch(new WatchSpec(watch, current.spec().condition(), sinceMicros));
    return ended.key();
  }

  void tell(RunFacts changed) {
    facts = changed;
    factsTold.add(changed);
    tellAll();
  }

  /** Confirms these steps in some rounds, with a base after each. Some histories come late. */
  void play(int fromStep, int toStep, int rounds) {
    int lateOneIn = 2 + random.nextInt(20);
    for (int round = 1; round <= rounds; round++) {
      Map<String, Long> lengths = new HashMap<>();
      for (int step = 0; step < fromStep + (long) (toStep - fromStep) * round / rounds; step++) {
        String process = scenario.steps().get(step).process();
        lengths.put(process, recording.lengthAfter(step));
      }
      for (History history : recording.histories()) {
        long length = Math.min(history.bytes().length, lengths.getOrDefault(history.process(), 0L));
        boolean late = round < rounds && random.nextInt(lateOneIn) == 0;
        if (length > 0) {
          confirmed.merge(history.id(), late ? random.nextLong(length) : length, Math::max);
        }
      }
      endRound(round == rounds);
    }
  }

  /** Confirms these lengths of the histories, with a base after each round. */
  void playRounds(List<Map<Long, Long>> rounds) {
    for (Map<Long, Long> lengths : rounds) {
      confirmed.putAll(lengths);
      endRound(false);
    }
  }

  private void endRound(boolean last) {
    tellAll();
    room = last || random.nextInt(8) > 0;
    step(!last && random.nextInt(4) == 0 ? 1 : 30);
    if (failsBetweenBases && random.nextBoolean()) {
      startAfresh(random.nextInt(shares.size()));
      tellAll();
      step(30);
    }
    makingABase = true;
    makeBase();
    makingABase = false;
    if (splits && shares.size() < MAX_SHARES && random.nextInt(4) == 0) {
      split(random.nextInt(shares.size()));
    }
    room = true;
  }

  /** Confirms all that is left, and ends the run with these facts. */
  void finish(RunFacts last) {
    recording.histories().stream()
        .filter(history -> history.bytes().length > 0)
        .forEach(history -> confirmed.put(history.id(), (long) history.bytes().length));
    tell(last);
    step(30);
    for (int share = 0; share < shares.size(); share++) {
      assertThatOneFromTheBasesAgrees(share);
    }
  }

  /** Whatever way the share's checker came, one that starts at the bases has the same answers. */
  private void assertThatOneFromTheBasesAgrees(int share) {
    var fresh = new Rechecking(committedAtBase, this, new HashMap<>(), new HashMap<>());
    Checker checker =
        Checker.at(
            bases(), new Checker.Resources(this::read, new MemoryPageFile(), MEMORY_BYTES), fresh);
    factsTold.forEach(checker::factsChanged);
    tell(checker, share);
    for (int idle = 0; idle < 30; ) {
      nowNanos += 10_000_000;
      idle = checker.step(nowNanos) ? 0 : idle + 1;
    }
    if (hasUnforeseenArcs) {
      fresh.found().clear();
    } else if (hasManyNamesakes) {
      fresh.found().keySet().retainAll(cuts.keySet());
    }
    fresh
        .found()
        .forEach(
            (instance, theirs) -> {
              assertThat(reports).containsKey(instance);
              assertThat(uniquePartOf(instance.get(0), reports.get(instance)))
                  .as("the cut of %s", instance)
                  .isEqualTo(uniquePartOf(instance.get(0), theirs));
            });
    fresh
        .conclusions()
        .forEach(
            (watch, theirs) -> {
              Conclusion ours = conclusions.get(watch).get(shares.get(share).index());
              assertThat(gaps(ours)).as("the gaps of %s", watch).isEqualTo(gaps(theirs));
              assertThatCountsAgree(ours, theirs, checkers.get(share).isOutdated());
            });
  }

  /** A term with ONCE shows the namesakes and the members of its count that had come by then. */
  private List<List<Long>> uniquePartOf(String watch, Detection found) {
    List<Term> terms = ConditionParser.parse(watches.get(watch).spec().condition()).terms();
    boolean counts = terms.stream().anyMatch(term -> term.once() && term.counts());
    List<String> names = recording.histories().stream().map(Recording.History::name).toList();
    return found.cut().stream()
        .filter(
            entry ->
                entry.once() == null
                    || !(counts || Collections.frequency(names, entry.processName()) > 1))
        .map(entry -> List.of(entry.interval(), entry.from()))
        .toList();
  }

  /**
   * Which of the matches that depend on doubts or clocks are named depends on where a checker
   * started.
   */
  private Set<Gap> gaps(Conclusion conclusion) {
    return conclusion.gaps().stream()
        .filter(gap -> !hasUnseenDeaths || !gap.reason().startsWith("it died unseen"))
        .map(gap -> gap.hasADoubt() ? Gap.FURTHER_DOUBTS : gap)
        .map(gap -> gap.blamesClocks() ? Gap.late(Gap.WHOLE_RUN, "clocks") : gap)
        .collect(Collectors.toSet());
  }

  /** A late watch counts a forgotten process only on a checker that still has it. */
  private static void assertThatCountsAgree(Conclusion ours, Conclusion fresh, boolean hasMore) {
    assertThat(ours.terms())
        .as("the terms of %s", ours.watch())
        .zipSatisfy(
            fresh.terms(),
            (own, theirs) -> {
              if (hasMore && theirs.heldIsBound()) {
                assertThat(own.held()).isGreaterThanOrEqualTo(theirs.held());
              } else {
                assertThat(own.held()).isEqualTo(theirs.held());
              }
            });
  }

  /** One for each share. */
  List<Conclusion> conclusions(String watch) {
    assertThat(conclusions.get(watch)).as("conclusions of %s", watch).hasSameSizeAs(shares);
    return conclusions.get(watch).values().stream().map(recording::withoutGapsOfParts).toList();
  }

  /** Over what is left of the histories. */
  Verifier verifier() {
    Map<Long, Prelude> preludes = new HashMap<>();
    for (Cutoff at : base.cutoffs()) {
      String id = HistoryIds.format(at.history());
      preludes.put(
          at.history(), new Prelude(id, at.offset(), at.position(), base.prelude(at.history())));
    }
    StoredRun.Reader reader =
        (history, offset, length) -> {
          byte[] bytes = new byte[length];
          read(history, offset, bytes, length);
          return bytes;
        };
    Map<Long, Long> lengths = new HashMap<>(confirmed);
    lengths.keySet().removeIf(base.forgotten()::has);
    return new Verifier(
        new StoredRun(facts.roster(), facts.finished(), lengths, reader, preludes, facts.clocks()));
  }

  Base base() {
    return base;
  }

  /** What a checker finds meanwhile may be in no base when the next one takes over. */
  boolean isMakingABase() {
    return makingABase;
  }

  int cutsThatWentBack() {
    return cutsThatWentBack;
  }

  /** What held the last base back. */
  List<Needs.Hold> holds() {
    return holds;
  }

  /** Steps until every checker has been idle so many times; just once, if that is 1. */
  private void step(int idleSteps) {
    for (int idle = 0, steps = 0; idle < idleSteps; steps++) {
      assertThat(steps).as("steps without going idle").isLessThan(300_000);
      nowNanos += 10_000_000;
      boolean more = false;
      for (Checker checker : checkers) {
        more |= lead.step(checker, nowNanos);
      }
      idle = more && idleSteps > 1 ? 0 : idle + 1;
    }
  }

  private void makeBase() {
    lastClaimant = leavesOutLateWatches && random.nextBoolean() ? coveredWatchId : lastWatchId;
    Map<String, Long> ids = new HashMap<>();
    watches.forEach((key, arming) -> ids.put(key, arming.id()));
    ids.values().removeIf(id -> id > lastClaimant);
    List<Needs> needs = checkers.stream().map(this::survey).toList();
    boolean late = lastClaimant > coveredWatchId;
    Base newest = bases().newest();
    MemoryBase parent = kept.get(late ? 0 : kept.size() - 1);
    boolean again = parent.base().number() != newest.number();
    var maker =
        new BaseMaker(
            parent.base(), this::read, again ? newest.offsets() : confirmed, facts, needs);
    if (again && needs.stream().allMatch(own -> own.spares(newest))) {
      assertThat(maker.reaches(newest)).as("the newest cut is made again").isTrue();
    }
    holds = new ArrayList<>(maker.holds());
    needs.forEach(own -> holds.addAll(own.holds()));
    assertThat(maker.reaches(parent.base())).as("the cut has its parent's").isTrue();
    boolean goesBack =
        !needs.stream().allMatch(own -> own.spares(newest))
            && needs.stream().allMatch(own -> own.sparesAllButEnded(newest));
    if (needs.stream().allMatch(own -> own.coverages().size() == ids.size())
        && (goesBack || maker.reaches(newest))) {
      cutsThatWentBack += goesBack ? 1 : 0;
      if (!again && !late && newest.generation() == bases().oldest().generation()) {
        forget(maker, needs);
      }
      MemoryBase made = parent.next(newest.number() + 1, maker, ids);
      kept.subList(kept.indexOf(parent) + 1, kept.size()).clear();
      kept.add(made);
      coveredWatchId = lastClaimant;
      committedAtBase.addAll(committed);
      if (random.nextBoolean()) {
        followBases();
        step(random.nextBoolean() ? 1 : 30);
      }
      int dropped = trimming == Trimming.AT_ONCE ? kept.size() - 1 : random.nextInt(kept.size());
      kept.subList(0, trimming == Trimming.NEVER ? 0 : dropped).clear();
      followBases();
    }
    if (random.nextInt(4) == 0) {
      step(1);
      snapshots.put(0, checkers.get(0).snapshot().finishAndSync());
      checkers.get(0).releaseOlderSnapshots();
    }
  }

  /** A host lets a history go only if its process never comes back. */
  private void forget(BaseMaker maker, List<Needs> needs) {
    Set<Long> leaving = Needs.forgettableByAll(needs);
    leaving.removeIf(id -> base.cutoff(id).offset() < recording.history(id).bytes().length);
    maker.forget(leaving);
  }

  /** How many histories it has forgotten. */
  long forgotten() {
    return confirmed.keySet().stream().filter(base.forgotten()::has).count();
  }

  private KeptBases bases() {
    return new KeptBases(kept.get(0).base(), kept.get(kept.size() - 1).base());
  }

  private void followBases() {
    base = bases().oldest();
    for (int share = 0; share < shares.size(); share++) {
      try {
        int way = random.nextInt(5);
        if (way == 0) {
          startAfresh(share);
        } else if (way == 1 && snapshots.containsKey(share)) {
          checkers.set(
              share, Checker.restore(snapshots.get(share), bases(), resources(share), this));
        } else {
          checkers.get(share).rebase(bases());
        }
      } catch (TrimmedUnreadException behind) {
        startAfresh(share);
      }
    }
    tellAll();
  }

  private Needs survey(Checker checker) {
    NeedsSurvey survey = checker.survey(lastClaimant, goneAfterMicros, 1);
    Needs needs = survey.step();
    for (; needs == null; needs = survey.step()) {
      step(1);
    }
    return needs;
  }

  private void startAfresh(int share) {
    snapshots.remove(share);
    files.set(share, new MemoryPageFile());
    checkers.set(share, Checker.at(bases(), resources(share), this));
    factsTold.forEach(checkers.get(share)::factsChanged);
  }

  private Checker.Resources resources(int share) {
    return new Checker.Resources(
        this::read,
        files.get(share),
        MEMORY_BYTES,
        new ShuffledRunner(random.nextLong()),
        thresholds);
  }

  private void tellAll() {
    checkers.forEach(checker -> tell(checker, checkers.indexOf(checker)));
  }

  private void tell(Checker checker, int share) {
    confirmed.forEach(
        (id, length) -> checker.historyGrew(id, length, recording.history(id).aliveMicros(length)));
    checker.factsChanged(facts);
    checker.rollIsNow(roll);
    Share own = shares.get(share);
    watches
        .values()
        .forEach(arming -> checker.addWatch(new Assignment(arming, own.index(), own.of())));
  }

  private void read(long history, long offset, byte[] into, int length) {
    assertThat(base.forgotten().has(history)).as("a read of a forgotten history").isFalse();
    assertThat(offset).as("a read's offset").isGreaterThanOrEqualTo(base.cutoff(history).offset());
    assertThat(offset + length).as("a read's end").isLessThanOrEqualTo(confirmed.get(history));
    System.arraycopy(recording.history(history).bytes(), (int) offset, into, 0, length);
  }

  @Override
  public boolean hasRoom() {
    return room;
  }

  @Override
  public boolean isCommitted(String watch, String instance) {
    return committed.contains(List.of(watch, instance));
  }

  @Override
  public List<Gap> gapsOfCommitted(String watch, String instance) {
    return reports.get(List.of(watch, instance)).afterGaps();
  }

  @Override
  public void detected(Detection detection) {
    detected(detection.watch(), detection);
  }

  @Override
  public void detected(String watch, Detection detection) {
    if (committed.add(List.of(watch, detection.instance()))) {
      cuts.put(List.of(watch, detection.instance()), Rechecking.intervalsOf(detection));
      reports.put(List.of(watch, detection.instance()), detection);
      detections.accept(detection);
    }
  }

  @Override
  public void concluded(Conclusion conclusion) {
    conclusions
        .computeIfAbsent(conclusion.watch(), watch -> new HashMap<>())
        .put(conclusion.share(), conclusion);
  }
}
