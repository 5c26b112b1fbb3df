package io.cutwatch.shipper;

import io.cutwatch.os.OwnerOnly;
import io.cutwatch.probe.spool.Spool;
import io.cutwatch.probe.spool.SpoolEntry;
import io.cutwatch.probe.spool.SpoolReader;
import io.cutwatch.probe.spool.SpoolRun;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The spools under a root directory. */
final class LocalSpools implements Spools {
  private static final int MAX_STALE_MAPPINGS = 100;

  private final Spool spool;
  private final DirectoryWatch watch;
  private List<String> runNames = List.of();
  private int staleMappings;

  LocalSpools(Path root) {
    spool = new Spool(root);
    watch = new DirectoryWatch(root);
  }

  @Override
  public List<String> runNames(boolean fresh) throws IOException {
    if (staleMappings > MAX_STALE_MAPPINGS) {
      // Java 17 unmaps a file only in a collection, and a shipper's old objects see few of those.
      staleMappings = 0;
      System.gc();
    }
    if (fresh || watch.isDue(runNames.size())) {
      runNames = spool.runs().stream().map(SpoolRun::name).toList();
    }
    return runNames;
  }

  @Override
  public Run run(String name) throws IOException {
    return new LocalRun(spool.run(name));
  }

  private final class LocalRun implements Run {
    /** The claim is the name of an empty file, which cannot be half written. */
    private static final String CLAIM_PREFIX = "cluster-";

    private final SpoolRun run;
    private final DirectoryWatch watch;
    private Map<Long, SpoolEntry> entries = Map.of();
    private List<Long> ids = List.of();

    LocalRun(SpoolRun run) {
      this.run = run;
      this.watch = new DirectoryWatch(run.directory());
    }

    @Override
    public boolean claimFor(String cluster) throws IOException {
      Path claim = run.directory().resolve(CLAIM_PREFIX + Integer.toHexString(cluster.hashCode()));
      if (Files.exists(claim)) {
        return true;
      }
      try (Stream<Path> files = Files.list(run.directory())) {
        if (files.anyMatch(file -> file.getFileName().toString().startsWith(CLAIM_PREFIX))) {
          return false;
        }
      }
      Files.createFile(claim, OwnerOnly.FILE);
      return true;
    }

    @Override
    public List<Long> histories(boolean fresh) throws IOException {
      if (fresh || watch.isDue(ids.size())) {
        Map<Long, SpoolEntry> found = new HashMap<>();
        run.histories().forEach(entry -> found.put(entry.id(), entry));
        entries = found;
        if (ids.size() != found.size() || !found.keySet().containsAll(ids)) {
          ids = List.copyOf(found.keySet());
        }
      }
      return ids;
    }

    @Override
    public History open(long id) throws IOException {
      SpoolEntry entry = entries.get(id);
      if (entry == null) {
        throw new NoSuchFileException("the spool of history " + id);
      }
      return new LocalHistory(entry);
    }

    @Override
    public void markFinished() throws IOException {
      run.markFinished();
    }

    @Override
    public void delete() throws IOException {
      run.delete();
    }
  }

  private final class LocalHistory implements History {
    private final SpoolEntry entry;
    private final SpoolReader reader;

    LocalHistory(SpoolEntry entry) throws IOException {
      this.entry = entry;
      this.reader = entry.open();
    }

    @Override
    public String process() {
      return reader.process();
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
    public SpoolReader.State state() throws IOException {
      return reader.state();
    }

    @Override
    public boolean isEndedAndReleased() {
      return reader.isEndedAndReleased();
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
    public void close() {
      reader.close();

      staleMappings++;
    }

    @Override
    public void delete() throws IOException {
      entry.delete();
    }
  }
}
