package io.cutwatch.checker.base;

import io.cutwatch.history.HistoryFormat;
import io.cutwatch.model.Gap;
import io.cutwatch.model.HistoryIds;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The end of a base's bytes, which says what the rest is.
 *
 * <pre>
 * base:  preludes and {@link CountLayer}s, in any order; these contents; their offset
 * </pre>
 *
 * @param wholeCounts the counts are of all intervals that start in the cut. Before format 3, they
 *     leave out those that the preludes show
 * @param hiddenThrough lost records before the cut may have heard anything older than this time
 * @param unnamedLosses the preludes may lack the receives that name lost records, as in format 1
 * @param untraced by history, the latest time of which the preludes may not say who follows it,
 *     though it may have {@link LossesHeard} behind it
 * @param keepsFirstNews the preludes do lead from whatever follows such a time to its history
 */
record Contents(
    boolean wholeCounts,
    long hiddenThrough,
    boolean unnamedLosses,
    Map<Long, Long> untraced,
    boolean keepsFirstNews,
    Counts counts,
    Map<Long, HistoryEntry> histories,
    Map<String, WatchEntry> watches,
    Forgotten forgotten) {
  static final Contents EMPTY =
      new Contents(
          true, 0, false, Map.of(), true, Counts.NONE, Map.of(), Map.of(), Forgotten.NOBODY);

  /**
   * From 5, preludes have records of history format 3, and what came before a restart, and counts
   * have ages. From 6, it says which flags its preludes abridge, where late watches first saw each
   * history, what the keys under TWICE are, and how many parts the keys have. From 7, it has what
   * is {@link Forgotten}, and preludes skip the numbers of those peers.
   */
  private static final int VERSION = 7;

  /**
   * One history's part of a base.
   *
   * @param tables the numbers of its tables of {@link Counts}, by the text of their {@link
   *     PartShape}
   * @param omitted see {@link Base#omittedChanges}
   * @param abridged see {@link Abridgement#kinds}. Null before format 6
   * @param firstHolds see {@link Base#firstHolds}
   * @param partCounts without the keys that were trimmed before format 6
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record HistoryEntry(
      Cutoff cutoff,
      long preludeAt,
      int preludeBytes,
      Map<String, Long> tables,
      long[] omitted,
      @Nullable BitSet abridged,
      @Nullable FirstHolds firstHolds,
      PartCounts partCounts) {
    HistoryEntry {
      tables = Map.copyOf(tables);
    }

    HistoryEntry at(long offset) {
      return new HistoryEntry(
          cutoff, offset, preludeBytes, tables, omitted, abridged, firstHolds, partCounts);
    }

    /** Another's last event follows its own, and its counts are gone. */
    HistoryEntry asRecalled() {
      var end =
          new Cutoff(
              cutoff.history(),
              cutoff.process(),
              cutoff.offset(),
              cutoff.time(),
              cutoff.position(),
              cutoff.wall(),
              0);
      return new HistoryEntry(
          end, preludeAt, preludeBytes, Map.of(), omitted, abridged, firstHolds, partCounts);
    }
  }

  /**
   * One arming's part of a base.
   *
   * @param uncountedByTerm how many of the changes that make it hold are in no prelude, nor omitted
   * @param firstSights see {@link Blindness#firstSights}. Null before format 6
   */
  record WatchEntry(
      long id,
      WatchCoverage coverage,
      List<Long> uncountedByTerm,
      @Nullable Map<Long, Blindness.Sight> firstSights) {}

  static long latestWall(Map<Long, HistoryEntry> histories) {
    return histories.values().stream()
        .mapToLong(entry -> entry.cutoff().wall())
        .max()
        .orElse(HistoryFormat.NO_WALL);
  }

  Contents withHistories(Map<Long, HistoryEntry> same) {
    return new Contents(
        wholeCounts,
        hiddenThrough,
        unnamedLosses,
        untraced,
        keepsFirstNews,
        counts,
        same,
        watches,
        forgotten);
  }

  /** The bytes that end a base which has so many before them. */
  byte[] encode(long offset) {
    Packing out = new Packing().number(VERSION).number(hiddenThrough).flag(unnamedLosses);
    out.number(untraced.size());
    untraced.forEach((history, time) -> out.number(history).number(time));
    out.flag(keepsFirstNews);
    out.number(counts.tables()).number(counts.layers().size());
    counts.layers().forEach(layer -> put(out, layer));
    Counts.Ages ages = counts.ages();
    out.number(ages.oldLayers()).signed(ages.youngSinceWall()).flag(ages.hasForgotten());
    out.number(histories.size());
    histories.values().forEach(history -> put(out, history));
    out.number(watches.size());
    watches.values().forEach(watch -> put(out, watch));
    forgotten.write(out);
    return out.fixed(offset, Long.BYTES).toByteArray();
  }

  static Contents read(BaseBytes bytes, long base, long length) {
    long end = length - Long.BYTES;
    long offset = new Unpacking(bytes.read(base, end, Long.BYTES)).fixed(Long.BYTES);
    var in = new Unpacking(bytes.read(base, offset, Math.toIntExact(end - offset)));
    long version = in.number();
    if (version < 1 || version > VERSION) {
      throw new IllegalStateException("a base has format " + version + ", not 1 to " + VERSION);
    }
    long hiddenThrough = in.number();
    boolean unnamedLosses = version == 1 ? hiddenThrough > 0 : in.flag();
    Map<Long, Long> untraced = new LinkedHashMap<>();
    for (int left = version == 1 ? 0 : in.count(); left > 0; left--) {
      untraced.put(in.number(), in.number());
    }
    boolean keepsFirstNews = version >= 4 && in.flag();
    Counts counts = version == 1 ? Counts.NONE : counts(in, base, version);
    Map<Long, FormatOneTable> formatOne = new HashMap<>();
    LongSupplier table = version == 1 ? () -> formatOneTable(in, base, formatOne) : in::number;
    Map<Long, HistoryEntry> histories = new LinkedHashMap<>();
    // Most histories have the same flags and shapes.
    Map<FlagKind, FlagKind> flags = new HashMap<>();
    Map<String, String> shapes = new HashMap<>();
    for (int left = in.count(); left > 0; left--) {
      HistoryEntry history = history(in, table, version, flags, shapes);
      histories.put(history.cutoff().history(), history);
    }
    Map<String, WatchEntry> watches = new LinkedHashMap<>();
    for (int left = in.count(); left > 0; left--) {
      WatchEntry watch = watch(in, version);
      watches.put(watch.coverage().watch(), watch);
    }
    // Before format 4, preludes left out who had heard from within a gap.
    if (version == 1 || (version < 4 && hiddenThrough > 0)) {
      histories.forEach((id, h) -> untraced.merge(id, h.cutoff().time(), Math::max));
    }
    if (version == 1) {
      counts = new Counts(formatOne.size(), List.of(), Counts.Ages.ALL_YOUNG, formatOne);
    }
    return new Contents(
        version >= 3,
        hiddenThrough,
        unnamedLosses,
        untraced,
        keepsFirstNews,
        counts,
        histories,
        watches,
        version < 7 ? Forgotten.NOBODY : Forgotten.read(in));
  }

  /** Format 1 has the table's place where a later one has its number, so this gives it one. */
  private static long formatOneTable(Unpacking in, long base, Map<Long, FormatOneTable> tables) {
    long number = tables.size();
    tables.put(number, new FormatOneTable(base, in.number(), in.count()));
    return number;
  }

  private static void put(Packing out, CountLayer layer) {
    out.number(layer.base()).number(layer.at()).number(layer.blocks());
    out.number(layer.firstHistory()).number(layer.lastHistory());
  }

  private static Counts counts(Unpacking in, long own, long version) {
    long tables = in.number();
    List<CountLayer> layers = new ArrayList<>();
    for (int left = in.count(); left > 0; left--) {
      long stored = in.number();
      long base = stored == CountLayer.OWN_BASE ? own : stored;
      layers.add(new CountLayer(base, in.number(), in.number(), in.number(), in.number()));
    }
    var ages =
        version < 5 ? Counts.Ages.ALL_YOUNG : new Counts.Ages(in.count(), in.signed(), in.flag());
    return new Counts(tables, layers, ages, Map.of());
  }

  private static void put(Packing out, HistoryEntry entry) {
    Cutoff cutoff = entry.cutoff();
    out.number(cutoff.history()).text(cutoff.process()).number(cutoff.offset());
    out.number(cutoff.time()).number(cutoff.position()).signed(cutoff.wall());
    out.number(cutoff.lastEvent()).number(entry.preludeAt()).number(entry.preludeBytes());
    out.number(entry.tables().size());
    entry.tables().forEach((shape, table) -> out.text(shape).number(table));
    out.number(entry.omitted().length);
    Arrays.stream(entry.omitted()).forEach(out::number);
    BitSet abridged = entry.abridged();
    out.flag(abridged != null);
    if (abridged != null) {
      out.number(abridged.cardinality());
      abridged.stream().forEach(out::number);
    }
    FirstHolds first = entry.firstHolds();
    out.flag(first != null);
    if (first != null) {
      first.write(out);
    }
    entry.partCounts().write(out);
  }

  private static HistoryEntry history(
      Unpacking in,
      LongSupplier table,
      long version,
      Map<FlagKind, FlagKind> flags,
      Map<String, String> shapes) {
    var cutoff =
        new Cutoff(
            in.number(),
            in.text(),
            in.number(),
            in.number(),
            in.number(),
            in.signed(),
            in.number());
    long preludeAt = in.number();
    int preludeBytes = in.count();
    Map<String, Long> tables = new HashMap<>();
    for (int left = in.count(); left > 0; left--) {
      tables.put(shapes.computeIfAbsent(in.text(), same -> same), table.getAsLong());
    }
    long[] omitted = new long[version < 3 ? 0 : in.count()];
    Arrays.setAll(omitted, index -> in.number());
    BitSet abridged = version >= 6 && in.flag() ? kinds(in) : null;
    FirstHolds first =
        version >= 4 && in.flag()
            ? FirstHolds.read(in, flag -> flags.computeIfAbsent(flag, same -> same))
            : null;
    return new HistoryEntry(
        cutoff,
        preludeAt,
        preludeBytes,
        tables,
        omitted,
        abridged,
        first,
        version >= 6 ? PartCounts.read(in) : PartCounts.NONE);
  }

  private static BitSet kinds(Unpacking in) {
    var kinds = new BitSet();
    for (int left = in.count(); left > 0; left--) {
      kinds.set(in.count());
    }
    return kinds;
  }

  private static void put(Packing out, WatchEntry entry) {
    WatchCoverage coverage = entry.coverage();
    out.number(entry.id()).text(coverage.watch()).text(coverage.condition());
    out.number(coverage.missed().size());
    for (Gap missed : coverage.missed()) {
      out.text(missed.process()).text(missed.reason()).optional(missed.toMicros());
      String history = missed.history();
      out.optional(history == null ? null : HistoryIds.parse(history))
          .optional(missed.fromMicros());
    }
    out.optional(coverage.blindMicros()).flag(coverage.skipped());
    out.number(coverage.vouched().size());
    // FOR_GOOD, which nearly all are, wraps round to one byte.
    coverage.vouched().forEach((id, time) -> out.number(id).number((time + 1) & Long.MAX_VALUE));
    out.number(entry.uncountedByTerm().size());
    entry.uncountedByTerm().forEach(out::number);

    Map<Long, Blindness.Sight> sights = Objects.requireNonNull(entry.firstSights());
    out.number(sights.size());
    sights.forEach((id, sight) -> out.number(id).number(sight.position()).signed(sight.wall()));
  }

  private static Gap located(Gap gap, Unpacking in) {
    Long id = in.optional();
    String history = id == null ? null : HistoryIds.format(id);
    return new Gap(gap.process(), gap.reason(), true, history, in.optional(), gap.toMicros());
  }

  private static WatchEntry watch(Unpacking in, long version) {
    long id = in.number();
    String watch = in.text();
    String condition = in.text();
    // Format 1 has a flag here, which reads as a count of 0 or 1.
    List<Gap> missed = new ArrayList<>();
    for (int left = in.count(); left > 0; left--) {
      Gap gap = Gap.trimmed(in.text(), in.text(), in.optional());
      missed.add(version == 1 ? gap : located(gap, in));
    }
    var coverage =
        new WatchCoverage(
            watch, condition, missed, in.optional(), in.flag(), new Long2LongHashMap(-1));
    for (int left = in.count(); left > 0; left--) {
      coverage.vouched().put(in.number(), (in.number() - 1) & Long.MAX_VALUE);
    }
    List<Long> uncounted = new ArrayList<>();
    for (int left = in.count(); left > 0; left--) {
      uncounted.add(in.number());
    }

    return new WatchEntry(id, coverage, uncounted, version < 6 ? null : sights(in));
  }

  private static Map<Long, Blindness.Sight> sights(Unpacking in) {
    Map<Long, Blindness.Sight> sights = new LinkedHashMap<>();
    for (int left = in.count(); left > 0; left--) {
      sights.put(in.number(), new Blindness.Sight(in.number(), in.signed()));
    }
    return sights;
  }
}
