package io.cutwatch.node;

import io.cutwatch.api.DebuggerException;

/** This node cannot serve a request just now. Another node, or a later try, may. */
final class UnavailableException extends DebuggerException {
  private static final long serialVersionUID = 1L;

  UnavailableException(String message) {
    super(message);
  }
}
