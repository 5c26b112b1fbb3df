package io.cutwatch.checker.base;

import java.util.function.Consumer;

/** Where the bytes of a new base go, and how many have gone. */
final class Output {
  private final Consumer<byte[]> sink;
  private long offset;

  Output(Consumer<byte[]> sink) {
    this.sink = sink;
  }

  long offset() {
    return offset;
  }

  void write(byte[] bytes) {
    sink.accept(bytes);
    offset += bytes.length;
  }
}
