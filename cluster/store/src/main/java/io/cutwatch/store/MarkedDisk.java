package io.cutwatch.store;

import io.cutwatch.store.disk.Disk;
import io.cutwatch.store.partitions.Segment;
import java.io.IOException;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * Keeps a {@link StoreMark} up with the files. It notes a sync before the store hears of it, and at
 * no moment asks for a file that a kill would leave missing.
 */
final class MarkedDisk implements Disk {
  private interface Step {
    void run() throws IOException;
  }

  private final Disk disk;
  private final StoreMark mark;

  /** Of the log that is being written. There is one at a time, and it is written in order. */
  private final CRC32C logChecksum;

  MarkedDisk(Disk disk, StoreMark mark) {
    this(disk, mark, new CRC32C());
  }

  private MarkedDisk(Disk disk, StoreMark mark, CRC32C logChecksum) {
    this.disk = disk;
    this.mark = mark;
    this.logChecksum = logChecksum;
  }

  @Override
  public Disk forFreeing() {
    return new MarkedDisk(disk.forFreeing(), mark, logChecksum);
  }

  @Override
  public OpenFile open(String file) throws IOException {
    return LogFile.isName(file)
        ? new Log(LogFile.numberOf(file), disk.open(file))
        : disk.open(file);
  }

  private final class Log implements OpenFile {
    private final long number;
    private final OpenFile file;
    private long end;

    Log(long number, OpenFile file) {
      this.number = number;
      this.file = file;
    }

    @Override
    public void write(long position, byte[] bytes, int length) throws IOException {
      if (position == 0) {
        mark.aboutToStartLog(number);
        logChecksum.reset();
      }
      file.write(position, bytes, length);
      logChecksum.update(bytes, 0, length);
      end = position + length;
    }

    @Override
    public void sync() throws IOException {
      file.sync();
      var synced = new Inventory.Prefix(end, (int) logChecksum.getValue());
      mark.change(files -> files.putLog(number, synced));
    }

    @Override
    public void close() {
      file.close();
    }
  }

  @Override
  public void rename(String from, String to) throws IOException {
    if (Segment.isFile(to)) {
      long fingerprint = Inventory.fingerprint(to, mark.store().resolve(from));
      mark.change(files -> files.aboutToAdd(fingerprint));
      disk.rename(from, to);
      mark.change(files -> files.addSegment(to, fingerprint));
    } else {
      remove(from, () -> disk.rename(from, to));
    }
  }

  @Override
  public void delete(String path) throws IOException {
    // One by one, since a kill can cut the deletion of a directory short.
    for (String segment : mark.segmentsIn(path)) {
      delete(segment);
    }
    if (Segment.isFile(path) && disk.size(path) == 0) {
      mark.change(files -> files.segmentVanished(path));
    }
    remove(path, () -> disk.delete(path));
  }

  private void remove(String path, Step removal) throws IOException {
    if (LogFile.isName(path)) {
      mark.change(files -> files.removeLog(LogFile.numberOf(path)));
    }
    List<String> segments = Segment.isFile(path) ? List.of(path) : mark.segmentsIn(path);
    if (segments.isEmpty()) {
      removal.run();
    } else {
      mark.change(files -> files.aboutToRemove(segments));
      removal.run();
      mark.change(files -> files.removeSegments(segments));
    }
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
    return disk.freeBytes();
  }

  @Override
  public void read(String file, long position, byte[] into, int length) throws IOException {
    disk.read(file, position, into, length);
  }

  @Override
  public void write(String file, long position, byte[] bytes, int length) throws IOException {
    disk.write(file, position, bytes, length);
  }

  @Override
  public void writeAndSync(String file, long position, byte[] bytes, int length)
      throws IOException {
    disk.writeAndSync(file, position, bytes, length);
  }

  @Override
  public void sync(String file) throws IOException {
    disk.sync(file);
  }

  @Override
  public void syncDirectory(String directory) throws IOException {
    disk.syncDirectory(directory);
  }
}
