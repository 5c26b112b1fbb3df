package io.cutwatch.node.handover;

import io.cutwatch.ledger.Command;
import io.cutwatch.ledger.LedgerView;
import io.cutwatch.store.bytes.Copy;
import io.cutwatch.wire.HistoryLength;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * What the nodes that answer have of a run, against what the ledger says must exist.
 *
 * @param confirmed the ledger's lengths from before the nodes were asked, so that no byte is missed
 *     that was merely on its way
 * @param copies of each history, on any node
 */
public record Remains(String run, Map<Long, Long> confirmed, Map<Long, List<Copy>> copies) {
  /** {@code nodes} asks for each node's copies of the run. */
  public static Remains survey(
      LedgerView ledger, String run, Supplier<Collection<List<Copy>>> nodes) {
    Map<Long, Long> confirmed = ledger.confirmedLengths(run);
    return new Remains(
        run,
        confirmed,
        nodes.get().stream().flatMap(List::stream).collect(Collectors.groupingBy(Copy::history)));
  }

  /** The histories that lack confirmed bytes, each with how far it goes before the first. */
  public SortedMap<Long, Long> cutShort() {
    SortedMap<Long, Long> kept = new TreeMap<>();
    confirmed.forEach(
        (history, length) -> {
          long joint = jointLength(history);
          if (joint < length) {
            kept.put(history, joint);
          }
        });
    return kept;
  }

  /** The first byte of the history that no node has. */
  public long jointLength(long history) {
    return Copy.jointLength(copies.getOrDefault(history, List.of()));
  }

  /** Of the lost histories, from the first byte that no node has to the last that any has. */
  public long bytesCutOff(LedgerView ledger) {
    return copies.entrySet().stream()
        .filter(each -> ledger.isLost(run, each.getKey()))
        .mapToLong(
            each ->
                each.getValue().stream().mapToLong(Copy::end).max().orElse(0)
                    - jointLength(each.getKey()))
        .sum();
  }

  /** Brings the ledger up to date, as a loss should count from the end of what the stores have. */
  public List<Command> recording(LedgerView ledger, String node) {
    List<HistoryLength> lengths = new ArrayList<>();
    new TreeMap<>(copies)
        .forEach(
            (history, all) -> {
              long length = all.stream().mapToLong(Copy::length).max().orElse(0);
              lengths.add(new HistoryLength(history, length, length));
            });
    return Command.RecordLengths.inParts(node, Map.of(run, ledger.unrecorded(run, lengths)), null);
  }

  /** Gives up what is missing of the histories that are lost. Call it once their losses are in. */
  public List<Command> writingOff(LedgerView ledger) {
    Map<Long, Long> lost = ledger.lengthsOfLost(run);
    List<HistoryLength> gone = new ArrayList<>();
    cutShort()
        .forEach(
            (history, kept) -> {
              long length = lost.getOrDefault(history, 0L);
              if (length > kept) {
                gone.add(new HistoryLength(history, kept, length));
              }
            });
    return gone.isEmpty()
        ? List.of()
        : HistoryLength.inParts(gone).stream()
            .<Command>map(part -> new Command.WriteOff(run, HistoryLength.pack(part)))
            .toList();
  }
}
