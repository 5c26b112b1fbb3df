package io.cutwatch.http.servlet;

import io.cutwatch.http.internal.Incoming;
import java.io.BufferedReader;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Reads nothing ahead, since a later dispatch or an outer filter goes on with the same reader. */
final class AcceptingReader extends BufferedReader {
  final BufferedReader reader;
  private final Incoming request;

  AcceptingReader(BufferedReader reader, Incoming request) {
    super(reader, 1);
    this.reader = reader;
    this.request = request;
  }

  @Override
  public int read() throws IOException {
    return request.read(reader::read);
  }

  @Override
  public int read(char[] text, int offset, int length) throws IOException {
    return request.read(() -> reader.read(text, offset, length));
  }

  @Override
  public @Nullable String readLine() throws IOException {
    return request.read(reader::readLine);
  }

  @Override
  public long skip(long count) throws IOException {
    return request.read(() -> reader.skip(count));
  }

  @Override
  public boolean ready() throws IOException {
    return request.read(reader::ready);
  }

  @Override
  public boolean markSupported() {
    return reader.markSupported();
  }

  @Override
  public void mark(int limit) throws IOException {
    reader.mark(limit);
  }

  @Override
  public void reset() throws IOException {
    reader.reset();
  }

  @Override
  public void close() throws IOException {
    request.drain(reader::close);
  }
}
