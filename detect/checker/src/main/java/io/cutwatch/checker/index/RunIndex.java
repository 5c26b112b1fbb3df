package io.cutwatch.checker.index;

import io.cutwatch.checker.HistorySource;
import io.cutwatch.checker.base.Base;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.checker.scratch.Scratch;
import io.cutwatch.model.Clocks;
import io.cutwatch.model.Gap;
import io.cutwatch.model.Pieces;
import io.cutwatch.model.RunFacts;
import io.cutwatch.watch.Glob;
import io.cutwatch.watch.GlobIndex;
import io.cutwatch.watch.Name;
import io.cutwatch.watch.Operand;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The timelines of one run, which all of its watches share. It changes only while it is told of
 * bytes or facts, and while it takes in one of its {@link Passes}. At other times any number of
 * threads may use it.
 */
public final class RunIndex {
  /** When a process first raised a flag. */
  public record FirstRaise(Timeline timeline, int flag, long time) {}

  public static final String TOO_MANY_HISTORIES =
      "the run has more than " + PackedPoint.MAX_TIMELINES + " histories";

  private static final int HISTORIES_PER_STRIDE = 640;

  /** With less for its cursors, or for pending changes, even one watch would mostly scan. */
  private static final long LEAST_ALLOWANCE_BYTES = 512 << 10;

  private static final long NOT_STEPPED = Long.MIN_VALUE;

  /** A checker that stood still for longer has heard nothing meanwhile. */
  private static final long MAX_STEP_NANOS = 1_000_000_000;

  private final HistorySource store;
  private final BlockCache cache;
  private final PageLog log;
  private final Revisit revisit;
  private final Intake intake;
  private final Passes passes;
  private final Scratch scratch;
  private final Marks noMarks;
  private final FarBlocks farBlocks = new FarBlocks(this);
  private final EndedPeers endedPeers = new EndedPeers();
  private final Upheavals upheavals;
  private final FlagNames flagNames = new FlagNames();
  private final Frontier frontier;
  private final HeapAllowance forCursors = new HeapAllowance();
  private final HeapAllowance forPending = new HeapAllowance();
  private final HeapAllowance forSearches = new HeapAllowance();
  private final ChangeLogs changes;
  private final List<Timeline> timelines = new ArrayList<>();
  private final List<Timeline> opened = new ArrayList<>();
  private final Set<Timeline> signallers = new TreeSet<>(Timeline.BY_NAME);
  private final GlobMatches globMatches = new GlobMatches(opened);

  /** The same as {@link #timelines}. Taking one from a list would load it, to check its class. */
  private Timeline[] byNumber = {};

  private final HistoryNumbers numbers;
  private final RunTables tables = new RunTables();
  private final Map<String, List<Timeline>> byProcess = new HashMap<>();

  private final List<FirstRaise> firstRaises = new ArrayList<>();
  private final Thresholds thresholds;
  private final Trimming trimming;
  private final ForgottenPeers forgottenPeers;
  private final Attendance attendance = new Attendance(this);
  private final Recovery recovery = new Recovery(this);
  private final ReadingClock readingClock = new ReadingClock();

  private final BitSet raisedFlags = new BitSet();
  private final BitSet raisedInTrimmed = new BitSet();
  private long firstHole = Breaks.NEVER;

  private RunFacts facts = RunFacts.NONE;

  /** Those of the facts. A snapshot has them, since its watches went by them. */
  private Clocks clocks = Clocks.EXACT;

  private @Nullable Set<String> roster;
  private GlobIndex rosterIndex = new GlobIndex(List.of());
  private List<RunFacts.Loss> lostHosts = List.of();
  private Map<Long, Long> stored = Map.of();
  private int endedCount;
  private long rereadBytes;
  private long flagBytes;
  private long endsAndRestarts;

  /**
   * For how long it has been stepped, also before its snapshot. No two machines' clocks are in it.
   */
  private long ageNanos;

  private long lastStepNanos = NOT_STEPPED;
  private long reviewedVersion = -1;
  private long version;
  private long wholeThrough;

  public RunIndex(Base base, HistorySource source, Scratch scratch, long memoryBytes) {
    this(base, source, scratch, memoryBytes, Thresholds.USUAL);
  }

  /** The index reads a prelude in place of each history's bytes before the base. */
  public RunIndex(
      Base base, HistorySource source, Scratch scratch, long memoryBytes, Thresholds thresholds) {
    this.thresholds = thresholds;
    upheavals = new Upheavals(this);
    trimming = new Trimming(this, base);
    forgottenPeers = new ForgottenPeers(trimming::base);
    store = source;
    numbers = new HistoryNumbers(base.forgotten()::has);
    this.scratch = scratch;
    noMarks = new Marks(scratch);
    log = new PageLog(this, 0);
    changes = new ChangeLogs(this, log.ring, forCursors);
    revisit = new Revisit(this);
    revisit.resize(logBytes(memoryBytes));
    cache = new BlockCache(memoryBytes / 8, forgottenPeers);
    intake = new Intake(this, memoryBytes / 16);
    passes = new Passes(this, intake);
    frontier = log.frontier;
    resizeAllowances(memoryBytes);
  }

  public Thresholds thresholds() {
    return thresholds;
  }

  public void resize(long memoryBytes) {
    revisit.resize(logBytes(memoryBytes));
    cache.resize(memoryBytes / 8);
    intake.resize(memoryBytes / 16);
    resizeAllowances(memoryBytes);
  }

  private static long logBytes(long memoryBytes) {
    return memoryBytes / 32 * 27;
  }

  private void resizeAllowances(long memoryBytes) {
    forCursors.resize(Math.max(LEAST_ALLOWANCE_BYTES, memoryBytes / 32));
    forPending.resize(Math.max(LEAST_ALLOWANCE_BYTES, memoryBytes / 8));
    forSearches.resize(memoryBytes / 8);
    endedPeers.resize(memoryBytes / 16);
  }

  /** For the changes that watches have taken from the logs, and have yet to match. */
  public HeapAllowance forPending() {
    return forPending;
  }

  /** For the intervals among which a search chooses. */
  public HeapAllowance forSearches() {
    return forSearches;
  }

  /** The heap that its cursors and its watches hold of their allowances. */
  public long leasedBytes() {
    return forCursors.used() + forPending.used() + forSearches.used();
  }

  /** The heap that it holds for the flags and peers that histories have declared. */
  public long declaredBytes() {
    return flagNames.heapBytes()
        + tables.encoded.bandBytes()
        + flagBytes
        + DeclaredFlags.BYTES_PER_FIRST_RAISE * firstRaises.size();
  }

  void countFlagBytes(long more) {
    flagBytes += more;
  }

  /** So many bytes of a history are confirmed. They are read from the source. */
  public void grew(long history, long confirmedLength, long aliveMicros) {
    if (admits(history)) {
      intake.grew(history, confirmedLength, aliveMicros);
    }
  }

  /** These bytes are confirmed. It reads from the source only any before them that it lacks. */
  public void offer(Pieces pieces) {
    intake.offer(pieces);
  }

  /** Call once, after any snapshot has been loaded. */
  public void takePreludes() {
    base().cutoffs().forEach(cutoff -> grew(cutoff.history(), 0, 0));
    // Shards ask for these, maybe before the prelude that names one is read, and must add none.
    base().untraced().keySet().forEach(this::timeline);
  }

  public Trimming trimming() {
    return trimming;
  }

  /** Has the watches look again, since what they go by has changed. */
  public void invalidate() {
    changed();
  }

  public Passes passes() {
    return passes;
  }

  /** Call before each step of the watches, while no pass is ahead. */
  public void review(long nowNanos) {
    ageNanos +=
        lastStepNanos == NOT_STEPPED ? 0 : Math.min(MAX_STEP_NANOS, nowNanos - lastStepNanos);
    lastStepNanos = nowNanos;
    readingClock.step(nowNanos, this);
    if (reviewedVersion != version) {
      reviewedVersion = version;
      wholeThrough = Math.min(firstHole, frontier.review());
    }
    intake.updateWatermark(nowNanos);
    trimming.freeSome();
    endedPeers.shelveSurplus();
  }

  public ReadingClock readingClock() {
    return readingClock;
  }

  /** A step has a cost for each history, so in a large run it must do so many times the work. */
  public int stride() {
    return Math.max(1, liveCount() / HISTORIES_PER_STRIDE);
  }

  /** A mark for {@link #keepPages}. */
  public long pageBytesWritten() {
    return log().ring.bytesWritten();
  }

  /** Tries to keep the pages since that mark. False if it soon could not. */
  public boolean keepPages(long mark) {
    return log().ring.keep(pageBytesWritten() - mark);
  }

  public int liveCount() {
    return timelines.size() - endedCount;
  }

  synchronized void countEnded(int change) {
    endedCount += change;
    endsAndRestarts++;
  }

  /** Rises when a process comes or goes, a flag is first declared, or the facts change. */
  public long outlineVersion() {
    return opened.size()
        + endsAndRestarts
        + flagNames.all().size()
        + flagNames.declarations()
        + facts.version();
  }

  /** Whether some confirmed history has yet to be read. */
  public boolean hasBacklog() {
    return passes.hasBacklog();
  }

  /** How many receives and events it has read since it was made. */
  public long recordsRead() {
    return passes.records();
  }

  /** How many bytes it has had to decode a second time, since they had left the log. */
  public long bytesReadAgain() {
    return cache.decodedBytes() + rereadBytes;
  }

  long rereadBytes() {
    return rereadBytes;
  }

  void countReread(long bytes) {
    rereadBytes += bytes;
  }

  /** Which of the events that have been read are best taken now. */
  public Watermark watermark() {
    return intake.watermark();
  }

  public ChangeLogs changes() {
    return changes;
  }

  /** About how much confirmed history has yet to be read. */
  public long lagBytes() {
    return passes.unreadBytes();
  }

  /** Tasks may ask only for one that exists. */
  public Timeline timeline(long history) {
    int number = numbers.of(history);
    if (number == HistoryNumbers.NONE) {
      throw new IllegalStateException(TOO_MANY_HISTORIES);
    }
    if (number >= timelines.size()) {
      addNamedTimelines();
    }
    return byNumber[number];
  }

  /**
   * False for a history that is forgotten, or beyond the most that a run can have. It is never
   * read.
   */
  private boolean admits(long history) {
    boolean known = numbers.hasOverflowed();
    boolean admitted = numbers.of(history) != HistoryNumbers.NONE;
    if (!admitted && !known && !forgottenPeers.has(history)) {
      addNamedTimelines();
      changed();
    }
    return admitted;
  }

  /** Those left out are as unknown as the histories of a lost host, and are treated alike. */
  public boolean hasTooManyHistories() {
    return numbers.hasOverflowed();
  }

  public boolean hasTimeline(long history) {
    return numbers.find(history) != HistoryNumbers.NONE;
  }

  HistoryNumbers numbers() {
    return numbers;
  }

  /** Makes a timeline for each history that has got a number. Call it while no task runs. */
  void addNamedTimelines() {
    for (int number = timelines.size(), count = numbers.settle(); number < count; number++) {
      tables.add(number);
      forgottenPeers.add(number);
      log.cover(number + 1);
      if (number == byNumber.length) {
        byNumber = Arrays.copyOf(byNumber, 2 * number + 2);
      }
      byNumber[number] = new Timeline(this, numbers.history(number), number);
      timelines.add(byNumber[number]);
    }
  }

  RunTables tables() {
    return tables;
  }

  public Timeline numbered(int number) {
    return byNumber[number];
  }

  public List<Timeline> all() {
    return timelines;
  }

  /** Those with a process name, in the order in which they got it. */
  public List<Timeline> opened() {
    return opened;
  }

  synchronized void opened(Timeline timeline) {
    opened.add(timeline);
    byProcess.computeIfAbsent(timeline.process(), name -> new ArrayList<>(1)).add(timeline);
  }

  synchronized void noteSignals(Timeline timeline) {
    if (!timeline.signals().isEmpty()) {
      signallers.add(timeline);
    }
  }

  /** Those that have {@link Signals}, by name. Do not change it. */
  public Set<Timeline> signallers() {
    return signallers;
  }

  public GlobMatches globMatches() {
    return globMatches;
  }

  public List<Timeline> named(String process) {
    return byProcess.getOrDefault(process, List.of());
  }

  /** In the order in which they were read. */
  public List<FirstRaise> firstRaises() {
    return firstRaises;
  }

  /** The {@link #firstRaises}, from this one on, that are in the base's cut. */
  public Stream<FirstRaise> firstRaisesIn(Base cut, int from) {
    return firstRaises.subList(from, firstRaises.size()).stream()
        .filter(first -> first.time <= cut.cutoff(first.timeline.history()).time());
  }

  synchronized void raisedFirst(FirstRaise first) {
    firstRaises.add(first);
    raisedFlags.set(first.flag());
  }

  synchronized void raisedInTrimmed(int flag) {
    raisedInTrimmed.set(flag);
  }

  /** Whether any process has raised it, also in trimmed history. */
  public boolean wasRaised(String name, boolean keyed) {
    int flag = flagNames.find(name, keyed);
    return raisedFlags.get(flag) || raisedInTrimmed.get(flag);
  }

  synchronized void noteHole(long time) {
    firstHole = Math.min(firstHole, time);
  }

  /** Whether any history has dropped records. */
  public boolean hasHoles() {
    return firstHole != Breaks.NEVER;
  }

  public RunFacts facts() {
    return facts;
  }

  public Attendance attendance() {
    return attendance;
  }

  public Clocks clocks() {
    return clocks;
  }

  /** That of the {@link #facts}, for look-up. */
  public @Nullable Set<String> roster() {
    return roster;
  }

  /** Of the roster, and empty until that is known. */
  public GlobIndex rosterIndex() {
    return rosterIndex;
  }

  /** The processes that a term's operand names, given the roster: none if it leaves a choice. */
  public List<String> namedBy(Operand process) {
    if (process instanceof Glob glob) {
      return rosterIndex.matching(glob);
    }
    return process instanceof Name name ? List.of(name.text()) : List.of();
  }

  public void setFacts(RunFacts newFacts) {
    List<String> names = newFacts.roster();
    if (!Objects.equals(names, facts.roster())) {
      roster = names == null ? null : new HashSet<>(names);
      rosterIndex = new GlobIndex(names == null ? List.of() : names);
    }
    facts = newFacts;
    clocks = facts.clocks();
    lostHosts =
        facts.losses().stream()
            .filter(loss -> loss.history() == null && loss.process().equals(Gap.WHOLE_RUN))
            .toList();
    for (RunFacts.Listed listed : facts.listed()) {
      if (admits(listed.history())) {
        timeline(listed.history()).readProgress().list(listed.length(), listed.aliveMicros());
      }
    }
    for (RunFacts.Loss loss : facts.losses()) {
      Long history = loss.history();
      if (history != null && admits(history)) {
        timeline(history).readProgress().lose(loss.cause());
      }
    }
    changed();
  }

  public void setStored(Map<Long, Long> lengths) {
    stored = lengths;
    lengths.keySet().stream().filter(this::admits).forEach(this::timeline);
    changed();
  }

  /** How much the stores hold of a lost history. */
  long storedLength(long history) {
    return timeline(history).readProgress().length(stored.getOrDefault(history, 0L));
  }

  public boolean hasEveryList() {
    return facts.hasEveryList();
  }

  /** Whether the run has finished, and all that its hosts are known to have was read. */
  public boolean hasReadEveryList() {
    return hasEveryList()
        && all().stream().noneMatch(t -> t.isAwaited() || t.readProgress().unreadBytes() > 0);
  }

  /**
   * Whether nothing more is expected of the time up to this one. A process may outlive the finish,
   * and the lists say nothing of that time. Neither a trace's times nor those in a breach can be
   * compared with the finish.
   */
  public boolean listsCover(long wall) {
    Long finish = facts.finishedMicros();
    return hasReadEveryList()
        && (finish == null
            || wall < finish
            || !clocks.breachesIn(finish, wall).isEmpty()
            || all().stream().anyMatch(Timeline::isScripted));
  }

  public boolean hasLostAHost() {
    return !lostHosts.isEmpty() || hasTooManyHistories();
  }

  List<RunFacts.Loss> lostHosts() {
    return lostHosts;
  }

  /** Whether some history is missing that no host has said to be lost. */
  boolean mayLackRestarts() {
    return hasLostAHost()
        || frontier.behind().stream()
            .anyMatch(number -> numbered(number).readProgress().lossCause() == null);
  }

  /** Once every host has spoken, a history that none has listed went with a loss that has no id. */
  @Nullable String lossOfUnlisted(Timeline timeline) {
    if (!hasEveryList()) {
      return null;
    }
    for (RunFacts.Loss loss : facts.losses()) {
      if (loss.history() == null
          && (!timeline.isOpened() || loss.process().equals(Gap.WHOLE_RUN))) {
        return loss.cause();
      }
    }
    return null;
  }

  /** Rises whenever an answer that was unknown may have become known. */
  public long version() {
    return version;
  }

  void changed() {
    version++;
  }

  /** No point up to this time has unread or lost records in its past. */
  public long wholeThrough() {
    return wholeThrough;
  }

  public FlagNames flagNames() {
    return flagNames;
  }

  public Landmarks landmarks() {
    return log.landmarks;
  }

  public Frontier frontier() {
    return frontier;
  }

  /** Lock it for each use. */
  Scratch scratch() {
    return scratch;
  }

  Marks noMarks() {
    return noMarks;
  }

  ForgottenPeers forgottenPeers() {
    return forgottenPeers;
  }

  FarBlocks farBlocks() {
    return farBlocks;
  }

  public Upheavals upheavals() {
    return upheavals;
  }

  EndedPeers endedPeers() {
    return endedPeers;
  }

  /** Where the index's histories start. */
  public Base base() {
    return trimming.base();
  }

  public Recovery recovery() {
    return recovery;
  }

  public Revisit revisit() {
    return revisit;
  }

  long passBytes() {
    return intake.passBytes();
  }

  /** That of the latest records. */
  PageLog log() {
    return log;
  }

  /** By a {@link ReadProgress}'s offsets. The base's prelude lies just before the base's cut. */
  HistorySource source() {
    return new HistorySource() {
      @Override
      public void read(long history, long offset, byte[] into, int length) {
        base().read(store, history, offset - timeline(history).preludeOffset(), into, length);
      }

      @Override
      public long longWaits() {
        return store.longWaits();
      }

      @Override
      public void prefetch(long history, long offset, int length) {
        if (length > 0) {
          base().prefetch(store, history, offset - timeline(history).preludeOffset(), length);
        }
      }
    };
  }

  long ageNanos() {
    return ageNanos;
  }

  BlockCache cache() {
    return cache;
  }

  public void save(Saver out) {
    flagNames.save(out);
    SavedClocks.save(clocks, out);
    attendance.save(out);
    out.put(timelines.stream().mapToLong(Timeline::history).toArray(), timelines.size());
    timelines.forEach(timeline -> timeline.save(out));
    timelines.forEach(timeline -> forgottenPeers.save(out, timeline.number()));
    out.put(opened.stream().mapToInt(Timeline::number).toArray(), opened.size());
    out.put(ageNanos).put(firstHole).put(firstRaises.size());
    firstRaises.forEach(first -> out.put(first.timeline.number()).put(first.flag).put(first.time));
  }

  public void load(Loader in) {
    trimming.restored();
    flagNames.load(in);
    clocks = SavedClocks.load(in);
    attendance.load(in);
    for (long history : in.nextLongs()) {
      timeline(history);
    }
    timelines.forEach(timeline -> timeline.load(in));
    timelines.forEach(timeline -> forgottenPeers.load(in, timeline.number()));
    for (int number : in.nextInts()) {
      opened(numbered(number));
    }
    intake.restored();
    ageNanos = in.nextLong();
    firstHole = in.nextLong();

    for (int left = in.nextInt(); left > 0; left--) {
      raisedFirst(new FirstRaise(numbered(in.nextInt()), in.nextInt(), in.nextLong()));
    }
  }
}
