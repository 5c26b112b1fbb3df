package io.cutwatch.shipper;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutwatch.history.Provenance;
import io.cutwatch.os.Directories;
import io.cutwatch.probe.spool.Host;
import io.cutwatch.probe.spool.Spool;
import io.cutwatch.probe.spool.SpoolEntry;
import io.cutwatch.probe.spool.SpoolReader;
import io.cutwatch.probe.spool.SpoolRun;
import io.cutwatch.probe.spool.SpoolScan;
import io.cutwatch.probe.spool.UnshippedMarks;
import io.cutwatch.wire.IdClaim;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import org.agrona.BufferUtil;
import org.jspecify.annotations.Nullable;

/** The spools under a root directory. */
final class LocalSpools implements Spools {
  private static final int MAX_STALE_MAPPINGS = 5_000;

  /** The mapping of a deleted file keeps its disk space, and so counts as many. */
  private static final int DELETED_MAPPING_WEIGHT = 50;

  /**
   * Further histories cost a little more time and far less memory: see journal/shipper-memory.md.
   */
  private static final int MAX_FULLY_MAPPED = 640;

  private final SpoolRoot root;
  private final Spool spool;
  private final UnshippedMarks marks;
  private final ExcusedMarks excused;
  private final String listedFile;
  private final DirectoryWatch watch;
  private Provenance provenance;
  private List<String> runNames = List.of();
  private int staleMappings;
  private int fullyMapped;

  LocalSpools(SpoolRoot root, String host) {
    listedFile = "listed-" + UUID.nameUUIDFromBytes(host.getBytes(UTF_8));
    this.root = root;
    spool = new Spool(root.path);
    marks = new UnshippedMarks(root.path);
    excused = new ExcusedMarks(root.path);
    watch = new DirectoryWatch(root.path);
    try {
      provenance = Host.provenance(root.path);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public Provenance clock() {
    return new Provenance(provenance.machine(), provenance.spool(), Host.bootMicros());
  }

  @Override
  public List<Long> renewIds() {
    return root.renewIds();
  }

  @Override
  public void idRegistered() {
    root.dropOldestIds();
  }

  @Override
  public boolean wasRemoved() {
    return root.wasRemoved();
  }

  @Override
  public boolean remembers(RunId run) throws IOException {
    return Claims.remembers(root.path, run);
  }

  @Override
  public void remember(RunId run) throws IOException {
    Claims.remember(root.path, run);
  }

  @Override
  public void rememberLoss(RunId run, String kind) throws IOException {
    Claims.rememberLoss(root.path, run, kind);
  }

  @Override
  public boolean remembersLoss(RunId run, String kind) throws IOException {
    return Claims.remembersLoss(root.path, run, kind);
  }

  @Override
  public boolean hasUnshipped(String run) throws IOException {
    return marks.hasAny(run);
  }

  @Override
  public boolean hasStrayMarks(List<String> runs) throws IOException {
    return !marks.strays(runs).isEmpty();
  }

  @Override
  public void dropStrayMarks(List<String> runs) throws IOException {
    for (Path stray : marks.strays(runs)) {
      Directories.deleteTree(stray);
    }
  }

  @Override
  public void excuseStrayMarks(List<String> runs, String cluster, String project)
      throws IOException {
    for (Path stray : marks.strays(runs)) {
      excused.excuse(stray, cluster, project);
    }
  }

  @Override
  public void reclaimMarks(RunId run, String project) throws IOException {
    excused.reclaim(run, project);
  }

  @Override
  public List<String> runNames(boolean fresh, Consumer<IOException> unreadable) throws IOException {
    if (staleMappings > MAX_STALE_MAPPINGS) {
      // Java 17 unmaps a file only in a collection, and a shipper's old objects see few of those.
      staleMappings = 0;
      System.gc();
    }
    if (fresh || watch.isDue(runNames.size())) {
      runNames = spool.runs(unreadable).stream().map(SpoolRun::name).toList();
    }
    return runNames;
  }

  @Override
  public Run run(String name) throws IOException {
    return new LocalRun(spool.run(name));
  }

  private final class LocalRun implements Run {
    private final SpoolRun run;
    private final DirectoryWatch watch;
    private final DeliveredFile delivered;
    private final Map<Long, SpoolEntry> entries = new HashMap<>();
    private final Set<SpoolEntry> twins = new HashSet<>();
    private final List<IdClaim> newTwins = new ArrayList<>();
    private List<Long> ids = List.of();

    LocalRun(SpoolRun run) {
      this.run = run;
      this.watch = new DirectoryWatch(run.directory());
      this.delivered = new DeliveredFile(run.directory());
    }

    @Override
    public Owner owner(RunId id) throws IOException {
      return Claims.owner(run.directory(), id);
    }

    @Override
    public void claimFor(RunId id) throws IOException {
      Claims.claim(spool.run(run.name()).directory(), id);
    }

    @Override
    public void disown() throws IOException {
      remove(Mark.FINISHED);
      remove(Mark.LISTED);
      delivered.delete();
      run.deleteArchived();
      Claims.withdraw(run.directory());
    }

    @Override
    public boolean has(Mark mark) throws IOException {
      return EmptyFiles.exists(fileOf(mark));
    }

    @Override
    public void put(Mark mark) throws IOException {
      EmptyFiles.create(fileOf(mark));
    }

    @Override
    public void remove(Mark mark) throws IOException {
      Files.deleteIfExists(fileOf(mark));
    }

    @Override
    public String toString() {
      return run.directory().toString();
    }

    private Path fileOf(Mark mark) {
      return run.directory()
          .resolve(
              switch (mark) {
                case FINISHED -> SpoolRun.FINISHED_FILE;
                case TURNED_AWAY -> SpoolRun.TURNED_AWAY_FILE;
                case LISTED -> listedFile;
              });
    }

    @Override
    public boolean lacksAHistory(LongPredicate accountedFor) throws IOException {
      return !marks.ofDeleted(run, accountedFor).isEmpty();
    }

    @Override
    public void forgetShippedHistories() throws IOException {
      marks.removeShipped(run.name());
    }

    @Override
    public void forgetDeletedHistories() throws IOException {
      for (Path mark : marks.ofDeleted(run, id -> false)) {
        Files.deleteIfExists(mark);
      }
    }

    @Override
    public List<Long> histories(boolean fresh) throws IOException {
      if (fresh || watch.isDue(ids.size())) {
        List<SpoolEntry> found = run.histories();
        entries.keySet().retainAll(found.stream().map(SpoolEntry::id).collect(Collectors.toSet()));
        for (SpoolEntry entry : found) {
          SpoolEntry first = entries.putIfAbsent(entry.id(), entry);
          if (first != null && !first.equals(entry)) {
            noteTwin(entry);
          }
        }
        ids = List.copyOf(entries.keySet());
      } else if (ids.size() != entries.size()) {
        ids = List.copyOf(entries.keySet());
      }
      return ids;
    }

    private void noteTwin(SpoolEntry entry) throws IOException {
      if (!twins.contains(entry)) {
        try (SpoolReader reader = entry.openFrugally()) {
          newTwins.add(new IdClaim(entry.id(), reader.process(), reader.fingerprint()));
        }
        twins.add(entry);
      }
    }

    @Override
    public List<IdClaim> takeTwins() {
      List<IdClaim> taken = List.copyOf(newTwins);
      newTwins.clear();
      return taken;
    }

    @Override
    public Map<Long, Long> archived() throws IOException {
      return run.archivedLengths();
    }

    @Override
    public Map<Long, Archived> archivedAmong(Set<Long> histories) throws IOException {
      Map<Long, Archived> found = new HashMap<>();
      run.archived().stream()
          .filter(entry -> histories.contains(entry.id()))
          .forEach(entry -> found.put(entry.id(), entry::discardArchived));
      return found;
    }

    @Override
    public Map<Long, Long> delivered() throws IOException {
      return delivered.read();
    }

    @Override
    public void noteDelivered(Map<Long, Long> lengths) throws IOException {
      delivered.write(lengths);
    }

    @Override
    public History open(long id) throws IOException {
      SpoolEntry entry = entries.get(id);
      if (entry == null) {
        throw new NoSuchFileException("the spool of history " + id);
      }
      // A root that was deleted and made again is another host.
      provenance = Host.provenance(root.path);
      return new LocalHistory(this, entry);
    }

    @Override
    public Scan scan(List<History> histories) {
      SpoolScan scan =
          new SpoolScan(histories.stream().map(each -> ((LocalHistory) each).reader).toList());
      return new Scan() {
        @Override
        public long[] lengths() {
          return scan.lengths();
        }

        @Override
        public void readAhead() {
          scan.readAhead();
        }

        @Override
        public void sighted(long[] wallMicros) {
          scan.sighted(wallMicros);
        }
      };
    }

    @Override
    public boolean deleteSomeArchived() throws IOException {
      run.deleteBoard();
      return run.deleteSomeArchived();
    }

    @Override
    public void delete() throws IOException {
      staleMappings += DELETED_MAPPING_WEIGHT * entries.size();
      run.delete();
    }
  }

  private final class LocalHistory implements History {
    private final LocalRun run;
    private final SpoolEntry entry;
    private final SpoolReader reader;
    private final boolean windowed = fullyMapped >= MAX_FULLY_MAPPED;

    LocalHistory(LocalRun run, SpoolEntry entry) throws IOException {
      this.run = run;
      this.entry = entry;
      this.reader = windowed ? entry.openWindowed(BufferUtil::free) : entry.open();
      fullyMapped += windowed ? 0 : 1;
    }

    @Override
    public String process() {
      return reader.process();
    }

    @Override
    public long fingerprint() {
      return reader.fingerprint();
    }

    @Override
    public @Nullable Creation creation() {
      long bootMillis = reader.bootStartMillis();
      return bootMillis == 0
          ? null
          : new Creation(1_000 * reader.openedMillis(), 1_000 * bootMillis);
    }

    @Override
    public long openedMicros() {
      return 1_000 * reader.openedMillis();
    }

    @Override
    public long openedOffByMicros() {
      return FileTimes.provenOffset(reader, root.path);
    }

    @Override
    public long lastAliveMicros() {
      return reader.lastAliveMicros();
    }

    @Override
    public void mayHaveLivedUntil(long wallMicros) {
      reader.mayHaveLivedUntil(wallMicros);
    }

    @Override
    public SpoolReader.Timing timing() {
      return reader.timing();
    }

    @Override
    public long length() {
      return reader.length();
    }

    @Override
    public long released() {
      return reader.released();
    }

    @Override
    public void read(long offset, byte[] into, int at, int count) throws IOException {
      reader.read(offset, into, at, count);
    }

    @Override
    public void release(long offset) throws IOException {
      reader.release(offset);
    }

    @Override
    public void listed(long length) throws IOException {
      reader.listed(length);
    }

    @Override
    public SpoolReader.State state() throws IOException {
      return reader.state();
    }

    @Override
    public boolean isEndedAndReleased() {
      return reader.isEndedAndReleased();
    }

    @Override
    public boolean hasUnrecorded() {
      return reader.hasUnrecorded();
    }

    @Override
    public boolean hasTimedBeyond(long length) {
      return reader.hasTimedBeyond(length);
    }

    @Override
    public void sighted(long wallMicros) {
      reader.sighted(wallMicros);
    }

    @Override
    public boolean seal() throws IOException {
      staleMappings++;
      return reader.seal();
    }

    @Override
    public boolean isArchivable() {
      return reader.isArchivable();
    }

    @Override
    public boolean archive() throws IOException {
      boolean archived = reader.archive();
      if (archived) {
        run.entries.remove(entry.id());
      }
      return archived;
    }

    @Override
    public void close() {
      reader.close();
      fullyMapped -= windowed ? 0 : 1;
      staleMappings++;
    }

    @Override
    public void delete() throws IOException {
      staleMappings += DELETED_MAPPING_WEIGHT;
      reader.delete();
    }
  }
}
