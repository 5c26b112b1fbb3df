package io.cutwatch.checker.scratch;

/**
 * A snapshot, or a page, failed its checksum or is of another version. Trying again cannot help.
 */
public final class DamagedSnapshotException extends IllegalStateException {
  private static final long serialVersionUID = 1L;

  DamagedSnapshotException(String message) {
    super(message);
  }
}
