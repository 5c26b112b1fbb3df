package io.cutwatch.checker.scratch;

import java.util.function.Consumer;

/**
 * A checkpoint of one moment, whose pages are written a few at a time while work goes on. Finish
 * and store one before starting the next. For the thread that uses the scratch.
 */
public final class Snapshot {
  /** About a millisecond's worth. */
  private static final int PAGES_AT_A_TIME = 256;

  private final Scratch scratch;
  private final Saver heap = new Saver();

  /** What {@code rest} saves is to be loaded after {@link Scratch#load}. */
  public Snapshot(Scratch scratch, Consumer<Saver> rest) {
    this.scratch = scratch;
    scratch.freeze(heap);
    rest.accept(heap);
  }

  /** Returns whether there is more to write. */
  public boolean writeSome() {
    return scratch.writeFrozen(PAGES_AT_A_TIME);
  }

  /** Writes any pages that are left, and returns the rest. Sync the file before storing that. */
  public byte[] finish() {
    Saver out = new Saver();
    scratch.saveFrozen(out);
    out.append(heap);
    return out.finish();
  }

  public byte[] finishAndSync() {
    byte[] state = finish();
    scratch.sync();
    return state;
  }
}
