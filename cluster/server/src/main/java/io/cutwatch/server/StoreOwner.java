package io.cutwatch.server;

import io.cutwatch.model.BadInputException;
import io.cutwatch.os.Directories;
import io.cutwatch.os.OwnerOnly;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notes, in the name of an empty file, which cluster a store belongs to. A store knows a run only
 * by its name, so in another cluster its histories would pass for those of a new run.
 */
final class StoreOwner {
  private static final Logger LOG = LoggerFactory.getLogger(StoreOwner.class);
  private static final String PREFIX = "cluster-";

  private final Path store;

  StoreOwner(Path store) {
    this.store = store;
  }

  void refuseOtherThan(long cluster) {
    try {
      if (Directories.list(store).stream()
          .anyMatch(file -> isMark(file) && !file.equals(mark(cluster)))) {
        throw new BadInputException(
            store
                + " holds the histories of another cluster. Move it away, and start the node again");
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Whether the store has never been a part of a cluster. */
  boolean isUnclaimed() {
    try {
      return Directories.list(store).stream().noneMatch(StoreOwner::isMark);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static boolean isMark(Path file) {
    return file.getFileName().toString().startsWith(PREFIX);
  }

  /** A node starts on a full disk too, and then tries again at its next start. */
  void claim(long cluster) {
    try {
      if (!Files.exists(mark(cluster))) {
        Files.createFile(mark(cluster), OwnerOnly.FILE);
        Directories.sync(store);
      }
    } catch (IOException e) {
      LOG.warn("Cannot note the store's cluster: {}", e.toString());
    }
  }

  private Path mark(long cluster) {
    return store.resolve(PREFIX + Long.toHexString(cluster));
  }
}
