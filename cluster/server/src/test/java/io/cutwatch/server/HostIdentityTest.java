package io.cutwatch.server;

import static io.cutwatch.api.Verdict.DETECTED;
import static io.cutwatch.api.Verdict.INCOMPLETE;
import static io.cutwatch.api.Verdict.NEVER_HELD;
import static io.cutwatch.node.Patience.PATIENCE;
import static io.cutwatch.node.Patience.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.api.Abandon;
import io.cutwatch.api.RunFinish;
import io.cutwatch.ledger.Command;
import io.cutwatch.os.Directories;
import io.cutwatch.probe.spool.Spool;
import io.cutwatch.shipper.Shipper;
import io.cutwatch.wire.HostId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Only the spool that a run waits for can say that it holds no more. */
@Tag("slow")
class HostIdentityTest extends HostFixture {
  @ParameterizedTest
  @ValueSource(strings = {"empty", "copied", "twin"})
  void anotherSpoolUnderTheNameDoesNotVouchForTheFirst(String other) throws Exception {
    Shipper first = ship("h", "real");
    if (other.equals("twin")) {
      ship("h", other);
    }
    start(RUN);
    first.close();
    if (other.equals("copied")) {
      copy(root.resolve("real"), root.resolve(other));
    }
    live(RUN, "real", "b", true);
    if (!other.equals("twin")) {
      ship("h", other);
    }
    liveHarmlessly(RUN, other);

    finish(RUN);
    awaitListsBut(RUN, 1);
    eventually("a list is in", () -> cluster.run(RUN).facts().listed().size() == 2);

    assertThat(cluster.run(RUN).facts().unconfirmedHosts()).containsExactly("h");
    eventually("the status says so", () -> !host("h").connected());
    assertThat(host("h").problem()).contains("another spool");
    ship("h", "real");
    assertThat(finalWatch(RUN).verdict()).isEqualTo(DETECTED);
  }

  @Test
  void abandoningAReplacedHostSparesItsSuccessor() throws Exception {
    Shipper lost = ship("h", "lost");
    start(RUN);
    lost.close();
    eventually("it is away", () -> !host("h").connected());
    List<HostId> before = cluster.ledger(0).view().hosts();
    ship("h", "new");
    HostId successor =
        cluster.ledger(0).view().hosts().stream()
            .filter(id -> !before.contains(id))
            .findAny()
            .orElseThrow();

    cluster.client.abandon(RUN, new Abandon(Abandon.Kind.HOST, "h"));

    assertThat(cluster.ledger(0).view().hosts()).containsExactly(successor);
    assertThat(cluster.ledger(0).view().awaitedHosts(RUN)).containsExactly(successor);
    cluster.client.abandon(RUN, new Abandon(Abandon.Kind.HOST, "h"));
    assertThat(cluster.ledger(0).view().awaitedHosts(RUN)).containsExactly(successor);
    assertThat(cluster.ledger(0).view().hosts()).as("it is connected").containsExactly(successor);
  }

  @Test
  void aListUnderAnotherNameIsNoSignOfARestore() throws Exception {
    Shipper first = ship("east", "spool");
    start(RUN);
    first.close();
    liveHarmlessly(RUN, "spool");
    Shipper renamed = ship("west", "spool");
    finish(RUN);
    eventually(
        "it has noted its list",
        () -> {
          try (Stream<Path> files = Files.walk(root.resolve("spool"))) {
            return files.anyMatch(file -> file.getFileName().toString().startsWith("listed"));
          } catch (IOException | UncheckedIOException deletedMeanwhile) {
            return false;
          }
        });
    renamed.close();

    ship("east", "spool");

    assertThat(finalWatch(RUN).verdict()).isEqualTo(NEVER_HELD);
  }

  @Test
  void aCloneOfTheDiskCannotKeepTheOriginalOffTheList() throws Exception {
    ship("h", "original");
    long original = cluster.ledger(0).view().hosts().get(0).spool();

    cluster.ledger(0).submit(new Command.RegisterHost("h", 7, List.of(original))).join();

    eventually("both are listed", () -> cluster.ledger(0).view().hosts().size() == 2);
    assertThat(cluster.ledger(0).view().hosts()).extracting(HostId::spool).doesNotContain(original);
  }

  @Test
  void aSpoolOfAnOlderReleaseTakesThePlaceOfItsName() throws Exception {
    cluster.client.runs();
    cluster.ledger(0).submit(new Command.RegisterHost("h")).join();
    start(RUN);
    live(RUN, "old", "b", true);
    Files.createFile(root.resolve("old").resolve(Spool.SHIPPER_LOCK_FILE));
    ship("h", "other");
    liveHarmlessly(RUN, "other");
    finish(RUN);
    awaitListsBut(RUN, 1);
    assertThat(cluster.ledger(0).view().awaitedHosts(RUN)).containsExactly(HostId.named("h"));

    ship("h", "old");

    assertThat(finalWatch(RUN).verdict()).isEqualTo(DETECTED);
    assertThat(host("h").connected()).isTrue();
  }

  @Test
  void aSpoolThatIsDeletedUnderItsShipperIsAFinalGapOfThatRunAlone() throws Exception {
    Shipper shipper = ship("h", "spool");
    start(RUN);
    liveHarmlessly(RUN, "spool");
    awaitHistories(RUN, 2);
    eventually("all is confirmed", () -> !hasUnshipped(shipper));

    Directories.deleteTree(root.resolve("spool"));
    finish(RUN);

    assertLostOnlyThrough(finalWatch(RUN), "were deleted");
    start("next");
    liveHarmlessly("next", "spool");
    shipper.close();
    ship("h", "spool");
    finish("next");
    assertThat(finalWatch("next").verdict()).isEqualTo(NEVER_HELD);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRunsDirectoryThatIsDeletedWhileNoShipperRunsIsAGap(boolean retires) throws Exception {
    ship("other", "other");
    Shipper shipper = ship("h", "spool");
    start(RUN);
    liveHarmlessly(RUN, "other");
    new Spool(root.resolve("spool")).run(RUN);
    eventually("it has the run", () -> Files.exists(root.resolve("spool/runs-taken")));
    shipper.close();
    live(RUN, "spool", "b", true);
    new Spool(root.resolve("spool")).run(RUN).delete();

    shipper = ship("h", "spool");
    assertThat(!retires || shipper.retire(PATIENCE)).isTrue();
    finish(RUN);

    assertLostOnlyThrough(finalWatch(RUN), "were deleted");
  }

  @Test
  void spoolsOfAnUnknownRunKeepTheHostFromRetiring() throws Exception {
    Shipper shipper = ship("h", "spool");
    start(RUN);
    liveHarmlessly(RUN, "spool");
    live("later", "spool", "b", true);
    awaitHistories(RUN, 2);

    assertThat(shipper.retire(Duration.ofSeconds(1))).isFalse();
    assertThat(shipper.hasUnshipped()).isTrue();
    eventually("the status says so", () -> String.valueOf(host("h").problem()).contains("later"));
    assertThat(shipper.obstacle()).contains("later");
    shipper.close();

    assertThat(cluster.ledger(0).view().awaitedHosts(RUN)).hasSize(1);
    start("later");
    assertThat(cluster.ledger(0).view().awaitedHosts("later")).hasSize(1);
  }

  @Test
  void aDirectoryThatCannotBeReadIsNotVouchedFor() throws Exception {
    Shipper shipper = ship("h", "spool");
    shipper.close();
    start(RUN);
    live(RUN, "spool", "b", true);
    var name = new Spool(root.resolve("spool")).run(RUN).directory().resolve("name");
    Files.delete(name);
    Files.createDirectory(name);
    finish(RUN);
    shipper = ship("h", "spool");

    assertThat(shipper.retire(Duration.ofSeconds(1))).isFalse();

    assertThat(cluster.run(RUN).facts().unconfirmedHosts()).containsExactly("h");
  }

  /** A host that never had a shipper leaves no trace in the cluster. */
  @Test
  void aVerdictNamesTheHostsThatItCovers() throws Exception {
    ship("h", "spool");
    start(RUN);
    assertThat(ship("retired", "retired").retire(PATIENCE)).isTrue();
    liveHarmlessly(RUN, "spool");
    live(RUN, "never-shipped", "b", true);
    finish(RUN);

    assertThat(cluster.finalReport(RUN).hosts()).containsExactly("h", "retired");
  }

  @Test
  void aProcessThatStartsWhileItsShipperIsBeingRestartedPreventsNeverHeld() throws Exception {
    ship("h", "spool");
    Shipper restarted = ship("restarted", "restarted");
    start(RUN);
    liveHarmlessly(RUN, "spool");
    assertThat(restarted.drain(PATIENCE)).isTrue();
    restarted.close();
    live(RUN, "restarted", "b", true);
    finish(RUN);
    awaitListsBut(RUN, 1);
    assertThat(cluster.client.report(RUN, 0).verdict()).isEqualTo(INCOMPLETE);

    ship("restarted", "restarted");
    assertThat(finalWatch(RUN).verdict()).isEqualTo(DETECTED);
  }

  @Test
  void aHostWithNoShipperThatTheRunNamesPreventsNeverHeld() throws Exception {
    ship("h", "spool");
    start(RUN);
    liveHarmlessly(RUN, "spool");
    live(RUN, "late", "b", true);
    cluster.client.finishRun(RUN, new RunFinish(null, List.of("late")));
    awaitListsBut(RUN, 1);
    assertThat(cluster.client.report(RUN, 0).verdict()).isEqualTo(INCOMPLETE);

    ship("late", "late");
    assertThat(finalWatch(RUN).verdict()).isEqualTo(DETECTED);
  }

  @Test
  @ExpectedToFail(
      value = "an idle host looks just like one whose processes ran while its shipper was dead",
      withExceptions = AssertionError.class)
  void aDeadShipperOfAnIdleHostHoldsUpNoVerdict() throws Exception {
    ship("h", "spool");
    ship("idle", "idle").close();
    start(RUN);
    liveHarmlessly(RUN, "spool");
    finish(RUN);
    awaitListsBut(RUN, 1);

    assertThat(cluster.run(RUN).facts().unconfirmedHosts()).isEmpty();
  }

  static boolean hasUnshipped(Shipper shipper) {
    try {
      return shipper.hasUnshipped();
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }
}
