package io.cutwatch.wire;

import java.util.ArrayList;
import java.util.List;

/**
 * Consecutive pages of a stream, perhaps none. Its encoding is part of the store's log too.
 *
 * @param confirmed the pages before this number are known to be confirmed
 * @param first the number of the first page, counting from 0
 */
public record Stretch(StreamId stream, long confirmed, long first, List<Page> pages) {
  /** The number after that of its last page. */
  public long end() {
    return first + pages.size();
  }

  /** The length of all its pages. */
  public long bytes() {
    long bytes = 0;
    for (int i = 0; i < pages.size(); i++) {
      bytes += pages.get(i).length();
    }
    return bytes;
  }

  public Stretch after(Page.Transit transit) {
    List<Page> timed = new ArrayList<>(pages.size());
    for (int i = 0; i < pages.size(); i++) {
      timed.add(new Page(pages.get(i).bytes(), pages.get(i).length(), transit));
    }
    return new Stretch(stream, confirmed, first, timed);
  }

  public void write(Encoder out) {
    stream.write(out);
    out.number(confirmed).number(first).number(pages.size());
    for (int i = 0; i < pages.size(); i++) {
      out.bytes(pages.get(i).bytes(), 0, pages.get(i).length());
    }
  }

  public static Stretch read(Decoder in) {
    return new Stretch(StreamId.read(in), in.length(), in.length(), in.listOf(Stretch::page));
  }

  /** Passes over one, and copies no page. */
  public static void skip(Decoder in) {
    StreamId.read(in);
    in.length();
    in.length();
    in.list(in::skip);
  }

  static Page page(Decoder in) {
    byte[] bytes = in.bytes();
    return new Page(bytes, bytes.length);
  }
}
