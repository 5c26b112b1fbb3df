package io.cutwatch.api;

/** A change is going well, but outlasts one request. The same request again waits on. */
public final class UnderWayException extends DebuggerException {
  private static final long serialVersionUID = 1L;

  public UnderWayException(String message) {
    super(message);
  }
}
