package io.cutwatch.runner;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.platform.engine.discovery.DiscoverySelectors;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;

/** Runs some tests of a plan. Its arguments are files: properties, the tests' ids, and results. */
public final class Worker {
  private Worker() {}

  public static void main(String[] arguments) throws IOException {
    try (Reader properties = Files.newBufferedReader(Path.of(arguments[0]))) {
      System.getProperties().load(properties);
    }
    var tests =
        Files.readAllLines(Path.of(arguments[1])).stream()
            .map(DiscoverySelectors::selectUniqueId)
            .toList();
    try (var results = new PrintWriter(Files.newBufferedWriter(Path.of(arguments[2])), true)) {
      LauncherFactory.create()
          .execute(
              LauncherDiscoveryRequestBuilder.request().selectors(tests).build(),
              new Results(results));
    }
    // Tests may leave threads behind.
    System.exit(0);
  }
}
