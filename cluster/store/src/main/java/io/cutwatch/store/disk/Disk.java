package io.cutwatch.store.disk;

import java.io.IOException;
import java.util.List;

/**
 * A store's files, named by relative paths. Calls block, and come from several threads. A power
 * loss may keep any part of what was written to a file since its {@link #sync}, and undo changes to
 * a directory since its {@link #syncDirectory}.
 */
public interface Disk {
  /** A file for writing. It keeps its space until it is closed, even if it is deleted. */
  interface OpenFile extends AutoCloseable {
    void write(long position, byte[] bytes, int length) throws IOException;

    void sync() throws IOException;

    /** Reports no failure, since only a sync says what is safe. */
    @Override
    void close();
  }

  /** The names in a directory, sorted. The root is {@code ""}. */
  List<String> list(String directory) throws IOException;

  /** 0 for a missing file. */
  long size(String file) throws IOException;

  /** How much more could be written. */
  long freeBytes();

  /** Fills the start of the array, or throws. */
  void read(String file, long position, byte[] into, int length) throws IOException;

  default byte[] read(String file, long position, int length) throws IOException {
    byte[] bytes = new byte[length];
    read(file, position, bytes, length);
    return bytes;
  }

  /** Writes the start of the array. Creates the file and its directory if need be. */
  void write(String file, long position, byte[] bytes, int length) throws IOException;

  void sync(String file) throws IOException;

  /** As {@link #write} and then {@link #sync}. */
  default void writeAndSync(String file, long position, byte[] bytes, int length)
      throws IOException {
    write(file, position, bytes, length);
    sync(file);
  }

  /** As {@link #write} and {@link #sync}, for many calls on one file. */
  default OpenFile open(String file) throws IOException {
    return new OpenFile() {
      @Override
      public void write(long position, byte[] bytes, int length) throws IOException {
        Disk.this.write(file, position, bytes, length);
      }

      @Override
      public void sync() throws IOException {
        Disk.this.sync(file);
      }

      @Override
      public void close() {}
    };
  }

  /** The same disk, for a file that lets larger ones go. It may use space that others may not. */
  default Disk forFreeing() {
    return this;
  }

  void syncDirectory(String directory) throws IOException;

  /** Replaces a file with another of the same directory, atomically. */
  void rename(String from, String to) throws IOException;

  /** Removes a file, or a directory with its files, if it is there. */
  void delete(String path) throws IOException;
}
