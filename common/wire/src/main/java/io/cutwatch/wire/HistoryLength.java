package io.cutwatch.wire;

import java.util.ArrayList;
import java.util.List;

/**
 * How far a history goes, as one store or shipper knows it.
 *
 * @param readable a store can serve all bytes before this. A shipper gives 0
 * @param confirmed all bytes before this were confirmed, whoever has them now
 */
public record HistoryLength(long history, long readable, long confirmed) {
  /** So many take at most a few hundred KiB, in a frame or in the ledger's log. */
  public static final int MAX_PER_MESSAGE = 20_000;

  /** Lengths in the order of their ids take about seven bytes each. It is a stored format. */
  public static byte[] pack(List<HistoryLength> lengths) {
    var out = new Encoder();
    long last = 0;
    for (HistoryLength each : lengths) {
      out.signed(each.history - last).number(each.confirmed).number(each.confirmed - each.readable);
      last = each.history;
    }
    return out.toBytes();
  }

  /** Throws a {@link MalformedException} unless the bytes are such as {@link #pack} makes. */
  public static List<HistoryLength> unpack(byte[] packed) {
    List<HistoryLength> lengths = new ArrayList<>();
    long history = 0;
    for (var in = new Decoder(packed); in.hasMore(); ) {
      history = Decoder.checkRange(history + in.signed(), Decoder.MAX_HISTORY_ID);
      long confirmed = in.length();
      long readable = confirmed - Decoder.checkRange(in.number(), confirmed);
      lengths.add(new HistoryLength(history, readable, confirmed));
    }
    return lengths;
  }

  /** Cuts them into messages: at least one, even if there are none. */
  public static List<List<HistoryLength>> inParts(List<HistoryLength> lengths) {
    List<List<HistoryLength>> parts = new ArrayList<>();
    for (int from = 0; from == 0 || from < lengths.size(); from += MAX_PER_MESSAGE) {
      parts.add(lengths.subList(from, Math.min(lengths.size(), from + MAX_PER_MESSAGE)));
    }
    return parts;
  }
}
