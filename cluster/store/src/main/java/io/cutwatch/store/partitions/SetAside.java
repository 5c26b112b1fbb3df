package io.cutwatch.store.partitions;

import io.cutwatch.store.disk.DamageException;
import io.cutwatch.store.disk.Disk;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The segments that a read has failed on. The failure may pass, and every other copy may have met
 * it too, so such a file is renamed and kept until other segments have its bytes. Thread-safe.
 */
public final class SetAside {
  private static final Logger LOG = LoggerFactory.getLogger(SetAside.class);
  private static final Pattern NAME = Pattern.compile("aside-[0-9]+");

  private final Disk disk;
  private final List<DamagedFile> files = new CopyOnWriteArrayList<>();

  public SetAside(Disk disk) {
    this.disk = disk;
  }

  /** Takes up a file that was found at the start, if it had been set aside. */
  public void recover(String directory, String name) {
    if (NAME.matcher(name).matches()) {
      files.add(new DamagedFile(disk, directory + "/" + name));
    }
  }

  /** Returns once the new name is durable, or a later merge could pass for the file's successor. */
  public void add(Segment segment, DamageException cause) throws IOException {
    LOG.warn("{}. The store will read what it can, and fetch the rest", cause.getMessage());
    if (disk.size(segment.file()) == 0) {
      disk.delete(segment.file());
      return;
    }
    int number = 0;
    while (disk.size(nameOf(segment, number)) > 0) {
      number++;
    }
    disk.rename(segment.file(), nameOf(segment, number));
    files.add(new DamagedFile(disk, nameOf(segment, number)));
    disk.syncDirectory(segment.directory());
  }

  private static String nameOf(Segment segment, int number) {
    return segment.directory() + "/aside-" + number;
  }

  /** The file to try now, if any. */
  public @Nullable DamagedFile due(long nowMillis) {
    files.removeIf(DamagedFile::isGone);
    return files.stream().filter(file -> file.isDue(nowMillis)).findFirst().orElse(null);
  }

  public List<DamagedFile> files() {
    return files;
  }
}
