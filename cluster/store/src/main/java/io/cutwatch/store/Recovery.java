package io.cutwatch.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Reads what a disk holds as its store starts: the starts and segments, and then the log. */
final class Recovery {
  private Recovery() {}

  static void load(Disk disk, StoreCatalog catalog, WriteAheadLog log) throws IOException {
    disk.syncDirectory("");
    for (String name : disk.list("")) {
      if (name.startsWith(RunStorage.DIRECTORY_PREFIX)) {
        loadRun(disk, name, catalog);
      }
    }
    new Version1(disk, catalog).migrate();
    log.recover();
  }

  private static void loadRun(Disk disk, String directory, StoreCatalog catalog)
      throws IOException {
    // After a crash of the process alone, what is visible may not be on the disk yet.
    disk.syncDirectory(directory);
    Records.readAll(
        disk,
        directory + RunStorage.STARTS_FILE,
        Records.VERSION,
        0,
        record ->
            catalog.setStarts(catalog.findOrMakeRun(record.text()), RunStorage.readStarts(record)));
    String run = null;
    Map<Integer, List<Segment>> byGroup = new TreeMap<>();
    for (String name : disk.list(directory)) {
      Segment segment = Segment.parse(disk, directory, name);
      if (segment != null) {
        run = run == null ? runOf(disk, segment) : run;
        byGroup.computeIfAbsent(segment.group(), group -> new ArrayList<>()).add(segment);
      }
      if (name.endsWith(Segment.DRAFT_SUFFIX) || (segment != null && run == null)) {
        disk.delete(directory + "/" + name);
      }
    }
    if (run != null) {
      for (Map.Entry<Integer, List<Segment>> group : byGroup.entrySet()) {
        catalog.partition(run, group.getKey()).files.load(group.getValue());
      }
    }
  }

  /** Null if the segment is damaged beyond use. */
  private static @Nullable String runOf(Disk disk, Segment segment) throws IOException {
    try {
      return SegmentDirectory.load(disk, segment).run;
    } catch (DamageException e) {
      return null;
    }
  }
}
