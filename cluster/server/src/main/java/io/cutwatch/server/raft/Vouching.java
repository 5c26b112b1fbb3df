package io.cutwatch.server.raft;

import io.cutwatch.os.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The file with which a user vouches for a voter's directory, whose peers will never all return.
 * That word is about the directory as it is then, so it must not outlast the wait or pass to a
 * copy.
 */
final class Vouching {
  private static final Logger LOG = LoggerFactory.getLogger(Vouching.class);

  private final Path file;

  Vouching(Path directory) {
    file = directory.resolve("is-current");
  }

  boolean isGiven() {
    return Files.exists(file);
  }

  /** The voter votes, so it has no more need of it. */
  void spend() throws IOException {
    if (Files.deleteIfExists(file)) {
      Directories.sync(file.resolveSibling("."));
    }
  }

  /** Removes a word that was given before this other file was copied here. */
  void dropIfOlderThan(Path copied) throws IOException {
    var arrived = (FileTime) Files.getAttribute(copied, "unix:ctime");
    if (isGiven() && Files.getLastModifiedTime(file).compareTo(arrived) < 0) {
      spend();
      LOG.warn("{} came with a copy and was removed. To vouch for the copy, create it anew", file);
    }
  }
}
