package io.cutwatch.checker.base;

/** A snapshot is of a checker that went by a base which this one has yet to be told of. */
public final class UnknownBaseException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public UnknownBaseException() {
    super("waiting for the ledger to get the run's latest base");
  }
}
