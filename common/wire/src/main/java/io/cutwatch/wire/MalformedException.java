package io.cutwatch.wire;

/** Bytes or messages that break their format. On a link, it costs the sender that link. */
public final class MalformedException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public MalformedException(String message) {
    super(message);
  }
}
