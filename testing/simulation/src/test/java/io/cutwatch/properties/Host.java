package io.cutwatch.properties;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.checker.Checker;
import io.cutwatch.checker.Findings;
import io.cutwatch.checker.base.Base;
import io.cutwatch.checker.explain.Inquiry;
import io.cutwatch.checker.index.Thresholds;
import io.cutwatch.checker.scratch.Snapshot;
import io.cutwatch.model.Conclusion;
import io.cutwatch.model.Detection;
import io.cutwatch.model.Gap;
import io.cutwatch.model.Insight;
import io.cutwatch.model.Pieces;
import io.cutwatch.model.RollCall;
import io.cutwatch.model.RunFacts;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.oracle.Scenario;
import io.cutwatch.properties.Recording.History;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;

/**
 * An awkward but lawful host for one checker. Bytes, facts and watches come in any order and at any
 * boundary, memory is small, room for findings comes and goes, and the checker crashes.
 */
final class Host implements Findings {
  /** Turns a checker that never goes idle into a failure. */
  private static final int MAX_STEPS = 300_000;

  private static final long[] MEMORY_BYTES = {1 << 16, 1 << 20, 64 << 20};

  /** Which slice of every watch's instances this checker takes. */
  record Share(int index, int of) {}

  private final Random random;
  private final Recording recording;
  private final Share share;
  private final Thresholds thresholds;
  private final LongFunction<ShuffledRunner> runners;

  private final Consumer<Detection> detections;
  private final Map<Long, Integer> confirmed = new LinkedHashMap<>();
  private final List<WatchSpec> watches = new ArrayList<>();
  private final Map<String, Conclusion> conclusions = new HashMap<>();
  private final Set<List<String>> reportedSinceStart = new HashSet<>();
  private Consumer<Conclusion> onConclusion = conclusion -> {};
  private CrashingPageFile scratch = new CrashingPageFile();
  private Checker checker;
  private ShiftingLead lead;
  private RunFacts facts = RunFacts.NONE;
  private Map<Long, Long> stored = Map.of();
  private RollCall roll = RollCall.NEEDLESS;
  private byte[] storedCheckpoint;
  private Snapshot snapshot;
  private byte[] pendingCheckpoint;
  private boolean room = true;
  private boolean backlog;
  private long nowNanos;

  Host(Random random, Recording recording, Share share, Consumer<Detection> detections) {
    this(random, recording, share, detections, ShuffledRunner::new, Limits.draw(random, recording));
  }

  Host(
      Random random,
      Recording recording,
      Share share,
      Consumer<Detection> detections,
      LongFunction<ShuffledRunner> runners,
      Thresholds thresholds) {
    this.thresholds = thresholds;
    this.runners = runners;
    this.random = random;
    this.recording = recording;
    this.share = share;
    this.detections = detections;
    checker = start(null);
  }

  private Checker start(byte[] checkpoint) {
    long memoryBytes = memoryBytes();
    long seed = random.nextLong();
    lead = new ShiftingLead(seed);
    Thresholds varied = thresholds.with(Staging.shortcuts(seed));
    var resources =
        new Checker.Resources(this::read, scratch, memoryBytes, runners.apply(seed), varied);
    return checkpoint == null
        ? Checker.at(Base.START, resources, this)
        : Checker.restore(checkpoint, Base.START, resources, this);
  }

  void onConclusion(Consumer<Conclusion> listener) {
    onConclusion = listener;
  }

  /** Has {@link #play} take no step until all has been handed over. */
  void buildUpBacklog() {
    backlog = true;
  }

  /** Hands over everything, shuffled, except that the facts keep their order. */
  void play(List<WatchSpec> specs, List<RunFacts> factsInOrder) {
    List<Runnable> inputs = growths();
    Iterator<RunFacts> nextFacts = factsInOrder.iterator();
    factsInOrder.forEach(each -> insert(inputs, () -> tell(nextFacts.next())));
    specs.forEach(spec -> insert(inputs, () -> addWatch(spec)));
    int stepsBetween = backlog ? 0 : List.of(0, 1, 3, 50).get(random.nextInt(4));
    double upsetRate = random.nextInt(3) * 6.0 / inputs.size();
    double restoreRate = random.nextInt(6) == 0 ? Math.min(0.5, 40.0 / inputs.size()) : 0;
    boolean pressure = random.nextInt(3) == 0;
    for (Runnable input : inputs) {
      input.run();
      room = !pressure || random.nextBoolean();
      for (int left = random.nextInt(stepsBetween + 1); left > 0; left--) {
        left = step() ? left : Math.min(left, 2);
      }
      if (random.nextDouble() < restoreRate) {
        storedCheckpoint = checker.snapshot().finishAndSync();
        pendingCheckpoint = null;
        crash();
      } else if (random.nextDouble() < upsetRate) {
        upset();
      }
    }
    room = true;

    settle();
  }

  /** Confirms these lengths of the histories, round by round, and mostly waits after each. */
  void playRounds(List<WatchSpec> specs, List<Map<Long, Long>> rounds) {
    specs.forEach(this::addWatch);
    for (Map<Long, Long> lengths : rounds) {
      lengths.forEach((history, length) -> confirmed.put(history, length.intValue()));
      confirmed.forEach(this::announce);
      room = random.nextInt(8) > 0;
      for (int left = random.nextInt(40); left > 0; left--) {
        step();
      }
      while (random.nextInt(3) == 0) {
        upset();
      }
    }
    room = true;
  }

  /**
   * Confirms each step of the scenario by itself, with about one turn of the checker after it, and
   * never crashes. Now and then the checker may finish all that it has begun.
   *
   * @param onRest is then told of each history when it was last seen
   */
  void playStepByStep(Scenario scenario, Consumer<Map<Long, Long>> onRest) {
    Judge.watches(scenario).forEach(this::addWatch);
    Map<String, History> histories = new HashMap<>();
    recording.histories().forEach(history -> histories.put(history.process(), history));
    boolean pressure = random.nextInt(3) == 0;
    for (int i = 0; i < scenario.steps().size(); i++) {
      confirm(histories.get(scenario.steps().get(i).process()).id(), recording.lengthAfter(i));
      room = !pressure || random.nextBoolean();
      step();
      if (random.nextInt(16) == 0) {
        rest();
        Map<Long, Long> seen = new HashMap<>();
        confirmed.forEach((id, length) -> seen.put(id, recording.history(id).aliveMicros(length)));
        onRest.accept(seen);
      }
    }
    recording.histories().forEach(history -> confirm(history.id(), history.bytes().length));
  }

  private void confirm(long history, long length) {
    announce(history, confirmed.merge(history, (int) length, Math::max));
  }

  /** As {@link #settle}, with no crash. */
  void rest() {
    room = true;
    settle(0);
  }

  /** Steps until the checker has stayed idle for a while. */
  void settle() {
    settle(10);
  }

  private void settle(int unsafeSteps) {
    int idle = 0;
    for (int steps = 0; idle < 30; steps++) {
      assertThat(steps).as("steps without going idle").isLessThan(MAX_STEPS);
      idle = step() || !checker.isLevel() ? 0 : idle + 1;
      if (steps < unsafeSteps && random.nextInt(40) == 0) {
        upset();
      }
    }
  }

  /** Works an inquiry out between steps, as a node does. */
  Insight inquire(Function<Checker, Inquiry> begin) {
    Inquiry inquiry = begin.apply(checker);
    for (int waits = 0; inquiry.step() || (inquiry.answer() == null && waits++ < MAX_STEPS); ) {
      step();
    }
    assertThat(inquiry.answer()).as("the inquiry's answer").isNotNull();
    return inquiry.answer();
  }

  void tell(RunFacts changed) {
    facts = changed;
    checker.factsChanged(changed);
  }

  /** No host then says that a process of the roster had yet to start. */
  void answerNoRollCall() {
    roll = RollCall.NOT_CALLED;
    checker.rollIsNow(roll);
  }

  /** Says that the cluster has the whole recording, whatever the checker has been handed. */
  void tellStoredLengths() {
    Map<Long, Long> lengths = new HashMap<>();
    recording.histories().stream()
        .filter(history -> history.bytes().length > 0)
        .forEach(history -> lengths.put(history.id(), (long) history.bytes().length));
    stored = lengths;
    checker.storesHold(stored);
  }

  /** Whether the checker has been told of every byte. */
  boolean hasEverything() {
    return recording.histories().stream()
        .allMatch(history -> confirmed.getOrDefault(history.id(), 0) == history.bytes().length);
  }

  /** The conclusion for the latest facts, or null. */
  Conclusion conclusion(String watch) {
    Conclusion latest = conclusions.get(watch);
    return latest != null && latest.factsVersion() == facts.version() ? latest : null;
  }

  /** Histories grow in step with each other, or some race far ahead. */
  private List<Runnable> growths() {
    record Growth(double at, long history, int length) {}
    List<Growth> growths = new ArrayList<>();
    int pieces = List.of(1, 4, 30, 100).get(random.nextInt(4));
    int spread = random.nextInt(3);
    int pagedQuarters = random.nextInt(5);
    for (History history : recording.histories()) {
      int total = history.bytes().length;
      double lag = spread * random.nextDouble();
      for (int length = 0; length < total; ) {
        length = Math.min(total, length + 1 + random.nextInt(2 * total / pieces + 1));
        growths.add(new Growth(lag + (double) length / total, history.id(), length));
      }
    }
    growths.sort(Comparator.comparingDouble(Growth::at));
    List<Runnable> inputs = new ArrayList<>();
    for (Growth growth : growths) {
      inputs.add(
          () -> {
            int before = confirmed.getOrDefault(growth.history(), 0);
            confirmed.put(growth.history(), growth.length());
            if (random.nextInt(4) < pagedQuarters) {
              offer(growth.history(), before, growth.length());
            } else {
              announce(growth.history(), growth.length());
            }
          });
    }
    return inputs;
  }

  private void insert(List<Runnable> inputs, Runnable input) {
    int[] places = {0, random.nextInt(inputs.size() + 1), inputs.size()};
    inputs.add(places[random.nextInt(places.length)], input);
  }

  private void announce(long history, int length) {
    checker.historyGrew(history, length, recording.history(history).aliveMicros(length));
  }

  /** A piece may overlap the one before, or follow bytes that come in no piece. */
  private void offer(long history, int before, int length) {
    int from = random.nextInt(4) == 0 ? random.nextInt(length + 1) : before;
    History whole = recording.history(history);
    checker.offer(
        new Pieces(
            1,
            new long[] {history},
            new long[] {from},
            new int[] {from},
            new int[] {length - from},
            new long[] {whole.aliveMicros(length)},
            whole.bytes()));
  }

  private void addWatch(WatchSpec spec) {
    watches.add(spec);
    checker.addWatch(spec, share.index(), share.of());
  }

  private boolean step() {
    nowNanos += 10_000_000;
    if (!watches.isEmpty() && random.nextInt(20) == 0) {
      assertThat(checker.progress(watches.get(0).name()).lagBytes()).isNotNegative();
    }
    return lead.step(checker, nowNanos);
  }

  private void upset() {
    if (random.nextInt(3) == 0) {
      crash();
    } else if (random.nextInt(10) == 0 && !watches.isEmpty()) {
      WatchSpec again = watches.remove(0);
      checker.removeWatch(again.name());
      reportedSinceStart.removeIf(report -> report.get(0).equals(again.name()));
      addWatch(again);
    } else if (snapshot != null) {
      pendingCheckpoint = snapshot.finishAndSync();
      snapshot = null;
    } else if (pendingCheckpoint == null) {
      snapshot = checker.snapshot();
    } else {
      storedCheckpoint = pendingCheckpoint;
      pendingCheckpoint = null;
      checker.releaseOlderSnapshots();
    }
  }

  private void crash() {
    if (pendingCheckpoint != null && random.nextBoolean()) {
      storedCheckpoint = pendingCheckpoint;
    }
    pendingCheckpoint = null;
    snapshot = null;
    reportedSinceStart.clear();
    if (storedCheckpoint == null) {
      scratch = new CrashingPageFile();
    } else {
      scratch.crash(random);
    }
    checker = start(storedCheckpoint);
    confirmed.forEach(this::announce);
    checker.factsChanged(facts);
    checker.storesHold(stored);
    checker.rollIsNow(roll);
    watches.forEach(spec -> checker.addWatch(spec, share.index(), share.of()));
  }

  private long memoryBytes() {
    return MEMORY_BYTES[random.nextInt(MEMORY_BYTES.length)];
  }

  private void read(long history, long offset, byte[] into, int length) {
    if (offset + length > confirmed.getOrDefault(history, 0)) {
      throw new AssertionError("read beyond the confirmed length");
    }
    System.arraycopy(recording.history(history).bytes(), (int) offset, into, 0, length);
  }

  @Override
  public boolean hasRoom() {
    return room;
  }

  @Override
  public void detected(Detection detection) {
    assertThat(room).as("room for %s", detection).isTrue();
    assertThat(reportedSinceStart.add(List.of(detection.watch(), detection.instance())))
        .as("first report of %s", detection)
        .isTrue();
    detections.accept(detection);
  }

  @Override
  public void concluded(Conclusion given) {
    Conclusion conclusion = recording.withoutGapsOfParts(given);
    assertThat(facts.finished()).as("finished before %s", conclusion).isTrue();
    assertThat(conclusion.gaps()).noneMatch(gap -> gap.reason().startsWith(Gap.OF_A_BUG));
    conclusions.put(conclusion.watch(), conclusion);
    onConclusion.accept(conclusion);
  }
}
