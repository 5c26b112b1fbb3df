package io.cutwatch.load.shapes;

import io.cutwatch.load.tidewater.Mark;
import io.cutwatch.load.tidewater.Plants;
import io.cutwatch.load.tidewater.Shape;
import io.cutwatch.load.tidewater.Workload;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** The keyed flags of a {@link LockService}, its watches, and the matches that its plants make. */
final class LockWatches implements Plants {
  /** The flags of {@link Shape#QUORUMS}, by their place in {@link #flags}. */
  static final int WRITING = 0;

  static final int READING = 1;
  static final int DRAINING = 2;

  static final String DIRTY_READ = "writing[$key]@$writer AND reading[$key]@$reader";

  private static final int CELL_FLAGS = 9;
  private static final int PLANT_BITS = 23;
  private static final int RANK_BITS = 24;

  /** Holders count their intervals only on the keys that can be planted, to save memory. */
  private static final int KEYS_PER_PLANTABLE = 8;

  private final Workload workload;
  private final Cells cells;
  private final String keyPrefix;

  LockWatches(Workload workload, Cells cells) {
    this.workload = workload;
    this.cells = cells;
    String path = "urn:tidewater:region/eu-west/tenant/" + "ledger/settlement/".repeat(8);
    keyPrefix = path.substring(0, Math.max(0, cells.parameters.keyChars - 2 * Long.BYTES));
  }

  static List<String> flags(Shape shape) {
    return switch (shape) {
      case QUORUMS -> List.of("writing", "reading", "draining");
      case CELLS -> IntStream.range(0, CELL_FLAGS).mapToObj(flag -> "lock-" + flag).toList();
      case FLEET -> Fleet.FLAGS;
      default -> List.of("lock");
    };
  }

  static Map<String, String> broad(Shape shape) {
    Map<String, String> watches = new LinkedHashMap<>();
    if (shape == Shape.QUORUMS) {
      watches.put("double-writing", "writing[$key]@$a AND writing[$key]@$b");
      watches.put("dirty-read", DIRTY_READ);
      watches.put("lost-quorum", "draining[$key]@$a AND draining[$key]@$b AND draining[$key]@$c");
      watches.put(
          "write-over-two-reads",
          "writing[$key]@$writer AND reading[$key]@$a AND reading[$key]@$b");
    } else {
      for (String flag : flags(shape)) {
        watches.put("double-" + flag, flag + "[$key]@$a AND " + flag + "[$key]@$b");
      }
    }
    if (shape != Shape.CELLS) {
      watches.putAll(onPulses(shape == Shape.CHURNING ? "client-*" : "*"));
    }
    return watches;
  }

  static Map<String, String> onPulses(String glob) {
    Map<String, String> watches = new LinkedHashMap<>();
    watches.put("all-idle", "ALL idle@" + glob);
    watches.put("all-flushing", "ALL flushing@" + glob);
    return watches;
  }

  /** Jobs cannot be named, so they have no narrow watches. */
  Map<String, String> all() {
    Shape shape = workload.shape();
    Map<String, String> watches = broad(shape);
    if (shape != Shape.CELLS && shape != Shape.CHURNING) {
      watches.putAll(narrow(workload.narrowWatches(), cells.managersPerCell));
    }
    return watches;
  }

  /**
   * Each names two holders of a hot key that is never planted, of one of a cell's first managers.
   */
  Map<String, String> narrow(int count, int managers) {
    Map<String, String> watches = new LinkedHashMap<>();
    for (int watch = 0; watch < count; watch++) {
      int cell = watch % cells.count;
      int ordinal = watch / cells.count;
      int manager = cell * cells.size + ordinal % managers;
      String term = flags(workload.shape()).get(0) + "[" + keyText(key(manager, 1)) + "]@";
      List<String> names =
          IntStream.range(ordinal, ordinal + 3)
              .mapToObj(at -> cells.name(cells.holder(cell, at % cells.holdersPerCell), 0))
              .toList();
      watches.put(
          "narrow-" + watch,
          term
              + names.get(0)
              + " AND "
              + term
              + names.get(1)
              + " AND NOT flushing@"
              + names.get(2));
    }
    return watches;
  }

  static boolean isPlantable(int rank) {
    return rank % KEYS_PER_PLANTABLE == 0;
  }

  static int plantableRank(int ordinal) {
    return ordinal * KEYS_PER_PLANTABLE;
  }

  /** They repeat only after 14 million. */
  static int unplantableRank(long ordinal) {
    return (int) ((ordinal + ordinal / (KEYS_PER_PLANTABLE - 1) + 1) % (1 << RANK_BITS));
  }

  /** A key is known by its manager, and its rank there. */
  static long key(int manager, int rank) {
    return (long) manager << RANK_BITS | rank;
  }

  /** The same in all marks of a plant, and in no others that are made at about that time. */
  static long subject(long key, int plant) {
    return key << PLANT_BITS | (plant & ((1 << PLANT_BITS) - 1));
  }

  boolean hasLongKeys() {
    return !keyPrefix.isEmpty();
  }

  /** Each step is one-to-one, so no two keys share a number. */
  long keyNumber(long key) {
    long scattered = ((key + workload.seed()) * 0x9e37_79b9_7f4a_7c15L) & ((1L << 40) - 1);
    return scattered ^ (scattered >>> 20);
  }

  String keyText(long key) {
    long number = keyNumber(key);
    return hasLongKeys()
        ? keyPrefix + HexFormat.of().toHexDigits(number * 0xbf58_476d_1ce4_e5b9L)
        : Long.toString(number);
  }

  @Override
  public int marksPerPlant(Mark mark) {
    return workload.shape() == Shape.QUORUMS && mark.flag() == DRAINING ? 3 : 2;
  }

  @Override
  public List<Plant> matches(List<Mark> wholePlant) {
    List<Mark> marks = wholePlant.stream().sorted(Comparator.comparingInt(Mark::flag)).toList();
    String watch = "double-" + flags(workload.shape()).get(marks.get(0).flag());
    List<String> variables = List.of("a", "b", "c");
    if (marks.size() == 3) {
      watch = "lost-quorum";
    } else if (marks.get(0).flag() != marks.get(1).flag()) {
      watch = "dirty-read";
      variables = List.of("writer", "reader");
    }
    return List.of(plant(watch, variables.subList(0, marks.size()), marks));
  }

  /** The variables are those of the first marks' processes. */
  Plant plant(String watch, List<String> variables, List<Mark> marks) {
    Map<String, String> bindings = new HashMap<>();
    bindings.put("key", keyText(marks.get(0).subject() >>> PLANT_BITS));
    for (int at = 0; at < variables.size(); at++) {
      bindings.put(variables.get(at), marks.get(at).process());
    }
    return new Plant(watch, bindings, marks);
  }
}
