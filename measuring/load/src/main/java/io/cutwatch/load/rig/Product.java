package io.cutwatch.load.rig;

import io.cutwatch.launch.Launcher;
import io.cutwatch.model.BadInputException;
import io.cutwatch.probe.Probe;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The build whose nodes, shippers and probes this JVM starts: its own, unless another is chosen.
 * The choice is for the whole JVM, as the {@link Launcher}'s script is.
 */
public final class Product {
  /** Some releases keep the history format in a jar of its own. */
  private static final String PROBE_JARS = "cutwatch-(probe|history)-.*\\.jar";

  private record Other(Path directory, String probeClassPath) {}

  private static volatile @Nullable Other other;

  private Product() {}

  public static void choose(Path directory) throws IOException {
    Path ofCheckout = directory.resolve("target/launcher/latest");
    Path home = Files.isDirectory(ofCheckout) ? ofCheckout : directory;
    if (!Files.isExecutable(home.resolve("bin/cutwatch"))
        || !Files.isDirectory(home.resolve("lib"))) {
      throw new BadInputException(
          directory
              + ": neither an unpacked release, nor a checkout whose ./cutwatch has been run");
    }
    Path real = home.toRealPath();
    try (Stream<Path> jars = Files.list(real.resolve("lib"))) {
      String classPath =
          jars.filter(jar -> jar.getFileName().toString().matches(PROBE_JARS))
              .map(Path::toString)
              .collect(Collectors.joining(File.pathSeparator));
      other = new Other(directory, classPath);
    }
    System.setProperty(Launcher.SCRIPT, real.resolve("bin/cutwatch").toString());
  }

  /** The other build's directory, as it was given. */
  public static Optional<Path> chosen() {
    return Optional.ofNullable(other).map(Other::directory);
  }

  static String probeClassPath() {
    Other build = other;
    return build == null ? Jvm.locationOf(Probe.class) : build.probeClassPath();
  }
}
