package io.cutwatch.probe.internal;

/** Reports trouble through the application's logging, which is not loaded until there is some. */
public final class Warnings {
  private Warnings() {}

  public static void warn(String message) {
    System.getLogger("io.cutwatch.probe").log(System.Logger.Level.WARNING, "Cutwatch: " + message);
  }
}
