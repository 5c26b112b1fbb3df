package io.cutwatch.checker.base;

import static io.cutwatch.history.HistoryFormat.NO_WALL;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutwatch.model.ForgottenIds;
import io.cutwatch.watch.Condition;
import io.cutwatch.watch.ConditionParser;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Collectors;
import org.agrona.collections.Hashing;

/**
 * All that a base has of the processes that its run has forgotten. It has a bound, however many
 * they are. See journal/forgetting-processes.md.
 */
public final class Forgotten {
  private static final int FILTER_BITS = 16 * ForgottenIds.KEPT;

  static final Forgotten NOBODY = new Forgotten(0, 0, NO_WALL, 0, NO_WALL, List.of(), Map.of());

  /** What they add to one term of a watch. */
  public record Totals(long held, long raisedTwice) {
    static final Totals NONE = new Totals(0, 0);

    Totals plus(Totals more) {
      return new Totals(held + more.held, raisedTwice + more.raisedTwice);
    }
  }

  /** Those that one base forgot: their ids in order, and the hashes of their names. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Batch(long[] ids, long[] names, long latestWall) {}

  private final long generation;
  private final long latestTime;
  private final long latestWall;
  private final long bytes;
  private final long unnamedThroughWall;
  private final List<Batch> batches;

  /** A base asks of every peer of every history, and this spares most of them the searches. */
  private final BitSet filter = new BitSet();

  /** By the text of a watch's condition, for each of its recorded terms. */
  private final Map<String, List<Totals>> totals;

  private final Map<Condition, List<Totals>> totalsByCondition = new HashMap<>();

  private Forgotten(
      long generation,
      long latestTime,
      long latestWall,
      long bytes,
      long unnamedThroughWall,
      List<Batch> batches,
      Map<String, List<Totals>> totals) {
    this.generation = generation;
    this.latestTime = latestTime;
    this.latestWall = latestWall;
    this.bytes = bytes;
    this.unnamedThroughWall = unnamedThroughWall;
    this.batches = batches;
    batches.forEach(batch -> Arrays.stream(batch.ids).forEach(id -> filter.set(bitOf(id))));
    this.totals = totals;
    totals.forEach((text, own) -> totalsByCondition.put(ConditionParser.parse(text), own));
  }

  /** With the whole histories that the base of this number forgets, and the new totals. */
  Forgotten and(long base, Collection<Cutoff> ends, Map<String, List<Totals>> newTotals) {
    List<Cutoff> sorted = ends.stream().sorted(Comparator.comparingLong(Cutoff::history)).toList();
    var batch =
        new Batch(
            sorted.stream().mapToLong(Cutoff::history).toArray(),
            sorted.stream().mapToLong(end -> hashOf(end.process())).toArray(),
            sorted.stream().mapToLong(Cutoff::wall).max().orElseThrow());
    List<Batch> all = new ArrayList<>(batches);
    all.add(batch);
    int expired = ForgottenIds.expired(all, each -> each.ids.length);
    return new Forgotten(
        base,
        sorted.stream().mapToLong(Cutoff::time).reduce(latestTime, Math::max),
        Math.max(latestWall, batch.latestWall),
        bytes + sorted.stream().mapToLong(Cutoff::offset).sum(),
        all.stream()
            .limit(expired)
            .mapToLong(Batch::latestWall)
            .reduce(unnamedThroughWall, Math::max),
        List.copyOf(all.subList(expired, all.size())),
        newTotals);
  }

  private static int bitOf(long history) {
    return Math.floorMod(Hashing.hash(history), FILTER_BITS);
  }

  private static long hashOf(String process) {
    UUID digest = UUID.nameUUIDFromBytes(process.getBytes(UTF_8));
    return digest.getMostSignificantBits() ^ digest.getLeastSignificantBits();
  }

  public boolean isEmpty() {
    return generation == 0;
  }

  /** The number of the last base that forgot any, or 0. */
  public long generation() {
    return generation;
  }

  /** Whether it is among the latest, whose ids are kept. */
  public boolean has(long history) {
    if (!filter.get(bitOf(history))) {
      return false;
    }
    for (Batch batch : batches) {
      if (Arrays.binarySearch(batch.ids, history) >= 0) {
        return true;
      }
    }
    return false;
  }

  /** A map by history, without these. */
  <T> Map<Long, T> strikeFrom(Map<Long, T> all) {
    if (isEmpty()) {
      return all;
    }
    Map<Long, T> rest = new TreeMap<>(all);
    rest.keySet().removeIf(this::has);
    return rest;
  }

  /** Whether a history that was alive at this time may be one whose id is no longer kept. */
  public boolean mayHaveUnnamed(long wallMicros) {
    return unnamedThroughWall != NO_WALL && wallMicros <= unnamedThroughWall;
  }

  /** Those of these names that none of the latest had. */
  public List<String> lacking(List<String> processes) {
    if (isEmpty() || processes.isEmpty()) {
      return processes;
    }
    Set<Long> names =
        batches.stream()
            .flatMapToLong(batch -> Arrays.stream(batch.names))
            .boxed()
            .collect(Collectors.toSet());
    return processes.stream().filter(name -> !names.contains(hashOf(name))).toList();
  }

  /** No stamp of theirs is later. */
  public long latestTime() {
    return latestTime;
  }

  long latestWall() {
    return latestWall;
  }

  /** The length of all their histories. */
  public long bytes() {
    return bytes;
  }

  /** For a recorded term, by its place. It leaves out those that went before the watch came. */
  public Totals totalsOf(Condition condition, int term) {
    List<Totals> all = totalsByCondition.get(condition);
    return all == null ? Totals.NONE : all.get(term);
  }

  void write(Packing out) {
    out.number(generation).number(latestTime).signed(latestWall).number(bytes);
    out.signed(unnamedThroughWall).number(batches.size());
    for (Batch batch : batches) {
      out.signed(batch.latestWall).number(batch.ids.length);
      for (int i = 0; i < batch.ids.length; i++) {
        out.number(batch.ids[i] - (i == 0 ? 0 : batch.ids[i - 1]))
            .fixed(batch.names[i], Long.BYTES);
      }
    }
    out.number(totals.size());
    totals.forEach(
        (condition, terms) -> {
          out.text(condition).number(terms.size());
          terms.forEach(term -> out.number(term.held).number(term.raisedTwice));
        });
  }

  static Forgotten read(Unpacking in) {
    return new Forgotten(
        in.number(), in.number(), in.signed(), in.number(), in.signed(), batches(in), totals(in));
  }

  private static List<Batch> batches(Unpacking in) {
    List<Batch> batches = new ArrayList<>();
    for (int left = in.count(); left > 0; left--) {
      long wall = in.signed();
      long[] ids = new long[in.count()];
      long[] names = new long[ids.length];
      for (int i = 0; i < ids.length; i++) {
        ids[i] = in.number() + (i == 0 ? 0 : ids[i - 1]);
        names[i] = in.fixed(Long.BYTES);
      }
      batches.add(new Batch(ids, names, wall));
    }
    return batches;
  }

  private static Map<String, List<Totals>> totals(Unpacking in) {
    Map<String, List<Totals>> totals = new TreeMap<>();
    for (int left = in.count(); left > 0; left--) {
      List<Totals> terms = new ArrayList<>();
      totals.put(in.text(), terms);
      for (int more = in.count(); more > 0; more--) {
        terms.add(new Totals(in.number(), in.number()));
      }
    }
    return totals;
  }
}
