package io.cutwatch.server;

import static io.cutwatch.node.Patience.PATIENCE;
import static io.cutwatch.node.Patience.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.os.Directories;
import io.cutwatch.probe.Probe;
import io.cutwatch.probe.spool.Spool;
import io.cutwatch.probe.spool.SpoolEntry;
import io.cutwatch.probe.spool.SpoolReader;
import io.cutwatch.probe.spool.SpoolRun;
import io.cutwatch.probe.spool.UnshippedMarks;
import io.cutwatch.shipper.Shipper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A history is written and deleted while its host's shipper is away, which so never sees it. */
@Tag("slow")
class DeletedUnseenTest extends HostFixture {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itIsAGapThoughTheProcessRestarts(boolean wholeDirectory) throws Exception {
    leadUnseen();
    if (wholeDirectory) {
      directory().delete();
    } else {
      deleteSpoolFiles();
    }
    liveHarmlessly(RUN, "spool");
    ship("h", "spool");
    finish(RUN);

    assertLostOnlyThrough(finalWatch(RUN), "were deleted");
  }

  @Test
  void soIsARestartOfAHistoryThatWasListedAsEnded() throws Exception {
    start(RUN);
    liveAndBeListed();
    live(RUN, "spool", "b", true);
    deleteSpoolFiles();
    ship("h", "spool");
    finish(RUN);

    assertLostOnlyThrough(finalWatch(RUN), "were deleted");
  }

  @Test
  void aRestartThatIsShippedLeavesNoGapAndNoMark() throws Exception {
    start(RUN);
    liveAndBeListed();
    liveAndBeListed();
    ship("h", "spool");
    finish(RUN);

    assertThat(finalWatch(RUN).gaps()).isEmpty();
    var marks = new UnshippedMarks(root.resolve("spool"));
    eventually("the run leaves no marks", () -> !hasAny(marks));
  }

  /** The stores have its beginning, but a checker that is behind would not wait for that. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soIsALifeThatWasShippedInPartAndNeverListed(boolean restart) throws Exception {
    ship("h", "spool").close();
    start(RUN);
    if (restart) {
      liveAndBeListed();
    }
    try (Probe b = open(RUN, "spool", "b")) {
      Shipper shipper = ship("h", "spool");
      awaitRelease();
      shipper.close();
      b.flag("leader").set(true);
    }
    deleteSpoolFiles();
    liveHarmlessly(RUN, "spool");
    ship("h", "spool");
    finish(RUN);

    eventually(
        "the deletion is a final gap",
        () ->
            cluster.client.report(RUN, 0).watches().get(0).gaps().stream()
                .anyMatch(gap -> gap.lost() && gap.reason().contains("were deleted")));
  }

  @Test
  void aListedRestartMayBeDeleted() throws Exception {
    start(RUN);
    liveAndBeListed();
    liveAndBeListed();
    deleteSpoolFiles();
    ship("h", "spool");
    finish(RUN);

    assertThat(finalWatch(RUN).gaps()).isEmpty();
  }

  @Test
  void soMayAShippedOneThatItsShipperCanStillList() throws Exception {
    Shipper shipper = ship("h", "spool");
    start(RUN);
    liveHarmlessly(RUN, "spool");
    liveHarmlessly(RUN, "spool");
    awaitRelease();
    eventually("it has seen them end", () -> !HostIdentityTest.hasUnshipped(shipper));
    deleteSpoolFiles();
    finish(RUN);

    assertThat(finalWatch(RUN).gaps()).isEmpty();
  }

  /** A probe of 0.3.0 leaves nothing outside the run's directory. */
  @Test
  void aDirectoryThatAShipperHadSeenIsAGapThoughItsProbesLeaveNoMark() throws Exception {
    start(RUN);
    Shipper shipper = ship("h", "spool");
    live(RUN, "spool", "b", false);
    awaitRelease();
    shipper.close();
    live(RUN, "spool", "b", true);
    Directories.deleteTree(root.resolve("spool/unshipped"));
    directory().delete();
    ship("h", "spool");
    liveHarmlessly(RUN, "spool");
    finish(RUN);

    eventually(
        "the deletion is a final gap",
        () ->
            cluster.client.report(RUN, 0).watches().get(0).gaps().stream()
                .anyMatch(gap -> gap.lost() && gap.reason().contains("were deleted")));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aShippedRestartOfAnEarlierClustersRunLeavesNoGap(boolean listed) throws Exception {
    start(RUN);
    liveAndBeListed();
    if (listed) {
      liveAndBeListed();
    } else {
      liveHarmlessly(RUN, "spool");
      ship("h", "spool");
      awaitRelease();
    }
    replaceCluster();
    Directories.deleteTree(directory().directory());
    start(RUN);
    ship("h", "spool");
    liveHarmlessly(RUN, "spool");
    finish(RUN);

    assertThat(finalWatch(RUN).gaps()).isEmpty();
  }

  @Test
  void itIsAGapThoughTheHostRetires() throws Exception {
    leadUnseen();
    directory().delete();
    assertThat(ship("h", "spool").retire(PATIENCE)).isTrue();
    ship("other", "other");
    liveHarmlessly(RUN, "other");
    finish(RUN);

    assertLostOnlyThrough(finalWatch(RUN), "were deleted");
  }

  @Test
  void itIsNothingToARunOfThatNameThatStartsLater() throws Exception {
    ship("h", "spool").close();
    live(RUN, "spool", "b", true);
    directory().delete();
    ship("h", "spool");
    eventually("its mark is dropped", this::hasNoMarks);
    start(RUN);
    liveHarmlessly(RUN, "spool");
    finish(RUN);

    assertThat(finalWatch(RUN).gaps()).isEmpty();
    cluster.client.deleteRun(RUN);
    eventually("the run leaves no marks", this::hasNoMarks);
  }

  private void liveAndBeListed() throws InterruptedException {
    try (Shipper shipper = ship("h", "spool")) {
      liveHarmlessly(RUN, "spool");
      assertThat(shipper.retire(PATIENCE)).isTrue();
    }
  }

  private void deleteSpoolFiles() throws IOException {
    for (SpoolEntry history : directory().histories()) {
      Files.delete(history.file());
    }
  }

  private void awaitRelease() throws IOException {
    for (SpoolEntry history : directory().histories()) {
      eventually("all is confirmed", () -> isReleased(history));
    }
  }

  private static boolean isReleased(SpoolEntry history) {
    try (SpoolReader reader = history.open()) {
      return reader.released() == reader.length();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static boolean hasAny(UnshippedMarks marks) {
    try {
      return marks.hasAny(RUN);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void leadUnseen() throws InterruptedException {
    Shipper shipper = ship("h", "spool");
    shipper.close();
    start(RUN);
    live(RUN, "spool", "b", true);
  }

  private SpoolRun directory() throws IOException {
    return new Spool(root.resolve("spool")).run(RUN);
  }
}
