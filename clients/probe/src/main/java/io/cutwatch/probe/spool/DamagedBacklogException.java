package io.cutwatch.probe.spool;

import java.io.IOException;
import java.nio.file.Path;

/** A block in an overflow file fails its checksum. */
public final class DamagedBacklogException extends IOException {
  private static final long serialVersionUID = 1;

  DamagedBacklogException(Path file) {
    super(file + " has a block that fails its checksum");
  }
}
