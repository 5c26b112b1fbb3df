package io.cutwatch.api;

/** The debugger itself failed or could not be reached. It says nothing about any watch. */
public class DebuggerException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public DebuggerException(String message) {
    super(message);
  }

  public DebuggerException(String message, Throwable cause) {
    super(message, cause);
  }
}
