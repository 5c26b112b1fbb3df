package io.cutwatch.os;

import java.io.IOException;

/** A file was read, and its bytes are wrong. Unlike other errors of a disk, this does not pass. */
public final class DamagedFileException extends IOException {
  private static final long serialVersionUID = 1L;

  public DamagedFileException(String message) {
    super(message);
  }
}
