package io.cutwatch.store;

import io.cutwatch.store.disk.Disk;
import io.cutwatch.store.disk.Records;
import io.cutwatch.wire.Decoder;
import io.cutwatch.wire.Encoder;
import io.cutwatch.wire.MalformedException;
import io.cutwatch.wire.Stretch;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;

/**
 * One file of the write-ahead log. Each record is a series of {@link Stretch}es, and its salt is
 * the file's number.
 */
record LogFile(long number, long bytes) {
  /** A record ends once it is this large. */
  static final int RECORD_BYTES = 1 << 20;

  private static final String PREFIX = "pages-";

  /** Those that are on a disk, oldest first. */
  static List<LogFile> on(Disk disk) throws IOException {
    List<LogFile> files = new ArrayList<>();
    for (String name : disk.list("")) {
      if (isName(name)) {
        files.add(new LogFile(numberOf(name), disk.size(name)));
      }
    }
    files.sort(Comparator.comparingLong(LogFile::number));
    return files;
  }

  static boolean isName(String name) {
    return name.matches(PREFIX + "(0|[1-9][0-9]{0,17})");
  }

  static long numberOf(String name) {
    return Long.parseLong(name.substring(PREFIX.length()));
  }

  String name() {
    return PREFIX + number;
  }

  /** Returns the longer file once the stretches, and its name, are durable. */
  LogFile append(Disk disk, Disk.OpenFile file, List<Stretch> stretches, Encoder record)
      throws IOException {
    long position = bytes;
    Records.begin(record);
    for (Stretch stretch : stretches) {
      if (record.size() >= RECORD_BYTES) {
        Records.end(record, (int) number);
        file.write(position, record.array(), record.size());
        position += record.size();
        Records.begin(record);
      }
      stretch.write(record);
    }
    Records.end(record, (int) number);
    file.write(position, record.array(), record.size());
    file.sync();
    if (bytes == 0) {
      disk.syncDirectory("");
    }
    return new LogFile(number, position + record.size());
  }

  /** Returns whether it is damaged: a bad record has sound ones after it, unlike a torn end. */
  boolean replay(Disk disk, Consumer<Stretch> stretches) throws IOException {
    // After a crash of the process alone, what is visible may not be on the disk yet.
    disk.sync(name());
    Consumer<Decoder> bodies =
        record -> {
          while (record.hasMore()) {
            stretches.accept(Stretch.read(record));
          }
        };
    return Records.readSound(
        disk, name(), Records.VERSION, (int) number, LogFile::isWellFormed, bodies);
  }

  private static boolean isWellFormed(Decoder record) {
    try {
      while (record.hasMore()) {
        Stretch.skip(record);
      }
      return true;
    } catch (MalformedException e) {
      return false;
    }
  }
}
