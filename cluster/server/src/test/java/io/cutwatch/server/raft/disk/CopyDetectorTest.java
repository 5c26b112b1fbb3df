package io.cutwatch.server.raft.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

public class CopyDetectorTest {
  private static final String CHOWN = "chown -R $(id -u):$(id -g) live";

  @TempDir Path root;
  private CopyDetector anchor;
  private String fingerprint;
  private CopyDetector.@Nullable Origin origin;

  @BeforeEach
  void makeAnchor() throws IOException {
    anchor = new CopyDetector(Files.createDirectory(root.resolve("live")));
    anchor.create();
    fingerprint = anchor.fingerprint();
    origin = anchor.origin();
  }

  @ParameterizedTest
  @ValueSource(strings = {CHOWN, "chmod -R g+rwx live", CHOWN + " && chmod -R g+rw live"})
  void aChangeOfOwnerOrModeMakesNoCopy(String change) throws Exception {
    assumeTrue(origin != null, "this JVM or file system has no birth times");
    run(root, change);
    assertThat(anchor.fingerprint()).isNotEqualTo(fingerprint);
    assertThat(anchor.matches(fingerprint, origin)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "cp -a live old && rm -r live && cp -a old live",
        "cp -a live old && cp -a old/. live",
        "cp -r live old && cp -r old/. live",
        "cp -a live old && cp old/anchor live/anchor",
        "cp -aL live old && rm -r live && mv old live",
        "tar --format=posix -cf old.tar live && tar -xf old.tar"
      })
  void aCopyIsStillOneAfterAChangeOfOwner(String restore) throws Exception {
    run(root, restore);
    assertThat(anchor.matches(fingerprint, origin)).isFalse();
    run(root, CHOWN);
    assertThat(anchor.matches(fingerprint, origin)).isFalse();
  }

  @Test
  void aCopyThatIsWrittenIntoTheFilesAndSkipsLinksIsOne() throws Exception {
    run(root, "cp -a live old && cp -p old/anchor live/anchor");
    assertThat(anchor.matches(fingerprint, origin)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"true", CHOWN})
  void soIsOneFromBeforeTheLastStartWhateverFollows(String then) throws Exception {
    run(root, "cp -a live old");
    anchor.create();
    run(root, "cp -p old/anchor live/anchor && " + then);
    assertThat(anchor.matches(fingerprint, origin)).isFalse();
  }

  /** As with rsync, which restores the identity but leaves alone what looks the same. */
  @Test
  void soIsOneFromBeforeTheLastStartThatLeavesTheAnchorAlone() throws Exception {
    assumeTrue(origin != null, "this JVM or file system has no birth times");
    run(root, "true");
    anchor.create();
    assertThat(anchor.matches(fingerprint, origin)).isFalse();
  }

  @Test
  void anAnchorThatWasStoredWithNoOriginGoesByItsChangeTime() throws Exception {
    Files.delete(root.resolve("live/anchor-link"));
    assertThat(anchor.matches(fingerprint, null)).isTrue();
    run(root, CHOWN);
    assertThat(anchor.matches(fingerprint, null)).isFalse();
  }

  /** It first waits, since the times of files advance in ticks of up to 10 ms. */
  public static void run(Path directory, String script) throws IOException, InterruptedException {
    var shell = new ProcessBuilder("sh", "-c", "sleep 0.02 && " + script);
    assertThat(shell.directory(directory.toFile()).start().waitFor()).as(script).isZero();
  }
}
