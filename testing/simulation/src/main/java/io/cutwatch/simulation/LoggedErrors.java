package io.cutwatch.simulation;

import io.cutwatch.node.checking.Lenders;
import io.cutwatch.node.retention.Retainer;
import java.util.logging.Handler;
import java.util.logging.Level;
import java.util.logging.LogRecord;
import java.util.logging.Logger;

/** Fails the seed in which a node logs an error of its trimming, which it would only try again. */
final class LoggedErrors extends Handler {
  /** Held, since a logger that nothing refers to loses its settings. */
  private static final Logger TRIMMING = Logger.getLogger(Retainer.class.getName());

  private static final Logger LENDING = Logger.getLogger(Lenders.class.getName());

  private LoggedErrors() {}

  static void watch() {
    TRIMMING.addHandler(new LoggedErrors());
    LENDING.setLevel(Level.WARNING);
  }

  @Override
  public void publish(LogRecord entry) {
    if (entry.getLevel().equals(Level.SEVERE)) {
      throw new AssertionError(entry.getMessage() + ": " + entry.getThrown(), entry.getThrown());
    }
  }

  @Override
  public void flush() {}

  @Override
  public void close() {}
}
