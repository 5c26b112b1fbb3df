package io.cutwatch.harness;

import static org.assertj.core.api.Assertions.assertThat;

/** The build runs an adapter's tests again with the oldest library that it supports. */
public final class Library {
  private Library() {}

  /** Asserts that the class comes from the version which this pass of the tests is meant for. */
  public static void assertVersionOf(Class<?> type) {
    assertThat(type.getProtectionDomain().getCodeSource().getLocation().getPath())
        .endsWith("-" + System.getProperty("library.version") + ".jar");
  }
}
