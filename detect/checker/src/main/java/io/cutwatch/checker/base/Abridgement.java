package io.cutwatch.checker.base;

import io.cutwatch.history.HistoryDecoder;
import io.cutwatch.history.HistoryFormat;
import io.cutwatch.watch.FlagName;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Where one prelude may differ from the history that it stands for. It has every record of any
 * other flag, unchanged.
 *
 * @param kinds the flags, by {@link Replay#kind}
 * @param omissions by gauge, as a watch spells it, the positions from which values were left out
 */
record Abridgement(BitSet kinds, Set<FlagKind> flags, Map<String, NavigableSet<Long>> omissions) {
  static final Abridgement NONE = new Abridgement(new BitSet(), Set.of(), Map.of());

  static Abridgement of(Contents.HistoryEntry entry, byte[] prelude) {
    var changed = new BitSet();
    IntStream.range(0, entry.omitted().length)
        .filter(index -> entry.omitted()[index] > 0)
        .forEach(index -> changed.set(index / 2));
    Map<String, NavigableSet<Long>> omissions = new HashMap<>();
    Replay replay = Replay.of(prelude);
    while (replay.next() != HistoryDecoder.INCOMPLETE) {
      if (replay.isChange()) {
        changed.set(replay.kind());
      }
      if (replay.isOmission()) {
        omissions
            .computeIfAbsent(spellGauge(replay), first -> new TreeSet<>())
            .add(replay.record.position());
      }
    }
    // Before format 6, a base proves nothing of a flag that ever changed.
    BitSet kinds = entry.abridged() == null ? changed : entry.abridged();
    return new Abridgement(
        kinds,
        kinds.stream().mapToObj(replay::flagOf).collect(Collectors.toUnmodifiableSet()),
        Map.copyOf(omissions));
  }

  private static String spellGauge(Replay change) {
    FlagKind flag = change.flag();
    return new FlagName(HistoryFormat.shownName(flag.name()), flag.keyed() ? change.key() : null)
        .toString();
  }

  boolean lacksValues(String gauge, long afterPosition, long throughPosition) {
    Long next =
        omissions.getOrDefault(gauge, Collections.emptyNavigableSet()).higher(afterPosition);
    return next != null && next <= throughPosition;
  }
}
