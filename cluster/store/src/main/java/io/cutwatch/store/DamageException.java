package io.cutwatch.store;

import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;

/** A file's bytes are wrong or gone, and trying again will not bring them back. */
final class DamageException extends IOException {
  private static final long serialVersionUID = 1L;

  DamageException(String file) {
    super(file + " is damaged");
  }

  /** As {@link Disk#read}, but tells lost bytes from a passing error, such as a lack of handles. */
  static void readOrThrow(Disk disk, String file, long position, byte[] into, int length)
      throws IOException {
    try {
      disk.read(file, position, into, length);
    } catch (IOException e) {
      boolean passing =
          e instanceof ClosedChannelException
              || (e instanceof FileSystemException && !(e instanceof NoSuchFileException));
      if (passing) {
        throw e;
      }
      DamageException damage = new DamageException(file);
      damage.initCause(e);
      throw damage;
    }
  }
}
