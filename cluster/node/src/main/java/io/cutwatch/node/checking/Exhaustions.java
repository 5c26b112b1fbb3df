package io.cutwatch.node.checking;

import io.cutwatch.ledger.Run;
import io.cutwatch.os.CheckedFile;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * How often a job has exhausted this node's heap, kept on disk since the node ends each time. The
 * count lapses when the heap has grown, or one of the run's watches has gone. For the job's thread.
 */
public final class Exhaustions {
  private static final System.Logger LOG = System.getLogger(Exhaustions.class.getName());

  /** The first may be bad luck, such as a large request that ended while the job was weighed. */
  private static final int TOO_MANY = 2;

  /** The run had so many watches, of which the last had this id. */
  private record Mark(long count, long heapBytes, long watches, long lastWatchId) {}

  private static final Mark BLANK = new Mark(0, 0, 0, 0);

  private final @Nullable Path file;
  private @Nullable Mark mark;
  private boolean counted;

  /** With no file, nothing outlives the process. */
  Exhaustions(@Nullable Path file) {
    this.file = file;
  }

  boolean areTooMany(Run run, long heapBytes) {
    return count(run, heapBytes) >= TOO_MANY;
  }

  private long count(Run run, long heapBytes) {
    Mark known = mark == null ? read() : mark;
    mark = known;
    boolean stands =
        heapBytes <= known.heapBytes
            && run.watches().stream().filter(w -> w.id() <= known.lastWatchId).count()
                >= known.watches;
    return stands ? known.count : 0;
  }

  /** Counts only the first of a node's life. */
  void add(Run run, long heapBytes) throws IOException {
    if (counted) {
      return;
    }
    long lastId = run.lastWatchId();
    var next = new Mark(count(run, heapBytes) + 1, heapBytes, run.watches().size(), lastId);
    if (file != null) {
      ByteBuffer bytes = ByteBuffer.allocate(4 * Long.BYTES);
      bytes.putLong(next.count).putLong(heapBytes).putLong(next.watches).putLong(lastId);
      Files.createDirectories(file.resolveSibling(""));
      CheckedFile.write(file, bytes.array());
    }
    mark = next;
    counted = true;
  }

  private Mark read() {
    if (file == null || !Files.exists(file)) {
      return BLANK;
    }
    try {
      ByteBuffer bytes = ByteBuffer.wrap(CheckedFile.read(file));
      return new Mark(bytes.getLong(), bytes.getLong(), bytes.getLong(), bytes.getLong());
    } catch (IOException e) {
      LOG.log(Level.WARNING, "Cannot read {0}: {1}", file, e);
      return BLANK;
    }
  }
}
