package io.cutwatch.server.raft.disk;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import io.cutwatch.os.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributeView;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells a directory from a copy of it, by an empty file and a link to that file.
 *
 * <p>No copy has the file's change time, but a change of owner or mode resets that too. Birth times
 * survive such a change. The link is there because a copy that is written over the original keeps
 * the files, and so their birth times, but must make links anew.
 */
public final class CopyDetector {
  private static final FileTime EPOCH = FileTime.fromMillis(0);

  private final Path file;
  private final Path link;
  private final Path formerLink;

  /**
   * What tells a change of owner or mode from a copy.
   *
   * @param births what such a change leaves alone
   * @param ownership what it alters, and writing to the file does not
   */
  public record Origin(String births, String ownership) {}

  public CopyDetector(Path directory) {
    file = directory.resolve("anchor");
    link = directory.resolve("anchor-link");
    formerLink = directory.resolve("anchor-link.former");
  }

  /** Lets the recorded origin go on matching until {@link #forgetFormer}, in case of a kill. */
  void keepFormer(@Nullable Origin recorded) throws IOException {
    Origin now = origin();
    if (recorded != null && now != null && now.births().equals(recorded.births())) {
      Files.move(link, formerLink, ATOMIC_MOVE);
    }
  }

  /** The new origin has been recorded. */
  void forgetFormer() throws IOException {
    Files.deleteIfExists(formerLink);
  }

  /**
   * Makes the link anew, so that no change of owner excuses a copy from before this call. The
   * caller syncs the directory.
   */
  void create() throws IOException {
    if (!Files.exists(file)) {
      Directories.sync(Files.createFile(file));
    }
    Files.deleteIfExists(link);
    Files.createSymbolicLink(link, file.getFileName());
    // Java gives the modification time, which a copy keeps, for a birth time that it cannot read.
    Files.getFileAttributeView(link, BasicFileAttributeView.class, NOFOLLOW_LINKS)
        .setTimes(EPOCH, null, null);
  }

  /** Whether this is the very anchor that had this fingerprint and origin. */
  boolean matches(String fingerprint, @Nullable Origin origin) throws IOException {
    if (!Files.exists(file)) {
      return false;
    }
    List<Origin> found =
        Stream.of(originBy(link), originBy(formerLink)).filter(Objects::nonNull).toList();
    boolean untouched = fingerprint.equals(fingerprint());
    if (origin == null || found.isEmpty()) {
      return untouched;
    }
    // A tool that restores only what differs leaves the file alone, and the latest start's link.
    return found.stream()
        .filter(now -> now.births().equals(origin.births()))
        .anyMatch(now -> untouched || !now.ownership().equals(origin.ownership()));
  }

  String fingerprint() throws IOException {
    return attribute(file, "ino") + " " + attribute(file, "ctime");
  }

  /** Null without the link, or if Java or the file system has no birth times. */
  public @Nullable Origin origin() throws IOException {
    return originBy(link);
  }

  private @Nullable Origin originBy(Path link) throws IOException {
    if (!Files.isSymbolicLink(link)) {
      return null;
    }
    BasicFileAttributes times =
        Files.readAttributes(link, BasicFileAttributes.class, NOFOLLOW_LINKS);
    if (!times.lastModifiedTime().equals(EPOCH) || times.creationTime().equals(EPOCH)) {
      return null;
    }
    return new Origin(
        String.join(" ", birth(link), birth(file), attribute(file, "lastModifiedTime")),
        attribute(link, "ctime") + " " + attribute(file, "mode"));
  }

  private static FileTime birthTime(Path path) throws IOException {
    return Files.readAttributes(path, BasicFileAttributes.class, NOFOLLOW_LINKS).creationTime();
  }

  private static String birth(Path path) throws IOException {
    return attribute(path, "ino") + " " + birthTime(path);
  }

  private static String attribute(Path path, String name) throws IOException {
    return Files.getAttribute(path, "unix:" + name, NOFOLLOW_LINKS).toString();
  }
}
