package io.cutwatch.node.waiting;

import io.cutwatch.api.DebuggerException;

/** This node cannot serve a request just now. Another node, or a later try, may. */
public final class UnavailableException extends DebuggerException {
  private static final long serialVersionUID = 1L;

  public UnavailableException(String message) {
    super(message);
  }
}
