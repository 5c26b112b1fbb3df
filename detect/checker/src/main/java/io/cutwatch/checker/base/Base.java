package io.cutwatch.checker.base;

import io.cutwatch.checker.HistorySource;
import io.cutwatch.checker.derived.FlagsOnly;
import io.cutwatch.history.HistoryFormat;
import io.cutwatch.model.Arming;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import io.cutwatch.model.Gap;
import io.cutwatch.model.HistoryIds;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.watch.Condition;
import io.cutwatch.watch.ConditionParser;
import io.cutwatch.watch.Term;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.collections.Hashing;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A place other than a run's start at which checking can begin: a consistent cut, with a {@link
 * Prelude} in place of each history's bytes before it. A checker reads each prelude and then the
 * rest of the history as if they were one, and passes over the intervals that end in the cut.
 */
public final class Base {
  /** The start of any run. */
  public static final Base START =
      new Base((base, offset, length) -> new byte[0], 0, Contents.EMPTY);

  private static final long[] NONE_OMITTED = {};

  private final BaseBytes bytes;
  private final long number;
  private final Contents contents;
  private final List<Cutoff> cutoffs;

  /** Those of the contents. Threads iterate at once, so it must not reuse its iterators. */
  private final Long2ObjectHashMap<Contents.HistoryEntry> histories =
      new Long2ObjectHashMap<>(0, Hashing.DEFAULT_LOAD_FACTOR, false);

  private final long latestWall;

  /**
   * As its readers take it. That of the contents may be later, if it {@link #recalling recalls}.
   */
  private final Forgotten forgotten;

  /** By history, the preludes of those that it recalls. */
  private final Map<Long, byte[]> recalled;

  private @Nullable Base lastRecalling;

  private final long untraceablyHiddenThrough;
  private @Nullable Map<Condition, List<Contents.WatchEntry>> byCondition;
  private @Nullable Set<FlagKind> abridgedAnywhere;
  private final Map<Long, Abridgement> abridgements = new HashMap<>();
  private final Map<Condition, Optional<Blindness>> blindnesses = new HashMap<>();

  private Base(BaseBytes bytes, long number, Contents contents) {
    this(bytes, number, contents, contents.forgotten(), Map.of());
  }

  private Base(
      BaseBytes bytes,
      long number,
      Contents contents,
      Forgotten forgotten,
      Map<Long, byte[]> recalled) {
    this.forgotten = forgotten;
    this.recalled = recalled;
    // Shards and decode tasks read at once.
    this.bytes =
        (base, offset, length) -> {
          synchronized (bytes) {
            return bytes.read(base, offset, length);
          }
        };
    this.number = number;
    this.contents = contents.withHistories(histories);
    histories.putAll(contents.histories());
    cutoffs = contents.histories().values().stream().map(Contents.HistoryEntry::cutoff).toList();
    latestWall = cutoffs.stream().mapToLong(Cutoff::wall).reduce(forgotten.latestWall(), Math::max);
    long untraced = contents.untraced().values().stream().mapToLong(t -> t + 1).max().orElse(0);
    untraceablyHiddenThrough = Math.min(untraced, contents.hiddenThrough());
  }

  /**
   * What a {@link BaseMaker} wrote, stored under a number above 0. With no bytes, it is the start.
   */
  public static Base read(BaseBytes bytes, long number, long length) {
    return length == 0 ? START : new Base(bytes, number, Contents.read(bytes, number, length));
  }

  /**
   * The same base for a checker that began at an earlier one, and so has timelines of processes
   * that this one has forgotten. It has their entries and preludes from that one, which must have
   * all of their histories.
   */
  public synchronized Base recalling(Base earlier) {
    if (forgotten.generation() == earlier.forgotten.generation()) {
      return this;
    }
    if (lastRecalling == null
        || lastRecalling.forgotten.generation() != earlier.forgotten.generation()) {
      Map<Long, Contents.HistoryEntry> entries = new HashMap<>(histories);
      Map<Long, byte[]> preludes = new HashMap<>();
      earlier.histories.forEach(
          (history, entry) -> {
            if (!histories.containsKey(history)
                && (earlier.recalls(history) || forgotten.has(history))) {
              entries.put(history, entry.asRecalled());
              preludes.put(history, earlier.prelude(history));
            }
          });
      lastRecalling =
          new Base(bytes, number, contents.withHistories(entries), earlier.forgotten, preludes);
    }
    return lastRecalling;
  }

  /** Whether it has this history only for the sake of an earlier base. No watch needs it. */
  public boolean recalls(long history) {
    return recalled.containsKey(history);
  }

  public boolean recallsAny() {
    return !recalled.isEmpty();
  }

  /** Those of which it has nothing else. */
  public Forgotten forgotten() {
    return forgotten;
  }

  /** The {@link Forgotten#generation} of the base as it is stored, whatever it recalls. */
  public long generation() {
    return contents.forgotten().generation();
  }

  /** Whether the base stands for no history at all. */
  public boolean isEmpty() {
    return contents.histories().isEmpty();
  }

  /** The number rises with each base of a run. The run's start has 0. */
  public long number() {
    return number;
  }

  public List<Cutoff> cutoffs() {
    return cutoffs;
  }

  /** The size of all its preludes. */
  public long preludeBytes() {
    return contents.histories().values().stream()
        .mapToLong(Contents.HistoryEntry::preludeBytes)
        .sum();
  }

  /**
   * How many changes of the history's flags are in the cut but not in its prelude, by {@link
   * #indexOfChanges}. The array may be short. Do not change it.
   */
  public long[] omittedChanges(long history) {
    Contents.HistoryEntry entry = histories.get(history);
    return entry == null ? NONE_OMITTED : entry.omitted();
  }

  /**
   * Null if they are unknown: the history has a gap or a doubt, or was in a base before format 4.
   */
  public @Nullable FirstHolds firstHolds(long history) {
    Contents.HistoryEntry entry = histories.get(history);
    return entry == null ? FirstHolds.NONE : entry.firstHolds();
  }

  PartCounts partCounts(long history) {
    Contents.HistoryEntry entry = histories.get(history);
    return entry == null ? PartCounts.NONE : entry.partCounts();
  }

  /** {@code flag} is the history's own number for the flag's name. */
  public static int indexOfChanges(int flag, boolean keyed, boolean raised) {
    return 4 * flag + (keyed ? 2 : 0) + (raised ? 0 : 1);
  }

  /** By history, the first byte that a checker reads from the store. */
  public Map<Long, Long> offsets() {
    return cutoffs().stream().collect(Collectors.toMap(Cutoff::history, Cutoff::offset));
  }

  /** All zeros for a history that it leaves whole. */
  public Cutoff cutoff(long history) {
    Contents.HistoryEntry entry = histories.get(history);
    return entry == null ? Cutoff.NONE : entry.cutoff();
  }

  /** No record in the cut is later than this. */
  public long latestWall() {
    return latestWall;
  }

  /** Lost records in the cut may have heard anything older than this time. 0 if none was lost. */
  public long hiddenThrough() {
    return contents.hiddenThrough();
  }

  /** As {@link #hiddenThrough}, but only of the records to which no prelude may lead a search. */
  public long untraceablyHiddenThrough() {
    return untraceablyHiddenThrough;
  }

  /** Whether the cut heard of lost records, and its preludes may not say which. */
  public boolean hasUnnamedLosses() {
    return contents.unnamedLosses();
  }

  /** By history, a time that any start may follow with no record in a prelude to show it. */
  public Map<Long, Long> untraced() {
    return contents.untraced();
  }

  /** Whether a search from a start that follows an {@link #untraced} time gets to that history. */
  public boolean keepsFirstNews() {
    return contents.keepsFirstNews() || untraced().isEmpty();
  }

  public byte[] prelude(long history) {
    Contents.HistoryEntry entry = histories.get(history);
    return entry == null ? new byte[0] : readPrelude(entry, 0, entry.preludeBytes());
  }

  private byte[] readPrelude(Contents.HistoryEntry entry, long offset, int length) {
    byte[] own = recalled.get(entry.cutoff().history());
    return own == null
        ? bytes.read(number, entry.preludeAt() + offset, length)
        : Arrays.copyOfRange(own, (int) offset, (int) offset + length);
  }

  /** The length of a prelude and the rest, when the store has so many bytes of the history. */
  public long length(long history, long stored) {
    Contents.HistoryEntry entry = histories.get(history);
    return entry == null
        ? stored
        : entry.preludeBytes() + Math.max(0, stored - entry.cutoff().offset());
  }

  /** The histories with their preludes. It reads nothing before the cut from the store. */
  public HistorySource over(HistorySource stored) {
    return isEmpty() ? stored : (id, at, into, length) -> read(stored, id, at, into, length);
  }

  /** One read of what {@link #over} gives. */
  public void read(HistorySource stored, long history, long offset, byte[] into, int length) {
    Contents.HistoryEntry entry = histories.get(history);
    if (entry == null) {
      stored.read(history, offset, into, length);
      return;
    }
    int early = (int) Math.max(0, Math.min(length, entry.preludeBytes() - offset));
    if (early < length) {
      long from = entry.cutoff().offset() + offset + early - entry.preludeBytes();
      stored.read(history, from, into, length - early);
    }
    if (early > 0) {
      System.arraycopy(into, 0, into, early, length - early);
      System.arraycopy(readPrelude(entry, offset, early), 0, into, 0, early);
    }
  }

  /** Tells the source of its part in a coming {@link #read}. */
  public void prefetch(HistorySource stored, long history, long offset, int length) {
    Contents.HistoryEntry entry = histories.get(history);
    if (entry == null) {
      stored.prefetch(history, offset, length);
    } else if (offset + length > entry.preludeBytes()) {
      long early = Math.max(0, entry.preludeBytes() - offset);
      long from = entry.cutoff().offset() + offset + early - entry.preludeBytes();
      stored.prefetch(history, from, (int) (length - early));
    }
  }

  /** Whether the base was made with this arming, which therefore needs nothing in the cut. */
  public boolean covers(Arming arming) {
    Contents.WatchEntry entry = entryOf(arming);
    return entry != null && entry.id() == arming.id();
  }

  private Contents.@Nullable WatchEntry entryOf(Arming arming) {
    Contents.WatchEntry entry = entryOf(arming.key(), arming.spec().condition());
    // An arming that has ended was known by the watch's name until then.
    return entry == null ? entryOf(arming.spec().name(), arming.spec().condition()) : entry;
  }

  /**
   * Where an arming of a watch stands, if it starts here. One that the base was made without takes
   * over nothing from another arming, whatever its name: their gaps are their own.
   */
  public WatchCoverage coverage(Arming arming) {
    Contents.WatchEntry entry = entryOf(arming);
    if (entry != null && entry.id() == arming.id()) {
      return entry.coverage();
    }
    WatchSpec spec = arming.spec();
    Long blind =
        isEmpty()
            ? null
            : blindness(ConditionParser.parse(spec.condition()))
                .map(Blindness::untilMicros)
                .orElse(null);
    boolean misses = blind != null || (!isEmpty() && trimmedUnwatched().concerns(spec));
    List<Gap> missed = misses ? List.of(trimmedUnwatched()) : List.of();
    return new WatchCoverage(spec.name(), spec.condition(), missed, blind, false, Map.of());
  }

  /** Empty only if the base proves that its preludes have all that the condition needs. */
  synchronized Optional<Blindness> blindness(Condition condition) {
    return isEmpty()
        ? Optional.empty()
        : blindnesses.computeIfAbsent(condition, this::findBlindness);
  }

  /** What was kept for one watch serves all that are alike. */
  private Optional<Blindness> findBlindness(Condition condition) {
    long until = latestWall;
    Map<Long, Blindness.Sight> sights = null;
    for (Contents.WatchEntry alike : entriesOf(condition)) {
      Long theirs = alike.coverage().blindMicros();
      if (theirs == null) {
        return Optional.empty();
      }
      if (sights == null || theirs < until) {
        until = theirs;
        sights = alike.firstSights();
      }
    }
    if (sights != null) {
      return Optional.of(new Blindness(until, sights));
    }
    return hasEveryRecordOf(condition)
        ? Optional.empty()
        : Optional.of(Blindness.at(this, condition, until));
  }

  synchronized Abridgement abridgement(long history) {
    Contents.HistoryEntry entry = histories.get(history);
    return entry == null
        ? Abridgement.NONE
        : abridgements.computeIfAbsent(history, first -> Abridgement.of(entry, prelude(history)));
  }

  /** False if its prelude has every record of the term's flag, and no namesake is forgotten. */
  public boolean mayLackRecords(long history, Term term) {
    return generation() > 0
        || (cutoff(history).position() > 0
            && (!untraced().isEmpty()
                || !hasWholeCounts()
                || abridgement(history).flags().contains(FlagKind.of(term))));
  }

  private boolean hasEveryRecordOf(Condition condition) {
    if (abridgedAnywhere == null) {
      abridgedAnywhere =
          cutoffs.stream()
              .flatMap(at -> abridgement(at.history()).flags().stream())
              .collect(Collectors.toSet());
    }
    // Format 1 did not count what it left out, and all that descend from it have untraced times.
    return untraced().isEmpty()
        && generation() == 0
        && hasWholeCounts()
        && FlagsOnly.recorded(condition).terms().stream()
            .map(FlagKind::of)
            .noneMatch(abridgedAnywhere::contains);
  }

  /** The flags of which the history's prelude lacks some changes. */
  Set<FlagKind> omittedFlags(long history) {
    long[] omitted = omittedChanges(history);
    List<String> names = Replay.flagsOf(prelude(history));
    // A fall is left out only together with its rise.
    return IntStream.range(0, names.size())
        .boxed()
        .flatMap(
            flag ->
                Stream.of(false, true)
                    .filter(keyed -> countAt(omitted, indexOfChanges(flag, keyed, true)) > 0)
                    .map(keyed -> new FlagKind(names.get(flag), keyed)))
        .collect(Collectors.toSet());
  }

  /** Of a flag with no key. Each life of a process declares it again, among {@code names}. */
  long omittedChanges(long history, List<String> names, String flag, boolean raised) {
    long[] omitted = omittedChanges(history);
    return IntStream.range(0, names.size())
        .filter(number -> names.get(number).equals(flag))
        .mapToLong(number -> countAt(omitted, indexOfChanges(number, false, raised)))
        .sum();
  }

  private static long countAt(long[] counts, int index) {
    return index < counts.length ? counts[index] : 0;
  }

  /** The gap of a watch that has seen none of the history in the cut. */
  public Gap trimmedUnwatched() {
    return trimmed(Gap.WHOLE_RUN, "history was trimmed before the watch was added");
  }

  /** The history in the cut, as a gap. */
  public Gap trimmed(String process, String reason) {
    Long until = latestWall == HistoryFormat.NO_WALL ? null : latestWall;
    return Gap.trimmed(process, reason, until);
  }

  /** For each term: of the changes that make it hold, how many are in no prelude, nor omitted. */
  public long[] uncounted(Condition condition) {
    long[] most = new long[FlagsOnly.recorded(condition).terms().size()];
    for (Contents.WatchEntry entry : entriesOf(condition)) {
      Arrays.setAll(most, term -> Math.max(most[term], entry.uncountedByTerm().get(term)));
    }
    return most;
  }

  /** For a recorded term whose key has parts, by the keys in the cut on these processes. */
  public PartsSeen partsSeen(Term term, Predicate<String> processes) {
    return contents.histories().values().stream()
        .filter(entry -> processes.test(entry.cutoff().process()))
        .map(entry -> entry.partCounts().against(term))
        .reduce(PartsSeen.NO_KEY, PartsSeen::and);
  }

  /**
   * Whether the base's counts are of all intervals in the cut, and not just those that no prelude
   * shows.
   */
  boolean hasWholeCounts() {
    return contents.wholeCounts();
  }

  /**
   * Whether the base has whole counts for this condition's parts, so that one with no table has
   * none.
   */
  boolean hasCounted(Condition condition) {
    return hasWholeCounts() && !entriesOf(condition).isEmpty();
  }

  /** Whether its preludes and counts are those for just these conditions. */
  boolean wasMadeFor(List<Condition> conditions) {
    return hasWholeCounts() && byCondition().keySet().equals(Set.copyOf(conditions));
  }

  Contents.@Nullable HistoryEntry entry(long history) {
    return histories.get(history);
  }

  /** Does now what would hold up the checker that first goes by this base. */
  public Base prepared() {
    byCondition();
    return this;
  }

  private List<Contents.WatchEntry> entriesOf(Condition condition) {
    return byCondition().getOrDefault(condition, List.of());
  }

  private synchronized Map<Condition, List<Contents.WatchEntry>> byCondition() {
    if (byCondition == null) {
      byCondition =
          contents.watches().values().stream()
              .collect(
                  Collectors.groupingBy(
                      watch -> ConditionParser.parse(watch.coverage().condition())));
    }
    return byCondition;
  }

  private Contents.@Nullable WatchEntry entryOf(String watch, String condition) {
    Contents.WatchEntry entry = contents.watches().get(watch);
    return entry != null && entry.coverage().condition().equals(condition) ? entry : null;
  }

  /** What the base's {@link Counts} have for the part. */
  long count(long history, PartShape shape, List<String> binding) {
    Long table = tables(history).get(shape.text());
    return table == null
        ? 0
        : shape.generalisations(binding).stream()
            .mapToLong(
                wider -> contents.counts().get(bytes, history, table, PartShape.spell(wider)))
            .sum();
  }

  /** In a table whose bindings are one key. */
  long count(long history, String table, String key) {
    Long number = tables(history).get(table);
    return number == null
        ? 0
        : contents.counts().get(bytes, history, number, PartShape.spell(List.of(key)));
  }

  List<CountLayer.Cursor> scanCounts() {
    return contents.counts().layers().stream().map(layer -> layer.scan(bytes)).toList();
  }

  boolean hasForgottenCounts() {
    return contents.counts().ages().hasForgotten();
  }

  /** Whether a count may be too low, since the binding once rested. */
  boolean mayHaveForgotten(PartShape shape, List<String> binding) {
    return shape.mayBeForgotten()
        && contents.counts().mayHaveForgotten(bytes, PartShape.spell(binding));
  }

  boolean mayHaveForgotten(String key) {
    return contents.counts().mayHaveForgotten(bytes, PartShape.spell(List.of(key)));
  }

  /** The numbers of the history's tables of {@link Counts}, by the text of their shape. */
  Map<String, Long> tables(long history) {
    Contents.HistoryEntry entry = histories.get(history);
    return entry == null ? Map.of() : entry.tables();
  }

  /** For the counts of a base that is made from this one. */
  CountsWriter nextCounts(Forgetting forgetting, Output out) {
    return new CountsWriter(
        contents.counts(), Contents.latestWall(contents.histories()), forgetting, bytes, out);
  }

  /** Whether all that the detection knows of one of its intervals is in the cut. */
  public boolean hasAnIntervalOf(Detection detection) {
    return detection.cut().stream().anyMatch(this::hasInterval);
  }

  private boolean hasInterval(CutEntry interval) {
    long history = HistoryIds.parse(interval.history());
    Long end = interval.endMicros();
    return histories.containsKey(history)
        ? interval.until() <= cutoff(history).position()
        : forgotten.has(history) || (end != null && forgotten.mayHaveUnnamed(end));
  }
}
