package io.cutwatch.store;

import io.cutwatch.store.HistoryFile.Extent;
import io.cutwatch.wire.Encoder;
import java.io.IOException;
import java.util.List;

/**
 * The file that says how much of each history file of a run is safe. It is replaced whole, after
 * those files are synced. Without it the files count as empty, and peers fill them again.
 */
final class Manifest {
  record Entry(long history, Extent filed, long confirmed) {}

  private static final String NAME = "/manifest";

  private Manifest() {}

  static void write(Disk disk, StoredRun run, List<Entry> entries) throws IOException {
    Encoder body = Records.begin(new Encoder()).text(run.name);
    for (Entry entry : entries) {
      body.number(entry.history()).number(entry.confirmed());
      body.number(entry.filed().length()).signed(entry.filed().lastChecksum());
    }
    Records.replace(disk, run.directory, NAME, body);
  }

  static void load(Disk disk, String directory, Catalog catalog) throws IOException {
    // After a crash of the process alone, what is visible may not be on the disk yet.
    disk.syncDirectory(directory);
    Records.readAll(
        disk,
        directory + NAME,
        body -> {
          String run = body.text();
          while (body.hasMore()) {
            Copy copy = catalog.copy(run, body.number());
            copy.confirmed = body.length();
            copy.contents.setFiled(new Extent(body.length(), (int) body.signed()));
          }
        });
  }
}
