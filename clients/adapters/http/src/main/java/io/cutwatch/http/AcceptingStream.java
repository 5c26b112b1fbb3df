package io.cutwatch.http;

import java.io.IOException;
import java.io.InputStream;

/** Accepts a body's stamp before a read returns. Skips and transfers are reads too. */
final class AcceptingStream extends InputStream {
  private final InputStream body;
  private final Runnable accept;

  AcceptingStream(InputStream body, Runnable accept) {
    this.body = body;
    this.accept = accept;
  }

  @Override
  public int read() throws IOException {
    try {
      return body.read();
    } finally {
      accept.run();
    }
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    try {
      return body.read(into, offset, length);
    } finally {
      accept.run();
    }
  }

  @Override
  public int available() throws IOException {
    return body.available();
  }

  @Override
  public void close() throws IOException {
    body.close();
  }
}
