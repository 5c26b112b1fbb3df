package io.cutwatch.watch;

import java.io.IOException;
import java.io.InputStream;
import java.util.function.LongConsumer;

/** Gives at most one line at each read, so that it knows the line that a decoder chokes on. */
final class LineFeeder extends InputStream {
  private final InputStream in;
  private final LongConsumer bytesSoFar;
  private final byte[] buffer = new byte[1 << 16];
  private int at;
  private int limit;
  private long total;
  private long line;
  private boolean lineEnded = true;

  LineFeeder(InputStream in, LongConsumer bytesSoFar) {
    this.in = in;
    this.bytesSoFar = bytesSoFar;
  }

  /** That of the last byte given, from 1. */
  long line() {
    return line;
  }

  @Override
  public int read() throws IOException {
    byte[] one = new byte[1];
    return read(one, 0, 1) < 0 ? -1 : one[0] & 0xff;
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    if (at == limit) {
      at = 0;
      limit = in.readNBytes(buffer, 0, buffer.length);
      total += limit;
      bytesSoFar.accept(total);
      if (limit == 0) {
        return -1;
      }
    }
    line += lineEnded ? 1 : 0;
    lineEnded = false;
    int count = 0;
    for (; count < length && at < limit && !lineEnded; count++) {
      lineEnded = buffer[at] == '\n';
      into[offset + count] = buffer[at++];
    }
    return count;
  }
}
