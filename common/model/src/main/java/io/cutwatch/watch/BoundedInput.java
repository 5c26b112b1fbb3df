package io.cutwatch.watch;

import io.cutwatch.model.BadInputException;
import java.io.IOException;
import java.io.InputStream;
import java.util.function.Supplier;

/** Refuses a stream that is too long, since a pipe's length is not known beforehand. */
final class BoundedInput extends InputStream {
  private final InputStream in;
  private final Supplier<BadInputException> refusal;
  private long bytesLeft;

  BoundedInput(InputStream in, long maxBytes, Supplier<BadInputException> refusal) {
    this.in = in;
    this.refusal = refusal;
    bytesLeft = maxBytes;
  }

  @Override
  public int read() throws IOException {
    byte[] one = new byte[1];
    return read(one, 0, 1) < 0 ? -1 : one[0] & 0xff;
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    int count = in.read(into, offset, length);
    bytesLeft -= Math.max(count, 0);
    if (bytesLeft < 0) {
      throw refusal.get();
    }
    return count;
  }
}
