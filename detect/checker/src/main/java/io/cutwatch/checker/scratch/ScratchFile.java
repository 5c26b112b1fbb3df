package io.cutwatch.checker.scratch;

import io.cutwatch.checker.PageFile;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;

/** Divides one {@link PageFile} among the scratches of several pagers, which may run at once. */
public final class ScratchFile {
  private final PageFile pages;
  private final List<Pager> pagers = new ArrayList<>();
  private final BitSet parts = new BitSet();

  public ScratchFile(PageFile pages) {
    this.pages = pages;
    parts.set(0);
  }

  /** The pager may use {@code memoryBytes}, and whatever it can get of the spare. */
  public Pager newPager(long memoryBytes, SpareMemory spare) {
    var pager = new Pager(this, memoryBytes, spare);
    pagers.add(pager);
    return pager;
  }

  /** In the order in which they were made. */
  public List<Pager> pagers() {
    return pagers;
  }

  /** Starts a snapshot of this moment. {@code rest} saves what is in the heap. */
  public Snapshot snapshot(Consumer<Saver> rest) {
    return new Snapshot(pages, pagers, rest);
  }

  /** Call once the file has as many pagers as the snapshot, and before they have any scratch. */
  public void load(Loader in) {
    pagers.forEach(pager -> pager.load(in));
    pages.keepOnly(parts::get);
  }

  /** The latest snapshot is stored, and nobody will read an earlier one again. */
  public void releaseOlderSnapshots() {
    pagers.forEach(Pager::releaseOlderSnapshots);
  }

  PageFile pages() {
    return pages;
  }

  synchronized int takePart() {
    int part = parts.nextClearBit(0);
    parts.set(part);
    return part;
  }

  synchronized void tookPart(int part) {
    parts.set(part);
  }

  synchronized void giveBackPart(int part, boolean written) {
    parts.clear(part);
    if (written) {
      pages.keepOnly(parts::get);
    }
  }
}
