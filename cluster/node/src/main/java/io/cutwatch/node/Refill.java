package io.cutwatch.node;

import io.cutwatch.os.Directories;
import io.cutwatch.os.OwnerOnly;
import io.cutwatch.store.StoreStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * An empty file that says that a member's store has started empty, and has not yet got all that the
 * others have. Until then, bytes that it had helped to confirm may have only one copy.
 */
public final class Refill {
  private static final System.Logger LOG = System.getLogger(Refill.class.getName());

  private final Path store;
  private final Path mark;

  public Refill(Path store) {
    this.store = store;
    mark = store.resolve("refilling");
  }

  public void begin() {
    try {
      if (Files.notExists(mark)) {
        Files.createFile(mark, OwnerOnly.FILE);
        Directories.sync(store);
      }
    } catch (IOException e) {
      LOG.log(System.Logger.Level.WARNING, "Cannot create {0}: {1}", mark, e);
    }
  }

  public boolean isUnderWay() {
    return !Files.notExists(mark);
  }

  /** A file that cannot be read leaves the same doubt as an empty start. */
  public boolean mayLackCopies(StoreStatus status) {
    return isUnderWay() || (!status.doubts().unreadable().isEmpty() && !isComplete(status));
  }

  public void endIfComplete(StoreStatus status) {
    if (isComplete(status)) {
      end();
    }
  }

  private static boolean isComplete(StoreStatus status) {
    boolean knowsItsShare = !status.share().groups().isEmpty();
    return knowsItsShare && status.doubts().unheard().isEmpty() && status.missingBytes() == 0;
  }

  public void end() {
    try {
      Files.deleteIfExists(mark);
    } catch (IOException e) {
      LOG.log(System.Logger.Level.DEBUG, "The refill's mark stays for now", e);
    }
  }
}
