package io.cutwatch.shipper;

import static io.cutwatch.wire.HostId.UNKNOWN_SPOOL;

import io.cutwatch.model.BadInputException;
import io.cutwatch.os.Directories;
import io.cutwatch.os.DirectoryLock;
import io.cutwatch.os.OwnerOnly;
import io.cutwatch.probe.spool.Spool;
import io.cutwatch.probe.spool.UnshippedMarks;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A spool root's lock and ids.
 *
 * <p>Each shipper adds an id, so machines that start from one disk image part ways at once. An id
 * is the name of an empty file, and holds that file's inode number and birth time, so a copy of the
 * files has no ids.
 */
final class SpoolRoot {
  private static final Logger LOG = LoggerFactory.getLogger(SpoolRoot.class);
  private static final String PREFIX = "id-";
  private static final Pattern ID_FILE =
      Pattern.compile(PREFIX + "([0-9]{10})-([0-9a-f]{16})-(.+)");

  /** A cluster that is restored from a backup knows the spool by an old id. */
  private static final int IDS_KEPT = 64;

  private record Saved(long place, long id, Path file) {}

  final Path path;

  private final boolean lasting;
  private final SecureRandom random = new SecureRandom();

  /** Oldest first. */
  private final List<Long> ids = new ArrayList<>();

  private final List<Saved> saved = new ArrayList<>();
  private DirectoryLock lock;
  private long nextPlace;
  private boolean newestIsSaved;

  /**
   * Keeps a second shipper away, since a spool must have one reader.
   *
   * @param lasting whether another shipper may take over this one's runs
   */
  SpoolRoot(Path path, boolean lasting) {
    this.lasting = lasting;
    this.path = path;
    boolean shippedBefore = Files.exists(path.resolve(Spool.SHIPPER_LOCK_FILE));
    lock = lock();
    try {
      List<Path> files = EmptyFiles.startingWith(PREFIX, path);
      for (Path file : files) {
        read(file);
      }
      if (files.isEmpty() && shippedBefore) {
        ids.add(UNKNOWN_SPOOL); // That shipper was of a release that knew only names.
      }
    } catch (IOException e) {
      lock.close();
      throw unusable(e);
    }
  }

  private void read(Path file) throws IOException {
    Matcher name = ID_FILE.matcher(EmptyFiles.nameOf(file));
    if (name.matches()) {
      long place = Long.parseLong(name.group(1));
      nextPlace = place + 1;
      if (name.group(3).equals(birthOf(file))) {
        long id = HexFormat.fromHexDigitsToLong(name.group(2));
        ids.add(id);
        saved.add(new Saved(place, id, file));
      }
    }
  }

  /** As {@link Spools#renewIds}. */
  List<Long> renewIds() {
    if (isNewestGone()) {
      lock.close();
      lock = lock();
      saved.removeIf(each -> Files.notExists(each.file()));
    }
    // On a full disk an id that the next shipper will know is better than a new one.
    boolean hasUsableId = !ids.isEmpty() && (isSaved(newest()) || newest() == UNKNOWN_SPOOL);
    ids.add(random.nextLong(1, Long.MAX_VALUE));
    try {
      save();
    } catch (IOException e) {
      LOG.warn("Cannot save the id of the spool {}: {}", path, e.toString());
      if (hasUsableId) {
        ids.remove(ids.size() - 1);
      }
    }
    newestIsSaved = isSaved(newest());
    List<Long> newestFirst = new ArrayList<>();
    ids.forEach(id -> newestFirst.add(0, id));
    return newestFirst;
  }

  /** As {@link Spools#wasRemoved}. It first tries again to save an id that a full disk refused. */
  boolean wasRemoved() {
    if (!newestIsSaved && !ids.isEmpty()) {
      try {
        save();
      } catch (NoSuchFileException gone) {
        return true;
      } catch (IOException stillFull) {
        return false;
      }
      newestIsSaved = true;
    }
    return isNewestGone();
  }

  private boolean isNewestGone() {
    return Files.notExists(
        newestIsSaved ? saved.get(saved.size() - 1).file() : path.resolve(Spool.SHIPPER_LOCK_FILE));
  }

  void dropOldestIds() {
    try {
      while (saved.size() > IDS_KEPT) {
        Files.deleteIfExists(saved.get(0).file());
        ids.remove(Long.valueOf(saved.remove(0).id()));
      }
    } catch (IOException e) {
      LOG.warn("Cannot delete an old id of the spool {}: {}", path, e.toString());
    }
  }

  void unlock() {
    lock.close();
  }

  private long newest() {
    return ids.get(ids.size() - 1);
  }

  private boolean isSaved(long id) {
    return saved.stream().anyMatch(each -> each.id() == id);
  }

  private void save() throws IOException {
    for (long id : ids) {
      if (!isSaved(id)) {
        Path draft = path.resolve("new-id");
        Files.deleteIfExists(draft);
        Files.createFile(draft, OwnerOnly.FILE);
        Path file =
            path.resolve(PREFIX + "%010d-%016x-%s".formatted(nextPlace, id, birthOf(draft)));
        Files.move(draft, file);
        Directories.sync(path);
        saved.add(new Saved(nextPlace++, id, file));
      }
    }
  }

  /** Where Java has no birth time it gives the modification time, which is then the same. */
  private static String birthOf(Path file) throws IOException {
    long born = Files.readAttributes(file, BasicFileAttributes.class).creationTime().toMillis();
    return Files.getAttribute(file, "unix:ino") + "-" + born;
  }

  private DirectoryLock lock() {
    try {
      DirectoryLock taken =
          DirectoryLock.tryTake(path, Spool.SHIPPER_LOCK_FILE)
              .orElseThrow(
                  () -> new BadInputException("the spool " + path + " already has a shipper"));
      if (lasting) {
        new Spool(path).announceLastingShipper();
        askForMarks();
      } else {
        new Spool(path).announceShipper();
      }
      return taken;
    } catch (IOException e) {
      throw unusable(e);
    }
  }

  private void askForMarks() {
    try {
      new UnshippedMarks(path).ask();
    } catch (IOException e) {
      LOG.warn("Cannot ask the probes of {} to mark their histories: {}", path, e.toString());
    }
  }

  private BadInputException unusable(IOException cause) {
    return new BadInputException("cannot use " + path + " as a spool: " + cause);
  }
}
