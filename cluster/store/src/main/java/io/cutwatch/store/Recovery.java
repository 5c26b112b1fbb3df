package io.cutwatch.store;

import io.cutwatch.store.disk.DamageException;
import io.cutwatch.store.disk.Disk;
import io.cutwatch.store.disk.Records;
import io.cutwatch.store.partitions.RunStorage;
import io.cutwatch.store.partitions.Segment;
import io.cutwatch.store.partitions.SegmentDirectory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads what a disk holds as its store starts: the starts and segments, and then the log. */
final class Recovery {
  private static final Logger LOG = LoggerFactory.getLogger(Recovery.class);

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
    for (Stream stream : catalog.streams()) {
      stream
          .stretch(stream.handed(), stream.next(), Long.MAX_VALUE)
          .pages()
          .forEach(page -> stream.partition.recovered.add(stream.id, page));
    }
  }

  private static void loadRun(Disk disk, String directory, StoreCatalog catalog)
      throws IOException {
    // After a crash of the process alone, what is visible may not be on the disk yet.
    disk.syncDirectory(directory);
    loadStarts(disk, directory, catalog);
    String run = null;
    Map<Integer, List<Segment>> byGroup = new TreeMap<>();
    List<String> names = disk.list(directory);
    names.forEach(name -> catalog.setAside.recover(directory, name));
    for (String name : names) {
      Segment segment = Segment.parse(disk, directory, name);
      if (segment != null) {
        try {
          run = run == null ? SegmentDirectory.load(disk, segment).run : run;
          byGroup.computeIfAbsent(segment.group(), group -> new ArrayList<>()).add(segment);
        } catch (DamageException e) {
          catalog.setAside.add(segment, e);
        }
      } else if (name.endsWith(Segment.DRAFT_SUFFIX)) {
        disk.delete(directory + "/" + name);
      }
    }
    if (run != null) {
      for (Map.Entry<Integer, List<Segment>> group : byGroup.entrySet()) {
        catalog.partition(run, group.getKey()).files.load(group.getValue());
      }
    }
  }

  private static void loadStarts(Disk disk, String directory, StoreCatalog catalog)
      throws IOException {
    try {
      Records.readAll(
          disk,
          directory + RunStorage.STARTS_FILE,
          Records.VERSION,
          0,
          record ->
              catalog.setStarts(
                  catalog.findOrMakeRun(record.text()), RunStorage.readStarts(record)));
    } catch (DamageException e) {
      LOG.warn("{}. The ledger has the starts too", e.getMessage());
    }
  }
}
