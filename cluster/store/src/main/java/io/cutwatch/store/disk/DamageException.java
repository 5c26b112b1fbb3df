package io.cutwatch.store.disk;

import java.io.EOFException;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;

/** A file's bytes are wrong, gone or unreadable. It may be for good, so repair must not wait. */
public final class DamageException extends IOException {
  private static final long serialVersionUID = 1L;

  public DamageException(String file) {
    super(file + " is damaged");
  }

  private DamageException(String file, IOException cause) {
    super(file + " is damaged or cannot be read (" + cause.getMessage() + ")", cause);
  }

  /** The disk refused the read, as against giving wrong bytes or too few. */
  public boolean isReadError() {
    return getCause() != null
        && !(getCause() instanceof EOFException || getCause() instanceof NoSuchFileException);
  }

  /**
   * As {@link Disk#read}, but tells a bad file from trouble with all, such as a lack of handles.
   */
  public static void readOrThrow(Disk disk, String file, long position, byte[] into, int length)
      throws IOException {
    try {
      disk.read(file, position, into, length);
    } catch (IOException e) {
      boolean passing =
          e instanceof ClosedChannelException
              || (e instanceof FileSystemException && !(e instanceof NoSuchFileException));
      throw passing ? e : new DamageException(file, e);
    }
  }
}
