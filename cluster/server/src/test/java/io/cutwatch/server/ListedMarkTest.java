package io.cutwatch.server;

import static io.cutwatch.node.Patience.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.api.Verdict;
import io.cutwatch.probe.spool.Spool;
import io.cutwatch.shipper.Shipper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A shipper cannot write the mark by which it would notice that a restore had lost its list. */
@Tag("slow")
class ListedMarkTest extends HostFixture {
  private Shipper shipper;
  private Path directory;
  private Path mark;

  @BeforeEach
  void listWithNoMark() throws IOException, InterruptedException {
    shipper = ship("h", "spool");
    start(RUN);
    liveHarmlessly(RUN, "spool");
    directory = new Spool(root.resolve("spool")).run(RUN).directory();
    mark = directory.resolve("listed-" + UUID.nameUUIDFromBytes("h".getBytes(UTF_8)));
    Files.createSymbolicLink(mark, root.resolve("nowhere"));
    finish(RUN);
    assertThat(finalWatch(RUN).verdict()).isEqualTo(Verdict.NEVER_HELD);
  }

  @Test
  void theSpoolsStayUntilItCan() throws IOException {
    assertThat(hasSpools()).isTrue();
    Files.delete(mark);

    assertMarkedOnceTheSpoolsAreGone();
  }

  @Test
  void itsSuccessorWritesTheMark() throws IOException, InterruptedException {
    shipper.close();
    Files.delete(mark);
    ship("h", "spool");

    assertMarkedOnceTheSpoolsAreGone();
  }

  private void assertMarkedOnceTheSpoolsAreGone() {
    eventually("the spools are deleted", () -> !hasSpools());
    assertThat(Files.isRegularFile(mark, NOFOLLOW_LINKS)).as("the mark is there").isTrue();
  }

  private boolean hasSpools() {
    return Stream.of(directory.toFile().list()).anyMatch(name -> name.endsWith(".spool"));
  }
}
