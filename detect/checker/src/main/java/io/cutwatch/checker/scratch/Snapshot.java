package io.cutwatch.checker.scratch;

import io.cutwatch.checker.PageFile;
import java.util.List;
import java.util.function.Consumer;

/**
 * A checker's state at one moment. The pages that have changed since the last are written a few at
 * a time, while work goes on. Finish and store one before starting the next. Use it only while no
 * task uses a scratch.
 *
 * <pre>
 * state:  how many pagers, each {@link Pager}, the rest
 * </pre>
 */
public final class Snapshot {
  /** About a millisecond's worth. */
  private static final int PAGES_AT_A_TIME = 128;

  private final PageFile file;
  private final List<Pager> pagers;
  private final Saver heap = new Saver();

  Snapshot(PageFile file, List<Pager> pagers, Consumer<Saver> rest) {
    this.file = file;
    this.pagers = pagers;
    pagers.forEach(Pager::freeze);
    rest.accept(heap);
  }

  /** Returns whether there is more to write. */
  public boolean writeSome() {
    return pagers.stream().anyMatch(pager -> pager.writeFrozen(PAGES_AT_A_TIME));
  }

  /** Writes any pages that are left, and returns the state. Sync the file before storing that. */
  public byte[] finish() {
    Saver out = new Saver().put(pagers.size());
    pagers.forEach(pager -> pager.saveFrozen(out));
    out.append(heap);
    return out.finish();
  }

  public byte[] finishAndSync() {
    byte[] state = finish();
    file.sync();
    return state;
  }
}
