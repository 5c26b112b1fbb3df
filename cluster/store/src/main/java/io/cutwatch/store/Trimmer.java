package io.cutwatch.store;

import io.cutwatch.store.HistoryFile.Extent;
import io.cutwatch.wire.Encoder;
import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Gives up the starts of histories, in jobs that the {@link FileKeeper} runs between its own.
 *
 * <p>Where each history of a run now starts is first put on disk. Only then does a copy start
 * there, jumping ahead if it is shorter, so a restart finds the log's bytes after the jump in their
 * place. Last, each file is written again without its start.
 */
final class Trimmer {
  /** Work for the disk, and what follows it on the store's thread. */
  record Task(Worker.Job<Boolean> job, Runnable done) {}

  private static final String NAME = "/trimmed";

  private final Disk disk;
  private final Catalog catalog;
  private final int blockBytes;
  private final Map<String, Map<Long, Long>> requests = new LinkedHashMap<>();
  private final Set<Copy> bloated = new LinkedHashSet<>();

  Trimmer(Disk disk, Catalog catalog, int blockBytes) {
    this.disk = disk;
    this.catalog = catalog;
    this.blockBytes = blockBytes;
  }

  /** Call after the run's manifest has been loaded, and before the log is replayed. */
  static void load(Disk disk, String directory, Catalog catalog) throws IOException {
    Records.readAll(
        disk,
        directory + NAME,
        body -> {
          StoredRun run = catalog.findOrMakeRun(body.text());
          while (body.hasMore()) {
            run.starts.put(body.number(), body.length());
          }
          run.copies.values().forEach(Copy::startWhereTrimmed);
        });
  }

  void request(String run, Map<Long, Long> offsets) {
    requests.put(run, offsets);
  }

  /** {@code moved} hears of each copy whose start has moved. */
  @Nullable Task next(Consumer<Copy> moved) {
    for (String name : List.copyOf(requests.keySet())) {
      StoredRun run = catalog.findOrMakeRun(name);
      Map<Long, Long> offsets = requests.getOrDefault(name, Map.of());
      Map<Long, Long> starts = new HashMap<>(run.starts);
      offsets.forEach((history, at) -> starts.merge(history, at - at % blockBytes, Math::max));
      if (!run.deleted && !starts.equals(run.starts)) {
        return new Task(() -> write(run, starts), () -> apply(run, starts, moved));
      }
      requests.remove(name);
    }
    if (bloated.isEmpty()) {
      return null;
    }
    // A file that cannot be read is left as it is, until the next trim.
    Copy copy = bloated.iterator().next();
    bloated.remove(copy);
    Extent filed = copy.contents.filed();
    boolean deleted = copy.run.deleted;
    return new Task(() -> !deleted && copy.contents.file.shed(filed), () -> {});
  }

  private boolean write(StoredRun run, Map<Long, Long> starts) throws IOException {
    Encoder body = Records.begin(new Encoder()).text(run.name);
    starts.forEach((history, start) -> body.number(history).number(start));
    Records.replace(disk, run.directory, NAME, body);
    disk.syncDirectory("");
    return true;
  }

  private void apply(StoredRun run, Map<Long, Long> starts, Consumer<Copy> moved) {
    run.starts.putAll(starts);
    for (Copy copy : run.copies.values()) {
      if (!run.deleted && copy.startWhereTrimmed()) {
        bloated.add(copy);
        moved.accept(copy);
      }
    }
  }
}
