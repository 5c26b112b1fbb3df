package io.cutwatch.ledger;

import java.io.IOException;
import java.io.UncheckedIOException;

/** A {@link Table} has failed, on this node alone. Any other fault in a command is met by all. */
public final class TableFailure extends UncheckedIOException {
  private static final long serialVersionUID = 1;

  public TableFailure(IOException cause) {
    super(cause);
  }
}
