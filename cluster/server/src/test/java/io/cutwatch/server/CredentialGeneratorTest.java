package io.cutwatch.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutwatch.model.BadInputException;
import io.cutwatch.wire.Credential;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CredentialGeneratorTest {
  @Test
  void aCredentialIsPrivateAndNeverReplaced(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("credential");
    CredentialGenerator.create(file);

    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
        .isEqualTo("rw-------");
    assertThatThrownBy(() -> CredentialGenerator.create(file))
        .hasMessageContaining("already exists");
    Files.writeString(file, "junk");
    assertThatThrownBy(() -> Credential.load(file)).isInstanceOf(BadInputException.class);
  }
}
