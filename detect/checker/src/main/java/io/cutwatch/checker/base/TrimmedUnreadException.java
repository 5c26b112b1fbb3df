package io.cutwatch.checker.base;

/**
 * History was trimmed before a checker had read it. That checker, or its snapshot, is of no use.
 */
public final class TrimmedUnreadException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public TrimmedUnreadException() {
    super("it fell behind the run's retention, and starts again");
  }
}
