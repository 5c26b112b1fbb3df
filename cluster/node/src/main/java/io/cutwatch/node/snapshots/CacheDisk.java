package io.cutwatch.node.snapshots;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;

/** The files that a node could make again. They are an argument, so that a simulation can fail. */
public interface CacheDisk {
  CacheDisk LOCAL = new LocalCacheDisk();

  /** Each call moves all the remaining bytes, or throws. Thread-safe. */
  interface OpenFile extends Closeable {
    /** What lies beyond its end reads as zeros. */
    void read(long position, ByteBuffer into) throws IOException;

    void write(long position, ByteBuffer from) throws IOException;

    void truncate(long length) throws IOException;

    void sync() throws IOException;
  }

  /** Makes the file and its directory if need be. */
  OpenFile open(Path file) throws IOException;

  /** Throws a {@link java.nio.file.NoSuchFileException} if it is not there. */
  OpenFile openToRead(Path file) throws IOException;

  /** As {@link io.cutwatch.os.CheckedFile#read}. */
  byte[] readWhole(Path file) throws IOException;

  /** As {@link io.cutwatch.os.CheckedFile#write}. Makes the directory if need be. */
  void replace(Path file, byte[] content) throws IOException;

  boolean exists(Path file);

  /** 0 for a missing file. */
  long length(Path file);

  /** The wall time of its last change, or 0 for a missing file. */
  long modifiedMicros(Path file);

  long freeBytes(Path directory) throws IOException;

  /** Empty for a missing directory. */
  List<Path> list(Path directory) throws IOException;

  /** Deletes a file, or a directory with all that is in it, if it is there. */
  void delete(Path path) throws IOException;

  void syncDirectory(Path directory) throws IOException;
}
