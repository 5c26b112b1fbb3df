package io.cutwatch.load;

import io.cutwatch.load.rig.Product;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The option that picks which build is measured. */
final class ProductOption {
  @Option(
      names = "--product",
      paramLabel = "DIR",
      description =
          "Take the nodes, shipper and probe from this other build: a built checkout, or an unpacked release.")
  private @Nullable Path directory;

  boolean isGiven() {
    return directory != null;
  }

  void apply() throws IOException {
    if (directory != null) {
      Product.choose(directory);
    }
  }
}
