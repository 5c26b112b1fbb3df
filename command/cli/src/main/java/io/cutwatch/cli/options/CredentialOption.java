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
          "The cluster's credential, needed beyond loopback. Default: CUTWATCH_CREDENTIAL.")
  @Nullable Path file;

  public @Nullable Credential load() {
    return file == null ? null : Credential.load(file);
  }
}
