package io.cutwatch.node.snapshots;

import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.ledger.Codec;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The directory of the checker of one job. All of it can be made again from the run's bases. A
 * checker that does not go on from the stored snapshot takes a new page file, so the snapshot stays
 * whole until a newer one replaces it.
 *
 * <pre>
 * snapshot:  its state's version, a {@link Manifest} as the ledger encodes records, a CRC-32C
 * pages-N:   a {@link DiskPageFile}
 * </pre>
 */
public final class Workspace {

  private final CacheDisk disk;
  private final Path directory;
  private final Path manifestFile;

  public Workspace(Path directory) {
    this(CacheDisk.LOCAL, directory);
  }

  public Workspace(CacheDisk disk, Path directory) {
    this.disk = disk;
    this.directory = directory;
    manifestFile = directory.resolve("snapshot");
  }

  public DiskPageFile pages(long number) {
    return new DiskPageFile(disk, pagesDirectory(number));
  }

  private Path pagesDirectory(long number) {
    return directory.resolve("pages-" + number);
  }

  public long freeBytes() throws IOException {
    return disk.freeBytes(directory);
  }

  public boolean hasSnapshot() {
    return disk.exists(manifestFile);
  }

  /** The wall time at which the snapshot was stored, or 0. */
  public long storedMicros() {
    return disk.modifiedMicros(manifestFile);
  }

  /** Returns null if there is none of this version, and throws if it is damaged. */
  public @Nullable Manifest load() throws IOException {
    if (!hasSnapshot()) {
      return null;
    }
    byte[] file = disk.readWhole(manifestFile);
    if (!Loader.isOfThisVersion(file)) {
      return null;
    }
    return Codec.decode(Arrays.copyOfRange(file, Integer.BYTES, file.length), Manifest.class);
  }

  /** The snapshot is on disk when this returns. A crash before then leaves the last one. */
  public void store(Manifest manifest) throws IOException {
    byte[] body = Codec.encode(manifest);
    disk.replace(
        manifestFile,
        ByteBuffer.allocate(Integer.BYTES + body.length)
            .put(manifest.state(), 0, Integer.BYTES)
            .put(body)
            .array());
  }

  public void deletePages(long number) throws IOException {
    disk.delete(pagesDirectory(number));
  }

  /** Deletes all but the snapshot that has this manifest. */
  public void keepOnly(Manifest stored) throws IOException {
    Set<Path> kept = Set.of(manifestFile, pagesDirectory(stored.pages()));
    for (Path entry : disk.list(directory)) {
      if (!kept.contains(entry)) {
        disk.delete(entry);
      }
    }
  }

  /** Deletes all but a usable snapshot, and returns the number of a page file that is free. */
  public long clearForCopy() throws IOException {
    Manifest stored;
    try {
      stored = load();
    } catch (IOException | UncheckedIOException damaged) {
      stored = null;
    }
    if (stored == null) {
      erase();
      return 1;
    }
    keepOnly(stored);
    return stored.pages() + 1;
  }

  /** The manifest goes first, and for good, so that it never meets pages of a later checker. */
  public void erase() throws IOException {
    if (hasSnapshot()) {
      disk.delete(manifestFile);
      disk.syncDirectory(directory);
    }
    disk.delete(directory);
  }
}
