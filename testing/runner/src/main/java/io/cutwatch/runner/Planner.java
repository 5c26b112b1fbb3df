package io.cutwatch.runner;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.util.stream.Collectors.joining;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.lang.management.ManagementFactory;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.platform.engine.FilterResult;
import org.junit.platform.engine.TestDescriptor;
import org.junit.platform.launcher.Launcher;
import org.junit.platform.launcher.LauncherDiscoveryListener;
import org.junit.platform.launcher.LauncherDiscoveryRequest;
import org.junit.platform.launcher.PostDiscoveryFilter;

/**
 * Makes a JVM that Surefire started write down its set-up and its tests, and run none of them. So
 * the poms alone say which tests there are, and how they run.
 */
public final class Planner implements PostDiscoveryFilter, LauncherDiscoveryListener {
  /** The directory for the plans. Without it, this class does nothing. */
  private static final @Nullable String PLANS = System.getenv("CUTWATCH_TEST_PLANS");

  // JUnit makes one instance for each of the two interfaces.
  private static List<PostDiscoveryFilter> surefiresFilters = List.of();
  private static @Nullable Path plan;

  @Override
  public void launcherDiscoveryStarted(LauncherDiscoveryRequest request) {
    surefiresFilters = request.getPostDiscoveryFilters();
  }

  @Override
  public FilterResult apply(TestDescriptor test) {
    if (PLANS == null) {
      return FilterResult.included("not planning");
    }
    if ((test.isTest() || (test.getChildren().isEmpty() && test.mayRegisterTests()))
        && surefiresFilters.stream().allMatch(filter -> filter.apply(test).included())) {
      try {
        if (plan == null) {
          plan = writeSetUp(Path.of(PLANS));
        }
        String tags = test.getTags().stream().map(tag -> "\t" + tag.getName()).collect(joining());
        Files.writeString(plan.resolve("tests"), test.getUniqueId() + tags + "\n", CREATE, APPEND);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return FilterResult.excluded("planned");
  }

  private static Path writeSetUp(Path plans) throws IOException {
    Path made = Files.createTempDirectory(plans, System.currentTimeMillis() + "-");
    Files.writeString(made.resolve("directory"), System.getProperty("user.dir"));
    Files.writeString(made.resolve("java"), System.getProperty("java.home") + "/bin/java");
    Files.writeString(
        made.resolve("classpath"),
        System.getProperty("java.class.path") + File.pathSeparator + launcherJar());
    Files.write(made.resolve("flags"), ManagementFactory.getRuntimeMXBean().getInputArguments());
    // The user's own variables may hold secrets, and the queue has them anyway.
    List<String> inherited = Files.readAllLines(plans.resolveSibling("inherited"));
    Files.writeString(
        made.resolve("environment"),
        String.join(
            "\0",
            System.getenv().entrySet().stream()
                .filter(variable -> !inherited.contains(variable.getKey()))
                .map(variable -> variable.getKey() + "=" + variable.getValue())
                .toList()));
    try (Writer properties = Files.newBufferedWriter(made.resolve("properties"))) {
      System.getProperties().store(properties, null);
    }
    return made;
  }

  /** Surefire picks the version that fits the module's JUnit. */
  private static Path launcherJar() throws IOException {
    try {
      return Path.of(Launcher.class.getProtectionDomain().getCodeSource().getLocation().toURI());
    } catch (URISyntaxException e) {
      throw new IOException(e);
    }
  }
}
