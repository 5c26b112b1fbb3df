package io.cutwatch.checker.base;

import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Merges {@link CountLayer}s, so that a look-up has few to search. */
final class LayerMerger {
  /** A layer is merged once the smaller ones have this many times its size, all together. */
  private static final int MERGE_RATIO = 2;

  /** A larger merge waits for the layers of so many bases. Most are forgotten before that. */
  private static final long CHEAP_BYTES = 8L << 20;

  private static final int BASES_IN_A_COSTLY_MERGE = 6;

  private final BaseBytes bytes;
  private final Output out;

  LayerMerger(BaseBytes bytes, Output out) {
    this.bytes = bytes;
    this.out = out;
  }

  /** These layers and the changes, with the smaller ones merged. */
  List<CountLayer> mergeSmaller(
      List<CountLayer> written, CountBuffer changes, Predicate<CountLayer.Cursor> stays) {
    var last = new Unwritten(changes);
    List<CountLayer> layers = new ArrayList<>(written);
    layers.sort(Comparator.comparingLong(CountLayer::blocks).reversed());
    int spared = 0;
    while (spared < layers.size() && !isDue(layers.subList(spared, layers.size()), last.layer)) {
      spared++;
    }
    List<CountLayer> smaller = layers.subList(spared, layers.size());
    List<CountLayer> merged = merge(smaller, last, stays);
    smaller.clear();
    layers.addAll(merged);
    return layers;
  }

  /** One layer for all, or none if no entry stays. */
  List<CountLayer> mergeAll(
      List<CountLayer> written, CountBuffer changes, Predicate<CountLayer.Cursor> stays) {
    return merge(written, new Unwritten(changes), stays);
  }

  private static boolean isDue(List<CountLayer> largestFirst, CountLayer changes) {
    long largest = largestFirst.get(0).blocks();
    long others =
        changes.blocks() + largestFirst.stream().mapToLong(CountLayer::blocks).sum() - largest;
    return MERGE_RATIO * largest <= others
        && (CountLayer.bytesOf(largestFirst) <= CHEAP_BYTES
            || largestFirst.stream().mapToLong(CountLayer::base).distinct().count()
                >= BASES_IN_A_COSTLY_MERGE);
  }

  private List<CountLayer> merge(
      List<CountLayer> written, Unwritten last, Predicate<CountLayer.Cursor> stays) {
    var heads = new PriorityQueue<CountLayer.Cursor>(Comparator.comparingLong(head -> head.hash));
    Stream.concat(written.stream().map(layer -> layer.scan(bytes)), Stream.of(last.scan()))
        .filter(head -> head.next())
        .forEach(heads::add);
    long at = out.offset();
    var writer = new CountLayer.Writer(out::write);
    for (CountLayer.Cursor head = heads.poll(); head != null; head = heads.poll()) {
      if (stays.test(head)) {
        writer.add(head.chunk, head.from, head.to, head.count);
      }
      if (head.next()) {
        heads.add(head);
      }
    }
    var merged =
        new CountLayer(
            CountLayer.OWN_BASE,
            at,
            writer.finish(),
            written.stream()
                .mapToLong(CountLayer::firstHistory)
                .reduce(last.layer.firstHistory(), Math::min),
            written.stream()
                .mapToLong(CountLayer::lastHistory)
                .reduce(last.layer.lastHistory(), Math::max));
    return merged.blocks() == 0 ? List.of() : List.of(merged);
  }

  /** Changes as a layer in the heap. */
  private static final class Unwritten {
    final CountLayer layer;
    private final byte[] blocks;

    Unwritten(CountBuffer changes) {
      var sink = new ByteArrayOutputStream();
      layer = changes.writeLayer(0, sink::writeBytes);
      blocks = sink.toByteArray();
    }

    CountLayer.Cursor scan() {
      return layer.scan(
          (base, at, length) -> Arrays.copyOfRange(blocks, (int) at, (int) at + length));
    }
  }
}
