package io.cutwatch.node;

import io.cutwatch.history.CorruptHistoryException;
import io.cutwatch.history.HistoryDecoder;
import io.cutwatch.ledger.LedgerView;
import io.cutwatch.node.histories.Bases;
import io.cutwatch.node.histories.Histories;
import io.cutwatch.store.bytes.Copy;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Whose each history is. It remembers, or every status would read from each history's file. */
final class ProcessNames {
  private static final int MAX_REMEMBERED = 200_000;

  private final Histories histories;
  private final LedgerView ledger;
  private final Map<Key, String> known = new ConcurrentHashMap<>();

  private record Key(String run, long history) {}

  ProcessNames(Histories histories, LedgerView ledger) {
    this.ledger = ledger;
    this.histories = histories;
  }

  /** Empty while the history's first record is not all here, or if it is damaged. */
  String of(String run, Copy copy) {
    var key = new Key(run, copy.history());
    String name = known.get(key);
    if (name == null) {
      name = read(run, copy);
      name = name.isEmpty() ? ofTrimmed(key) : name;
      if (known.size() >= MAX_REMEMBERED) {
        known.clear();
      }
      if (!name.isEmpty()) {
        known.put(key, name);
      }
    }
    return name;
  }

  /** The base has the names of all whose first record is gone. */
  private String ofTrimmed(Key key) {
    Bases.oldest(ledger, key.run)
        .cutoffs()
        .forEach(cutoff -> known.put(new Key(key.run, cutoff.history()), cutoff.process()));
    return known.getOrDefault(key, "");
  }

  private String read(String run, Copy copy) {
    byte[] start = new byte[(int) Math.min(copy.length(), HistoryDecoder.MAX_RECORD_BYTES)];
    try {
      histories.read(run, copy.history(), 0, start, start.length);
      var decoder = new HistoryDecoder();
      decoder.feed(start, 0, start.length);
      return decoder.next() == HistoryDecoder.INCOMPLETE ? "" : decoder.text().intern();
    } catch (CorruptHistoryException | UncheckedIOException e) {
      return "";
    }
  }
}
