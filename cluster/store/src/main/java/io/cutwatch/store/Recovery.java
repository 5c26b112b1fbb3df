package io.cutwatch.store;

import java.io.IOException;
import java.util.List;

/** Reads what a disk holds as its store starts: the manifests, then the log. */
final class Recovery {
  private Recovery() {}

  static void load(Disk disk, Catalog catalog, WriteAheadLog log) throws IOException {
    disk.syncDirectory("");
    List<String> names = disk.list("");
    for (String name : names) {
      if (name.startsWith(StoredRun.DIRECTORY_PREFIX)) {
        Manifest.load(disk, name, catalog);
        Trimmer.load(disk, name, catalog);
        catalog.listFiles(name);
      }
    }
    for (String name : names) {
      if (name.matches(WriteAheadLog.FILE_PREFIX + "[0-9]{12}")) {
        log.recover(name);
      }
    }
    for (Copy copy : catalog.copies()) {
      HistoryFile file = copy.contents.file;
      HistoryFile.Extent filed = copy.contents.filed();
      copy.synced = copy.contents.length();
      copy.damagedAt = file.findTruncation(filed);
      // Only bytes that could still confirm something are checked now. The scrubber does the rest.
      if (copy.confirmed < filed.length()) {
        copy.damagedAt =
            Math.min(copy.damagedAt, file.findDamage(filed, copy.confirmed, filed.length()));
      }
    }
  }
}
