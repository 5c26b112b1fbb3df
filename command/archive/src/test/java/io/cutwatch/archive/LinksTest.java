package io.cutwatch.archive;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LinksTest {
  @Test
  void theRepositoryHasNoDeadLink() throws IOException {
    assertThat(Links.deadIn(Path.of("../.."))).isEmpty();
  }

  @Test
  void aLinkIsDeadIfTheTreeLacksItsFileOrItsHeading(@TempDir Path directory) throws IOException {
    Path tree = Files.createDirectory(directory.resolve("tree"));
    Files.writeString(directory.resolve("outside.md"), "");
    Files.writeString(tree.resolve("page.md"), "# A host's `clock`\n# Twice\n# Twice\n");
    Files.writeString(
        tree.resolve("README.md"),
        """
        # Top
        [a](page.md#a-hosts-clock) [b](page.md#twice-1) [c](#top) [d](https://example.com) `[e](no)`
        [f](page.md#top) [g](#twice) ![h](gone.png) [i](../outside.md)
        """);
    assertThat(Links.deadIn(tree))
        .containsExactly(
            "README.md: page.md#top",
            "README.md: #twice",
            "README.md: gone.png",
            "README.md: ../outside.md");
  }
}
