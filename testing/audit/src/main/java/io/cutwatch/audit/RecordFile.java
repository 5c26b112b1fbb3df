package io.cutwatch.audit;

import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;

/**
 * Writes lines in the order given, on a thread of its own. A flood's record grows by about 100 MB a
 * second, and a stream that waited for the file would show that wait as the product's delay.
 */
final class RecordFile {
  private static final double REST_SECONDS = 0.02;

  private final Queue<String> lines = new ConcurrentLinkedQueue<>();
  private final FutureTask<Void> writing;
  private volatile boolean closed;

  RecordFile(Path path) throws IOException {
    Writer file = Files.newBufferedWriter(path);
    writing = new FutureTask<>(() -> writeUntilClosed(file), null);
    Thread thread = new Thread(writing, "record");
    thread.setDaemon(true);
    thread.start();
  }

  /** Never blocks. */
  void add(String line) {
    lines.add(line);
  }

  /** Returns once all that was added is in the file. */
  void close() throws IOException {
    closed = true;
    try {
      writing.get();
    } catch (ExecutionException | InterruptedException e) {
      throw new IOException("the record was not written whole", e);
    }
  }

  private void writeUntilClosed(Writer file) {
    try (file) {
      for (boolean last = false; !last; Time.pass(REST_SECONDS)) {
        last = closed;
        for (String line = lines.poll(); line != null; line = lines.poll()) {
          file.write(line);
        }
        file.flush();
      }
    } catch (IOException | InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }
}
