package io.cutwatch.checker.base;

import io.cutwatch.history.HistoryDecoder;
import io.cutwatch.watch.KeyParts;
import io.cutwatch.watch.Term;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** By flag, a bit for each number of parts that a history's keys in the cut have. */
record PartCounts(Map<String, Integer> byFlag) {
  static final PartCounts NONE = new PartCounts(Map.of());

  /** More than any term has. */
  private static final int MANY = 30;

  PartCounts {
    byFlag = Map.copyOf(byFlag);
  }

  /** For a term whose key has parts. */
  PartsSeen against(Term term) {
    int counts = byFlag.getOrDefault(term.flag(), 0);
    int own = ((KeyParts) Objects.requireNonNull(term.key())).parts().size();
    if (counts == 0) {
      return PartsSeen.NO_KEY;
    }
    return (counts & (1 << own)) != 0 ? PartsSeen.ITS_NUMBER : PartsSeen.ONLY_OTHER_NUMBERS;
  }

  void write(Packing out) {
    out.number(byFlag.size());
    new TreeMap<>(byFlag).forEach((flag, counts) -> out.text(flag).number(counts));
  }

  static PartCounts read(Unpacking in) {
    Map<String, Integer> byFlag = new TreeMap<>();
    for (int left = in.count(); left > 0; left--) {
      byFlag.put(in.text().intern(), (int) in.number());
    }
    return new PartCounts(byFlag);
  }

  /** Adds the keys that one replay raises to those of the parent. */
  static final class Maker {
    private final Map<String, int[]> counts = new TreeMap<>();
    private final ByKind<int[]> byKind =
        new ByKind<>(flag -> counts.computeIfAbsent(flag.name(), first -> new int[1]));

    Maker(PartCounts parent) {
      parent.byFlag.forEach((flag, bits) -> counts.put(flag, new int[] {bits}));
    }

    void takeRaisedKey(Replay raise) {
      HistoryDecoder record = raise.record;
      int length = raise.keyNumber() == HistoryDecoder.TEXT_KEY ? record.keyLength() : 0;
      int parts = 1;
      for (int i = 0; i < length; i++) {
        parts += record.keyBytes()[record.keyOffset() + i] == ',' ? 1 : 0;
      }
      byKind.of(raise)[0] |= 1 << Math.min(parts, MANY);
    }

    PartCounts finish() {
      Map<String, Integer> byFlag = new TreeMap<>();
      counts.forEach((flag, bits) -> byFlag.put(flag, bits[0]));
      return new PartCounts(byFlag);
    }
  }
}
