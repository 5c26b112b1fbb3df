package io.cutwatch.model;

/** Which code this JVM runs. */
public final class Build {
  /** As the launcher gives it: a commit's start, perhaps with {@code -dirty}, or unknown. */
  public static final String COMMIT = System.getProperty("cutwatch.commit", "unknown");

  private Build() {}
}
