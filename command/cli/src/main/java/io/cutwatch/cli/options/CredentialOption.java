package io.cutwatch.cli.options;

import io.cutwatch.wire.Credential;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The option that every link beyond loopback needs. */
public final class CredentialOption {
  @Option(
      names = "--credential",
      paramLabel = "FILE",
      defaultValue = "${env:CUTWATCH_CREDENTIAL}",
      description =
          "A credential of the cluster, needed beyond loopback. Default: CUTWATCH_CREDENTIAL.")
  @Nullable Path file;

  private @Nullable Credential loaded;

  /** Reads the file only once, since it may be a pipe. */
  public @Nullable Credential load() {
    if (loaded == null && file != null) {
      loaded = Credential.load(file);
    }
    return loaded;
  }
}
