package io.cutwatch.benchmarks.checker;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** A recording's histories, mapped so that they take no heap. */
final class Histories {
  private final ByteBuffer[] files;

  Histories(Path directory, int processes) throws IOException {
    files = new ByteBuffer[processes];
    for (int process = 0; process < processes; process++) {
      files[process] = map(Recording.history(directory, process));
    }
  }

  static ByteBuffer map(Path path) throws IOException {
    try (FileChannel file = FileChannel.open(path)) {
      return file.map(FileChannel.MapMode.READ_ONLY, 0, file.size());
    }
  }

  int count() {
    return files.length;
  }

  void read(long history, long offset, byte[] into, int length) {
    files[(int) history - 1].get((int) offset, into, 0, length);
  }
}
