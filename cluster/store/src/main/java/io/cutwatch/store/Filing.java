package io.cutwatch.store;

import io.cutwatch.store.HistoryFile.Extent;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** One move of synced bytes from memory into the history files, after which old log can go. */
final class Filing {
  private static final class Item {
    final Copy copy;
    final Contents.Snapshot before;
    final int newBytes;
    final long confirmed;
    Extent after;

    Item(Copy copy) {
      this.copy = copy;
      before = copy.contents.snapshot();
      newBytes = (int) (copy.synced - before.filed().length());
      confirmed = copy.confirmed;
      after = before.filed();
    }
  }

  private final Disk disk;
  private final List<WriteAheadLog.Segment> segments;
  private final Map<StoredRun, List<Item>> runs = new LinkedHashMap<>();

  /** Takes note of what to write, on the store's thread. */
  Filing(Disk disk, Catalog catalog, List<WriteAheadLog.Segment> segments, Set<StoredRun> patched) {
    this.disk = disk;
    this.segments = List.copyOf(segments);
    Set<StoredRun> changed = new LinkedHashSet<>(patched);
    for (Copy copy : catalog.copies()) {
      if (copy.synced > copy.contents.filed().length()) {
        changed.add(copy.run);
      }
    }
    for (Copy copy : catalog.copies()) {
      if (changed.contains(copy.run)) {
        runs.computeIfAbsent(copy.run, run -> new ArrayList<>()).add(new Item(copy));
      }
    }
  }

  /** Does the writing, on a worker. */
  Filing write() throws IOException {
    for (Map.Entry<StoredRun, List<Item>> run : runs.entrySet()) {
      List<Item> grown = run.getValue().stream().filter(item -> item.newBytes > 0).toList();
      for (Item item : grown) {
        Contents.Snapshot before = item.before;
        item.after = item.copy.contents.file.append(before.filed(), before.tail(), item.newBytes);
      }
      for (Item item : grown) {
        item.copy.contents.file.sync();
      }
      List<Manifest.Entry> entries =
          run.getValue().stream()
              .map(item -> new Manifest.Entry(item.copy.history, item.after, item.confirmed))
              .toList();
      Manifest.write(disk, run.getKey(), entries);
    }
    disk.syncDirectory("");
    for (WriteAheadLog.Segment segment : segments) {
      disk.delete(WriteAheadLog.SPARE);
      if (segment.reusable() && disk.size(segment.file()) > 0) {
        disk.rename(segment.file(), WriteAheadLog.SPARE);
      }
      disk.delete(segment.file());
    }
    return this;
  }

  /** Frees the memory, back on the store's thread. */
  void apply(WriteAheadLog log) {
    for (List<Item> items : runs.values()) {
      for (Item item : items) {
        if (item.newBytes > 0 && !item.copy.run.deleted) {
          item.copy.contents.setFiled(item.after);
        }
      }
    }
    log.sealed().removeAll(segments);
    log.recountUnfiled();
  }
}
