package io.cutwatch.history;

/** The bytes are not a history that this version can read. */
public class CorruptHistoryException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public CorruptHistoryException(String message) {
    super(message);
  }
}
