package io.cutwatch.api;

/** No node could answer, so another request would fare no better. */
public final class UnreachableException extends DebuggerException {
  private static final long serialVersionUID = 1L;

  UnreachableException(Throwable cause) {
    super("no node could answer: " + cause.getMessage(), cause);
  }
}
