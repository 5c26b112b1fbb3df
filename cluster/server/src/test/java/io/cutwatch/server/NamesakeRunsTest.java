package io.cutwatch.server;

import static io.cutwatch.api.Verdict.DETECTED;
import static io.cutwatch.api.Verdict.NEVER_HELD;
import static io.cutwatch.node.Patience.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.api.Abandon;
import io.cutwatch.api.RunStart;
import io.cutwatch.api.Status;
import io.cutwatch.api.WatchReport;
import io.cutwatch.model.RunFacts;
import io.cutwatch.os.Directories;
import io.cutwatch.probe.Probe;
import io.cutwatch.probe.spool.Spool;
import io.cutwatch.probe.spool.SpoolReader;
import io.cutwatch.probe.spool.SpoolRun;
import io.cutwatch.shipper.Shipper;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What another cluster, or an undone state of this one, has said of a run is never obeyed. */
@Tag("slow")
class NamesakeRunsTest extends HostFixture {
  @Test
  void aShipperThatRefusesARunsSpoolsNeverVouchesForThem() throws Exception {
    ship("h", "spool");
    start(RUN);
    live(RUN, "spool", "b", false);
    awaitHistories(RUN, 1);
    replaceCluster();
    ship("other", "other");
    Shipper shipper = ship("h", "spool");
    start(RUN);
    liveHarmlessly(RUN, "other");
    live(RUN, "spool", "b", true);

    eventually("the status says so", () -> String.valueOf(host("h").problem()).contains(RUN));
    assertThat(shipper.retire(Duration.ofSeconds(1))).isFalse();
    assertThat(shipper.hasUnshipped()).isTrue();
    shipper.close();
    finish(RUN);
    awaitListsBut(RUN, 1);
    assertThat(cluster.run(RUN).facts().unconfirmedHosts()).containsExactly("h");

    directory().delete();
    ship("h", "spool");
    assertLostOnlyThrough(finalWatch(RUN), "were deleted");
  }

  @Test
  void aShipperClearsTheFinishMarkOfAnotherCluster() throws Exception {
    finishOnAnEarlierCluster();
    ship("h", "spool");
    eventually("the mark is gone", () -> !directory().isFinished());
    live(RUN, "spool", "a", true);

    start(RUN);
    live(RUN, "spool", "b", true);
    finish(RUN);

    assertThat(finalWatch(RUN).verdict()).isEqualTo(DETECTED);
  }

  @Test
  void aProbeThatObeyedSuchAMarkIsAGap() throws Exception {
    finishOnAnEarlierCluster();
    live(RUN, "spool", "b", true);
    ship("h", "spool");
    eventually("the mark is gone", () -> !directory().isFinished());

    start(RUN);
    liveHarmlessly(RUN, "spool");
    finish(RUN);

    assertLostOnlyThrough(finalWatch(RUN), "was not recorded");
  }

  @Test
  void aRunningShipperShipsTheNewRunsOfARestoredCluster() throws Exception {
    ship("h", "spool");
    backUp();
    useForAWhile();
    start("last");
    live("last", "spool", "a", false);
    awaitHistories("last", 1);
    cluster.stop(0);
    restore();

    start(RUN);
    live(RUN, "spool", "a", true);
    live(RUN, "spool", "b", true);
    finish(RUN);

    assertThat(finalWatch(RUN).verdict()).isEqualTo(DETECTED);
  }

  @Test
  void aRunningShipperFollowsARestoredClusterWhereADeletedNameIsFreeAgain() throws Exception {
    ship("h", "spool");
    backUp();
    useForAWhile();
    start(RUN);
    liveHarmlessly(RUN, "spool");
    awaitHistories(RUN, 2);
    SpoolRun deleted = directory();
    cluster.client.deleteRun(RUN);
    eventually("its spools are gone", () -> !Files.exists(deleted.directory()));
    cluster.stop(0);
    live(RUN, "spool", "a", true);
    restore();

    start(RUN);
    live(RUN, "spool", "b", true);
    finish(RUN);

    assertThat(finalWatch(RUN).verdict()).isEqualTo(DETECTED);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void historyThatWasLetGoAfterTheBackupIsAGap(int restores) throws Exception {
    ship("h", "spool");
    start(RUN);
    backUp();
    live(RUN, "spool", "b", true);
    finish(RUN);
    awaitListsBut(RUN, 0);
    awaitNoSpools();
    for (int earlier = 1; earlier < restores; earlier++) {
      cluster.stop(0);
      restore();
      eventually("its signs are cleared", () -> !isMarkedFinished());
    }
    cluster.stop(0);

    restore();
    ship("other", "other");
    liveHarmlessly(RUN, "other");
    finish(RUN);

    assertLostOnlyThrough(finalWatch(RUN), "was restored");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void spoolsThatWentWithADeletedRunBeforeTheyWereTakenUpAreAGap(boolean onlyMarksAreLeft)
      throws Exception {
    ship("h", "spool").close();
    start(RUN);
    backUp();
    live(RUN, "spool", "b", true);
    SpoolRun deleted = directory();
    if (onlyMarksAreLeft) {
      deleted.delete();
    }
    deleteRunOnTheStoreToo();
    ship("h", "spool");
    eventually("its spools are gone", () -> !Files.exists(deleted.directory()) && hasNoMarks());
    cluster.stop(0);
    restore();

    ship("other", "other");
    liveHarmlessly(RUN, "other");
    finish(RUN);

    assertLostOnlyThrough(finalWatch(RUN), "were deleted");
  }

  @Nested
  class OnceARestoreHasFreedTheNameOfSuchARun {
    private WatchReport watch;

    @BeforeEach
    void useItAgain() throws IOException, InterruptedException {
      ship("h", "spool").close();
      backUp();
      start(RUN);
      live(RUN, "spool", "b", true);
      SpoolRun deleted = directory();
      deleteRunOnTheStoreToo();
      ship("h", "spool");
      eventually("its spools are gone", () -> !Files.exists(deleted.directory()) && hasNoMarks());
      cluster.stop(0);
      restore();

      start(RUN);
      liveHarmlessly(RUN, "spool");
      finish(RUN);
      watch = finalWatch(RUN);
    }

    @Test
    @ExpectedToFail(
        value = "the ledger keeps no start time of a deleted run",
        withExceptions = AssertionError.class)
    void aNewRunOfThatNameHasLostNothing() {
      assertThat(watch.gaps()).isEmpty();
    }
  }

  @Test
  void theyAreNothingToARunWhoseNameHashesAlike() throws Exception {
    ship("h", "spool").close();
    start("Aa");
    live("Aa", "spool", "b", true);
    cluster.client.deleteRun("Aa");
    ship("h", "spool");
    eventually("its marks are gone", this::hasNoMarks);

    start("BB");
    liveHarmlessly("BB", "spool");
    finish("BB");

    assertThat(finalWatch("BB").gaps()).isEmpty();
  }

  @Test
  void historyThatWasArchivedAfterTheBackupIsAGap() throws Exception {
    ship("h", "spool");
    start(RUN);
    backUp();
    IntStream.range(0, 300).parallel().forEach(i -> live(RUN, "spool", "p" + i, true));
    eventually("some are archived", () -> Files.exists(directory().directory().resolve("ended")));
    cluster.stop(0);
    restore();

    finish(RUN);
    awaitListsBut(RUN, 0);

    assertThat(cluster.run(RUN).facts().losses())
        .anyMatch(loss -> loss.cause().contains("restored"));
  }

  /** As on an observer whose backup was taken after those of the voters. */
  @Test
  void aStoreThatIsNewerThanTheRestoredLedgerGivesANamesakeNothing() throws Exception {
    loseARunButNotItsStore();
    restore();

    start(RUN);

    assertOnlyTheNamesakesHistoriesCount();
  }

  /** The node with the newer store first starts once the name has been used again. */
  @Test
  void theLostRunsHistoriesStayOut() throws Exception {
    loseARunButNotItsStore();
    returnOnceTheNameIsUsedAgain();

    assertOnlyTheNamesakesHistoriesCount();
  }

  /** The shipper runs through the restore, with a history of the lost run still to send. */
  @Test
  void thosePagesStayOut() throws Exception {
    Shipper shipper = ship("h", "spool");
    backUp();
    start(RUN);
    live(RUN, "spool", "a", false);
    awaitHistories(RUN, 1);
    cluster.stop(0);
    live(RUN, "spool", "b", true);
    restore();
    start("later");
    live("later", "spool", "a", false);
    awaitHistories("later", 1);
    shipper.close();

    start(RUN);
    ship("other", "other");
    liveHarmlessly(RUN, "other");

    eventually("both are stored", () -> cluster.client.histories(RUN).size() >= 2);
    assertThat(cluster.client.histories(RUN)).hasSize(2);
  }

  /** The store cannot write down which run of that name it has heard of. */
  @Test
  void soDoThoseOfARunWhoseStartTheDiskRefuses() throws Exception {
    assertThat(cluster.client.runs()).isEmpty();
    backUp();
    Path obstacle = refuseTheStartsOfRuns();
    Shipper lost = shipOneHistory();
    lost.close();
    cluster.stop(0);
    Directories.deleteTree(obstacle);
    backUpTheStoreAgain();

    returnOnceTheNameIsUsedAgain();

    assertOnlyTheNamesakesHistoriesCount();
  }

  @Test
  void aRunGoesOnOnceTheDiskTakesItsStart() throws Exception {
    Path obstacle = refuseTheStartsOfRuns();
    shipOneHistory();
    assertThat(problems()).anyMatch(problem -> problem.contains("runs-started"));

    Files.move(obstacle, root.resolve("away"));

    awaitHistories(RUN, 1);
  }

  private Path refuseTheStartsOfRuns() throws IOException {
    Path draft = cluster.directory(0).resolve("store/runs-started.new");
    Files.createDirectories(draft.resolve("in the way"));
    return draft;
  }

  private Shipper shipOneHistory() throws InterruptedException {
    Shipper shipper = ship("h", "spool");
    start(RUN);
    live(RUN, "spool", "b", true);
    eventually(
        "it is stored or refused",
        () ->
            !cluster.client.histories(RUN).isEmpty()
                || problems().stream().anyMatch(problem -> problem.startsWith("cannot write")));
    return shipper;
  }

  private void returnOnceTheNameIsUsedAgain() throws IOException, InterruptedException {
    Files.move(root.resolve("backup/store"), root.resolve("newer"));
    restore();
    start(RUN);
    cluster.stop(0);
    Directories.deleteTree(cluster.directory(0).resolve("store"));
    copy(root.resolve("newer"), cluster.directory(0).resolve("store"));
    cluster.start(0, NodeConfig.Start.RESTART);
  }

  private void assertOnlyTheNamesakesHistoriesCount() throws InterruptedException {
    ship("other", "other");
    liveHarmlessly(RUN, "other");
    finish(RUN);
    assertThat(cluster.finalReport(RUN).watches().get(0).verdict()).isEqualTo(NEVER_HELD);
    cluster.stop(0);
    cluster.start(0, NodeConfig.Start.RESTART);
    assertThat(cluster.client.histories(RUN)).hasSize(2);
  }

  /**
   * The restored ledger lists every archived history, but as it was before its process restarted.
   */
  @Test
  void historyThatGrewAndWasArchivedAgainAfterTheBackupIsAGap() throws Exception {
    List<String> processes = liveUntilAllAreListed();
    backUp();
    liveUntilSomeAreArchived(processes);
    cluster.stop(0);
    restore();

    finish(RUN);
    awaitListsBut(RUN, 0);

    assertThat(cluster.run(RUN).facts().losses())
        .anyMatch(loss -> loss.cause().contains("restored"));
  }

  @Test
  void historyThatWasArchivedAgainWithNoRestoreIsNoGap() throws Exception {
    liveUntilSomeAreArchived(liveUntilAllAreListed());

    finish(RUN);
    awaitListsBut(RUN, 0);

    assertThat(cluster.run(RUN).facts().losses()).isEmpty();
  }

  private List<String> liveUntilAllAreListed() throws InterruptedException {
    ship("h", "spool");
    start(RUN);
    List<String> processes = IntStream.range(0, 300).mapToObj(i -> "p" + i).toList();
    while (listedProcesses().size() < processes.size()) {
      List<String> listed = listedProcesses();
      liveUntilSomeAreArchived(
          processes.stream().sorted(Comparator.comparing(listed::contains)).toList());
    }
    return processes;
  }

  private List<String> listedProcesses() {
    return cluster.run(RUN).facts().listed().stream().map(RunFacts.Listed::process).toList();
  }

  private void liveUntilSomeAreArchived(List<String> processes) {
    processes.forEach(process -> live(RUN, "spool", process, true));
    File files = directory().directory().toFile();
    eventually(
        "some are archived",
        () -> files.list((in, name) -> name.endsWith(".spool")).length < processes.size());
  }

  private void loseARunButNotItsStore() throws IOException, InterruptedException {
    assertThat(cluster.client.runs()).isEmpty();
    backUp();
    Shipper lost = shipOneHistory();
    awaitHistories(RUN, 1);
    lost.close();
    cluster.stop(0);
    backUpTheStoreAgain();
  }

  private void backUpTheStoreAgain() throws IOException, InterruptedException {
    Directories.deleteTree(root.resolve("backup/store"));
    copy(cluster.directory(0).resolve("store"), root.resolve("backup/store"));
  }

  /** "a" leads after the backup, and again with "b" after the restore. */
  private void liveThroughARestore() throws IOException, InterruptedException {
    ship("h", "spool");
    start(RUN);
    try (Probe probe = open(RUN, "spool", "a")) {
      awaitHistories(RUN, 1);
      backUp();
      probe.flag("leader").set(true);
      try (SpoolReader spool = directory().histories().get(0).open()) {
        long length = spool.length();
        eventually("it is released", () -> released() >= length);
      }
      cluster.stop(0);
      restore();
      probe.flag("leader").set(false);
      probe.flag("leader").set(true);
      live(RUN, "spool", "b", true);
    }
    finish(RUN);
    awaitListsBut(RUN, 0);
  }

  @Nested
  class OnceTheHoleOfARestoreIsAbandoned {
    private WatchReport watch;

    @BeforeEach
    void abandonIt() throws IOException, InterruptedException {
      liveThroughARestore();
      cluster.client.abandon(RUN, new Abandon(Abandon.Kind.PROCESS, "a"));
      watch = finalWatch(RUN);
    }

    @Test
    @ExpectedToFail(
        value = "a history cannot be decoded beyond a hole",
        withExceptions = AssertionError.class)
    void aMatchAfterItIsFound() {
      assertThat(watch.verdict()).isEqualTo(DETECTED);
    }
  }

  @Test
  void whatFollowsAnAbandonedHoleIsTrimmed() throws Exception {
    ship("h", "spool");
    cluster.client.startRun(
        RUN, new RunStart(List.of("a"), List.of(), List.of()).retaining(Duration.ofSeconds(1)));
    try (Probe probe = open(RUN, "spool", "a");
        SpoolReader spool = directory().histories().get(0).open()) {
      awaitHistories(RUN, 1);
      backUp();
      probe.flag("leader").set(true);
      long endOfHole = spool.length();
      eventually("it is released", () -> released() >= endOfHole);
      cluster.stop(0);
      restore();
      probe.flag("leader").set(false);
      eventually("a's copy is missing", () -> missingCopies() == 1);
      cluster.client.abandon(RUN, new Abandon(Abandon.Kind.PROCESS, "a"));

      eventually(
          "history after the hole is trimmed",
          () -> {
            for (int change = 0; change < 500; change++) {
              probe.flag("busy").set(change % 2 == 0);
            }
            return cluster.client.status().runs().stream()
                .map(Status.Run::retention)
                .anyMatch(kept -> kept != null && kept.trimmedBytes() > endOfHole);
          });

      // Its store files its log once a minute, and soon after a start.
      while (spool.length() < endOfHole + (2 << 20)) {
        probe.flag("busy").set(true);
        probe.flag("busy").set(false);
      }
      long end = spool.length();
      eventually("all is shipped", () -> released() >= end);
      cluster.stop(0);
      cluster.start(0, NodeConfig.Start.RESTART);
      eventually(
          "the disk is freed",
          () -> cluster.client.status().nodes().get(0).diskUsedBytes() < 1 << 20);
    }
  }

  @Test
  void whatALiveProcessShippedAfterTheBackupIsAGapOfThatProcess() throws Exception {
    liveThroughARestore();
    eventually("a's copy is missing", () -> missingCopies() == 1);
    eventually(
        "the status says what to do", () -> problems().toString().contains("cutwatch abandon"));
    eventually(
        "a gap names it",
        () ->
            cluster.client.report(RUN, 0).watches().get(0).gaps().stream()
                .anyMatch(gap -> gap.process().equals("a")));

    cluster.client.abandon(RUN, new Abandon(Abandon.Kind.PROCESS, "a"));

    assertLostOnlyThrough(finalWatch(RUN), "abandoned");
    assertThat(missingCopies()).isZero();
    assertThat(problems()).isEmpty();
  }

  @Test
  void listedHistoriesThatNoStoreHasAreMissingCopies() throws Exception {
    ship("h", "spool");
    start(RUN);
    liveHarmlessly(RUN, "spool");
    finish(RUN);
    finalWatch(RUN);
    awaitNoSpools();
    assertThat(missingCopies()).isZero();
    cluster.stop(0);
    Directories.deleteTree(cluster.directory(0).resolve("store"));
    cluster.start(0, NodeConfig.Start.RESTART);
    assertThat(cluster.client.runs()).hasSize(1);

    eventually("both are missing", () -> missingCopies() == 2);
    eventually(
        "the status says what to do", () -> problems().toString().contains("cutwatch abandon"));
    cluster.client.deleteRun(RUN);
    assertThat(missingCopies()).isZero();
  }

  /** The store hears of it after the client, and a shipper that came between would take it up. */
  private void deleteRunOnTheStoreToo() throws IOException, InterruptedException {
    live(RUN, "witness", "w", false);
    Path witnessed = new Spool(root.resolve("witness")).run(RUN).directory();
    cluster.client.deleteRun(RUN);
    Shipper witness = ship("witness", "witness");
    eventually("another shipper has heard of it", () -> !Files.exists(witnessed));
    witness.close();
  }

  private List<String> problems() {
    return cluster.client.status().nodes().get(0).problems();
  }

  private boolean isMarkedFinished() {
    return Files.exists(directory().directory().resolve("finished"));
  }

  private long missingCopies() {
    return cluster.client.status().nodes().get(0).missingCopies();
  }

  private long released() {
    try (SpoolReader spool = directory().histories().get(0).open()) {
      return spool.released();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void finishOnAnEarlierCluster() throws InterruptedException {
    ship("h", "spool");
    start(RUN);
    liveHarmlessly(RUN, "spool");
    finish(RUN);
    finalWatch(RUN);
    awaitNoSpools();
    replaceCluster();
  }

  /** So that a restored cluster stays far below the version of the shipper's view. */
  private void useForAWhile() {
    for (int day = 0; day < 30; day++) {
      cluster.client.startRun("day-" + day, RunStart.watching(List.of()));
      cluster.client.deleteRun("day-" + day);
    }
  }

  private void backUp() throws IOException, InterruptedException {
    cluster.stop(0);
    copy(cluster.directory(0), root.resolve("backup"));
    cluster.start(0, NodeConfig.Start.RESTART);
  }

  private void restore() throws IOException, InterruptedException {
    Directories.deleteTree(cluster.directory(0));
    copy(root.resolve("backup"), cluster.directory(0));
    cluster.start(0, NodeConfig.Start.RESTART);
  }

  private void awaitNoSpools() {
    File files = directory().directory().toFile();
    eventually(
        "the spools are deleted",
        () -> files.list((in, name) -> name.endsWith(".spool")).length == 0);
  }

  private SpoolRun directory() {
    try {
      return new Spool(root.resolve("spool")).run(RUN);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
