package io.cutwatch.checker.scratch;

import java.util.List;
import java.util.function.Consumer;

/**
 * A checkpoint of one moment, whose pages are written a few at a time while work goes on. Finish
 * and store one before starting the next. Use it only while no task uses a scratch.
 *
 * <pre>
 * checkpoint:  how many scratches, {@link Regions}, each scratch, the rest
 * </pre>
 */
public final class Snapshot {
  /** About a millisecond's worth. */
  private static final int PAGES_AT_A_TIME = 256;

  private final Regions file;
  private final List<Scratch> scratches;
  private final List<Saver> tables;
  private final Saver heap = new Saver();

  public Snapshot(Regions file, List<Scratch> scratches, Consumer<Saver> rest) {
    this.file = file;
    this.scratches = scratches;
    tables = scratches.stream().map(Scratch::freeze).toList();
    rest.accept(heap);
  }

  /** Returns whether there is more to write. */
  public boolean writeSome() {
    return scratches.stream().anyMatch(scratch -> scratch.writeFrozen(PAGES_AT_A_TIME));
  }

  /** Writes any pages that are left, and returns the rest. Sync the file before storing that. */
  public byte[] finish() {
    scratches.forEach(scratch -> scratch.writeFrozen(Integer.MAX_VALUE));
    Saver out = new Saver().put(scratches.size());
    file.save(out);
    for (int i = 0; i < scratches.size(); i++) {
      scratches.get(i).saveFrozen(out);
      out.append(tables.get(i));
    }
    out.append(heap);
    return out.finish();
  }

  public byte[] finishAndSync() {
    byte[] state = finish();
    file.sync();
    return state;
  }
}
