package io.cutwatch.server.raft.disk;

import io.cutwatch.os.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The file with which a user vouches for a voter's directory, whose peers will never all return.
 * That word is about the directory as it is then, so it must not outlast the wait or pass to a
 * copy.
 */
public final class Vouching {
  private static final Logger LOG = LoggerFactory.getLogger(Vouching.class);

  private final Path file;

  Vouching(Path directory) {
    file = directory.resolve("is-current");
  }

  public boolean isGiven() {
    return Files.exists(file);
  }

  /** The voter votes, so it has no more need of it. */
  public void spend() throws IOException {
    if (Files.deleteIfExists(file)) {
      Directories.sync(file.resolveSibling("."));
    }
  }

  /**
   * Removes a word that was given before this other file was copied here.
   *
   * @param born when the newest file of the copy was made, if that is known
   */
  void dropIfOlderThan(Path copied, @Nullable FileTime born) throws IOException {
    if (!isGiven()) {
      return;
    }
    FileTime given = Files.getLastModifiedTime(file);
    // A change of owner or mode since the word has reset the change times, its own included.
    FileTime arrived = born != null && !changeTime(file).equals(given) ? born : changeTime(copied);
    if (given.compareTo(arrived) < 0) {
      spend();
      LOG.warn("{} came with a copy and was removed. To vouch for the copy, create it anew", file);
    }
  }

  private static FileTime changeTime(Path path) throws IOException {
    return (FileTime) Files.getAttribute(path, "unix:ctime");
  }
}
