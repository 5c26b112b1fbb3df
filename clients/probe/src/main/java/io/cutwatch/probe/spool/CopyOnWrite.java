package io.cutwatch.probe.spool;

import io.cutwatch.probe.internal.Warnings;
import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Btrfs needs a new block for a store to a mapped page, so on a full disk the store fails and takes
 * the application with it. An attribute of the file turns that off. Java 17 cannot set one itself.
 * Such a store then still takes milliseconds, as the kernel first looks for room, so a history has
 * a gap while the disk is nearly full.
 */
final class CopyOnWrite {
  private static final long LEAST_FREE_BYTES = 8 << 20;

  private CopyOnWrite() {}

  /** The file must still be empty. */
  static void turnOff(Path file) {
    if (!isOnBtrfs(file)) {
      return;
    }
    String failure;
    try {
      Process chattr =
          new ProcessBuilder("chattr", "+C", file.toAbsolutePath().toString())
              .redirectOutput(Redirect.DISCARD)
              .redirectError(Redirect.DISCARD)
              .start();
      int status = chattr.onExit().join().exitValue();
      if (status == 0) {
        return;
      }
      failure = "chattr exited with " + status;
    } catch (IOException e) {
      failure = e.toString();
    }
    Warnings.warn(
        "a full disk can crash this process, unless the spool's root was made with `chattr +C`: "
            + failure);
  }

  static boolean isNearlyFull(File file) {
    return file.getUsableSpace() < LEAST_FREE_BYTES && file.exists();
  }

  static boolean hasRoomToSpare(File file) {
    return file.getUsableSpace() >= 2 * LEAST_FREE_BYTES;
  }

  static boolean isOnBtrfs(Path file) {
    return isOn("btrfs", file);
  }

  static boolean isOn(String fileSystem, Path file) {
    try {
      return Files.getFileStore(file).type().equals(fileSystem);
    } catch (IOException noListOfMounts) {
      return false;
    }
  }
}
