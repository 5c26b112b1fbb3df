package io.cutwatch.store;

import io.cutwatch.store.disk.Disk;
import io.cutwatch.store.disk.LocalDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;

/**
 * A real disk that counts its work, and can be made to fail reads, or all after so many changes.
 */
public final class CountingDisk implements Disk, AutoCloseable {
  public long reads;
  public long readBytes;
  public long writtenBytes;
  long syncs;
  long opens;
  public long freeBytes = 1L << 30;
  long changesLeft = Long.MAX_VALUE;
  boolean syncsFail;
  public BooleanSupplier full = () -> false;
  Runnable aroundChange = () -> {};
  BiPredicate<String, Long> unreadable = (file, position) -> false;

  private final LocalDisk disk;

  public CountingDisk(Path directory) throws IOException {
    disk = new LocalDisk(directory);
  }

  @Override
  public List<String> list(String directory) throws IOException {
    return disk.list(directory);
  }

  @Override
  public long size(String file) throws IOException {
    return disk.size(file);
  }

  @Override
  public long freeBytes() {
    return freeBytes;
  }

  @Override
  public void read(String file, long position, byte[] into, int length) throws IOException {
    if (unreadable.test(file, position)) {
      throw new IOException("Input/output error");
    }
    reads++;
    readBytes += length;
    disk.read(file, position, into, length);
  }

  @Override
  public void write(String file, long position, byte[] bytes, int length) throws IOException {
    if (full.getAsBoolean()) {
      throw new IOException("No space left on device");
    }
    change();
    writtenBytes += length;
    disk.write(file, position, bytes, length);
    aroundChange.run();
  }

  /** No test cuts the power, so none need wait for the disk. */
  @Override
  public void sync(String file) throws IOException {
    if (syncsFail) {
      throw new IOException("Input/output error");
    }
    syncs++;
  }

  @Override
  public OpenFile open(String file) throws IOException {
    opens++;
    return Disk.super.open(file);
  }

  @Override
  public void syncDirectory(String directory) {}

  @Override
  public void rename(String from, String to) throws IOException {
    change();
    disk.rename(from, to);
    aroundChange.run();
  }

  @Override
  public void delete(String path) throws IOException {
    change();
    disk.delete(path);
    aroundChange.run();
  }

  @Override
  public void close() {
    disk.close();
  }

  private void change() throws IOException {
    aroundChange.run();
    if (changesLeft-- <= 0) {
      throw new IOException("No space left on device");
    }
  }
}
