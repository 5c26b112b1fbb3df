package io.cutwatch.shipper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutwatch.os.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClaimsTest {
  @Test
  void aClaimThatCannotBeLookedAtIsNotTakenForAnotherRuns(@TempDir Path directory)
      throws IOException {
    var run = new Spools.RunId("run", "cluster", 1);
    Claims.claim(directory, run);
    assertThat(Claims.owner(directory, run)).isEqualTo(Spools.Owner.THIS_RUN);
    Path claim = Directories.list(directory).get(0);
    Files.delete(claim);
    Files.createSymbolicLink(claim, claim); // A loop makes stat fail, even for root.

    assertThatThrownBy(() -> Claims.owner(directory, run)).isInstanceOf(IOException.class);
  }
}
