package io.cutwatch.node.checking;

import static io.cutwatch.node.Patience.eventually;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.checker.Lead;
import io.cutwatch.checker.base.BaseMaker;
import io.cutwatch.checker.base.Forgetting;
import io.cutwatch.ledger.Command;
import io.cutwatch.ledger.Command.RecordDetections.Encoded;
import io.cutwatch.ledger.Ledger;
import io.cutwatch.ledger.Run;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import io.cutwatch.model.RunFacts;
import io.cutwatch.model.Share;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.node.histories.Bases;
import io.cutwatch.node.histories.Histories;
import io.cutwatch.node.histories.ScriptedHistories;
import io.cutwatch.node.peers.Job;
import io.cutwatch.node.peers.NodeHealth;
import io.cutwatch.node.peers.Peer;
import io.cutwatch.node.peers.Question;
import io.cutwatch.node.peers.SnapshotSource;
import io.cutwatch.node.snapshots.Manifest;
import io.cutwatch.node.snapshots.Offer;
import io.cutwatch.node.snapshots.Workspace;
import io.cutwatch.node.waiting.UnavailableException;
import io.cutwatch.os.Directories;
import io.cutwatch.probe.StampKind;
import io.cutwatch.probe.scripted.ScriptedProbe;
import io.cutwatch.wire.Address;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Nodes' checking on one thread, with real files. Two processes hand locks to each other. */
// A checker that fails while its node is paused would wait for its background task for ever.
@Timeout(value = 5, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ResumptionTest {
  private static final Job JOB = Job.whole("r");
  private static final String CLASH = "lock[$k]@$x AND lock[$k]@$y";

  private final ScriptedHistories histories = new ScriptedHistories();
  private final ManualScheduler time = new ManualScheduler();
  private final List<ScriptedProbe> probes =
      List.of(
          ScriptedProbe.open("r", "a", 1, StampKind.DIRECT, 0),
          ScriptedProbe.open("r", "b", 2, StampKind.DIRECT, 0));
  private final Map<Long, Long> shipped = new HashMap<>();
  private final List<Node> nodes = new ArrayList<>();
  private Ledger ledger;
  private Path root;

  @BeforeEach
  void startRun(@TempDir Path root) {
    this.root = root;
    restoreLedger();
  }

  /** As it was when the run had just started. The first request gives a cluster its id. */
  private void restoreLedger() {
    ledger = new HeldLedger().real;
    var watches = List.of(new WatchSpec("w", CLASH, null));
    var start = new Command.StartRun("r", List.of("a", "b"), List.of(), watches, 0, false, 60_000L);
    ledger.submit(new UUID(1, 2), start).join();
  }

  @Test
  void aCheckerGoesOnThroughBasesAndTrimsAndReadsNothingAgain() {
    var node = new Node("n", Lenders.NONE);
    takeTurns(100);
    node.unreadable = offset -> offset == 0;

    for (int round = 1; round <= 3; round++) {
      makeBase(node);
      assertClash(round, round + 1);
      trim(node);
      assertClash(10 + round, round + 1);
      takeTurns(100);
    }

    assertThat(node.health().problem()).isNull();
  }

  @Test
  void aSnapshotFromBeforeATrimGoesOnIfItHadReadTheCut() {
    var first = new Node("first", Lenders.NONE);
    takeTurns(100);
    makeBase(first);
    takeTurns(100);
    first.storeSnapshot();
    trim(first);

    var second = new Node("second", first::lend);
    second.unreadable = first.unreadable;
    time.pass(Duration.ofSeconds(1));
    first.checks = false;
    time.pass(Duration.ofSeconds(1));

    assertClash(7, 3);
    assertThat(first.chunksGiven).isPositive();
    assertThat(second.health().problem()).isNull();
  }

  @Test
  void aNodeThatReturnsWithASnapshotFromWithinTheCutStartsAtTheBase() {
    var first = new Node("first", Lenders.NONE);
    var second = new Node("second", Lenders.NONE);
    takeTurns(100);
    second.checks = false;
    time.pass(Duration.ofSeconds(1));
    takeTurns(100);
    makeBase(first);
    trim(first);
    first.checks = false;

    second.unreadable = first.unreadable;
    second.checks = true;
    time.pass(Duration.ofSeconds(2));

    assertClash(7, 3);
    assertThat(second.health().failures()).isZero();
  }

  @Test
  void aSnapshotThatIsNewerThanARestoredLedgerHidesNoDetection() {
    saveAfterAClashAndRestoreLedger();

    var restarted = new Node("n", Lenders.NONE);
    time.pass(Duration.ofSeconds(1));

    assertThat(restarted.health().problem()).isNull();
    assertThat(run().watch("w").detections()).isOne();
  }

  @Test
  void norDoesItOnceThatLedgerHasAsManyDetectionsAgain() {
    Detection lost = saveAfterAClashAndRestoreLedger();
    var other = new Encoded("another instance", Encoded.of(lost).bytes());
    submit(new Command.RecordDetections("r", run().watch("w").id(), List.of(other)));

    var restarted = new Node("n", Lenders.NONE);
    time.pass(Duration.ofSeconds(1));

    assertThat(restarted.health().problem()).isNull();
    assertThat(run().watch("w").detections()).isEqualTo(2);
  }

  private Detection saveAfterAClashAndRestoreLedger() {
    var node = new Node("n", Lenders.NONE);
    takeTurns(100);
    assertClash(7, 2);
    node.checks = false;
    time.pass(Duration.ofSeconds(1));
    assertThat(node.workspace().hasSnapshot()).isTrue();
    Detection lost = ledger.view().detections("r", 0, 1).get(0).detection();
    long cluster = ledger.view().clusterId();
    restoreLedger();
    assertThat(ledger.view().clusterId()).isEqualTo(cluster);
    return lost;
  }

  @Test
  void aLateWatchIsCheckedFromTheOldestBaseWhileTheOthersStayOnTime() {
    var node = new Node("n", Lenders.NONE);
    takeTurns(100);
    assertClash(7, 2);
    takeTurns(5);
    makeBase(node);
    time.pass(Duration.ofSeconds(1));

    submit(new Command.AddWatches("r", List.of(new WatchSpec("late", CLASH, null))));
    time.pass(Duration.ofSeconds(1));
    assertClash(8, 2);

    time.pass(Duration.ofSeconds(1));
    assertThat(run().watch("late").detections()).isEqualTo(2);
  }

  @Test
  void aNodeThatStepsInIsLevelBeforeItHasTheSnapshotAndSavesOnceItHas() {
    var first = new Node("first", Lenders.NONE);
    takeTurns(100_000);
    first.storeSnapshot();
    var second = new Node("second", first::lend);
    second.unreadable = offset -> offset == 0;
    second.paused = true;
    time.pass(Duration.ofSeconds(1));
    nodes.remove(first);

    assertClash(7, 2);
    assertThat(second.health().problem()).isNull();
    assertThat(first.chunksGiven * (256L << 10)).isLessThan(first.offeredBytes / 4);
    assertThat(second.workspace().hasSnapshot()).isFalse();

    second.resume();
    second.storeSnapshot();
    first.gone = true;
    assertClash(50_000, 2);
    assertThat(second.health().problem()).isNull();
  }

  @Test
  void aLendersDiskStaysLevelHoweverLongATransferTakes() {
    var node = new Node("n", Lenders.NONE);
    takeTurns(5_000);
    node.storeSnapshot();
    List<Long> sizes = new ArrayList<>();
    for (int round = 0; round < 12; round++) {
      node.snapshots.chunk(JOB, node.offer.lease(), 0);
      takeTurns(round % 3 == 0 ? 5_000 : 1);
      time.pass(Duration.ofSeconds(10));
      sizes.add(node.workspace().pages(1).lengths().values().stream().reduce(0L, Long::sum));
    }

    assertThat(sizes.get(11)).isPositive().isLessThanOrEqualTo(2 * sizes.get(0));
  }

  @Test
  void aTransferBeginsBeforeTheFirstReadOfHistoryAndItsCheckerBorrowsUntilItHasSaved() {
    var first = new Node("first", Lenders.NONE);
    takeTurns(1_000);
    first.storeSnapshot();
    takeTurns(1_000);
    var second = new Node("second", first::lend);
    second.paused = true;
    List<Integer> backgroundTasksAtEachRead = new ArrayList<>();
    second.unreadable =
        offset -> {
          backgroundTasksAtEachRead.add(second.held.size());
          return false;
        };
    time.pass(Duration.ofSeconds(1));
    assertThat(backgroundTasksAtEachRead).containsOnly(1);
    assertThat(second.health().borrowing()).isTrue();

    second.resume();
    time.pass(Duration.ofSeconds(1));
    assertThat(second.health().borrowing()).isFalse();
  }

  @Test
  void aTransferThatBreaksOffLeavesTheNodesOwnSnapshot() {
    var first = new Node("first", Lenders.NONE);
    var second = new Node("second", first::lend);
    takeTurns(1_000);
    second.checks = false;
    time.pass(Duration.ofSeconds(1));
    takeTurns(1_000);
    first.storeSnapshot();

    first.dieAfterOffering = true;
    second.unreadable = offset -> offset == 0;
    second.checks = true;
    time.pass(Duration.ofSeconds(2));
    nodes.remove(first);

    assertThat(first.gone).isTrue();
    assertClash(7, 3);
  }

  @Test
  void aKeeperGoesOnFromItsCopyWhereverTheLastOneBrokeOff() {
    var first = new Node("first", Lenders.NONE);
    takeTurns(3_000);
    time.pass(Duration.ofSeconds(50));
    List<Node> keepers = new ArrayList<>();
    List<AtomicInteger> answersLeft = new ArrayList<>();
    for (int i = 0; i < 8; i++) {
      var keeper = new Node("keeper-" + i, Lenders.NONE);
      var left = new AtomicInteger(Integer.MAX_VALUE);
      keeper.keep(first, bytes -> left.getAndDecrement() > 0);
      keepers.add(keeper);
      answersLeft.add(left);
    }
    time.pass(Duration.ofSeconds(1));
    answersLeft.forEach(left -> left.set(answersLeft.indexOf(left)));
    for (int round = 0; round < 4; round++) {
      takeTurns(3_000);
      time.pass(Duration.ofSeconds(29));
    }
    assertThat(answersLeft).anyMatch(left -> left.get() < 0);
    first.checks = false;
    time.pass(Duration.ofSeconds(1));

    for (Node keeper : keepers) {
      keeper.unreadable = offset -> offset == 0;
      keeper.checks = true;
      time.pass(Duration.ofSeconds(1));
      assertClash(400 * keepers.indexOf(keeper), 6);
      assertThat(keeper.health().problem()).isNull();
      keeper.checks = false;
    }
  }

  @Test
  void aKeeperFetchesOnlyWhatChangedAndItsCopyGoesSomeTimeAfterItsRole() {
    var first = new Node("first", Lenders.NONE);
    takeTurns(100_000);
    var keeper = new Node("keeper", Lenders.NONE);
    var fetched = new AtomicInteger();
    keeper.keep(first, bytes -> fetched.addAndGet(bytes) > 0);
    time.pass(Duration.ofSeconds(50));
    int whole = fetched.getAndSet(0);
    takeTurns(10);
    time.pass(Duration.ofSeconds(50));
    assertThat(fetched.get()).isPositive().isLessThan(whole / 10);
    assertThat(keeper.snapshots.kept()).hasSize(1);

    keeper.snapshots.keep(Map.of(), node -> first.snapshots);
    assertThat(JOB.directory(keeper.directory)).doesNotExist();
  }

  @Test
  void anHeirGoesOnFromItsDonorsSnapshotAndEachThenHasOnlyItsOwnKeys() {
    var donor = new Node("donor", Lenders.NONE);
    takeTurns(100);
    donor.storeSnapshot();
    submit(new Command.SplitShare("r", Share.WHOLE, List.of(List.of(), List.of())));
    var heir = new Node("heir", (job, states) -> job.equals(JOB) ? donor.lend(job, states) : null);
    heir.job = new Job("r", 2, 1);
    heir.unreadable = donor.unreadable = offset -> offset == 0;
    time.pass(Duration.ofSeconds(2));
    assertThat(heir.health().pace()).isEqualTo(new NodeHealth.Pace(0, 0, true, null));

    submit(new Command.NarrowShare("r", Share.WHOLE));
    heir.checks = false;
    time.pass(Duration.ofSeconds(1));
    IntStream.range(0, 100)
        .forEach(key -> probes.forEach(each -> each.probe().keyedFlag("lock").set(key, true)));
    ship();
    assertThat(run().watch("w").detections()).isBetween(30L, 70L);
    heir.checks = true;
    time.pass(Duration.ofSeconds(1));
    assertThat(run().watch("w").detections()).isEqualTo(100);
  }

  @Test
  void aSnapshotThatNeedsMissingBytesIsLeftOnceTheyAreLost() {
    var node = new Node("n", Lenders.NONE);
    probes.get(0).probe().flag("f").set(true);
    takeTurns(100);
    node.checks = false;
    time.pass(Duration.ofSeconds(1));
    histories.delete("r");
    node.unreadable = offset -> true;
    node.checks = true;
    submit(new Command.AddWatches("r", List.of(new WatchSpec("late", "f@a", null))));
    time.pass(Duration.ofSeconds(5));
    assertThat(node.health().problem()).startsWith("waiting for the store");

    submit(new Command.Lose("r", new RunFacts.Loss(1L, "a", "given up")));
    submit(new Command.Lose("r", new RunFacts.Loss(2L, "b", "given up")));
    time.pass(Duration.ofSeconds(1));

    assertThat(node.health().problem()).isNull();
    assertThat(node.health().behind()).isFalse();
  }

  @Test
  void aDiskThatRefusesASnapshotLeavesTheLastOne() throws IOException {
    var node = new Node("n", Lenders.NONE);
    takeTurns(1_000);
    node.storeSnapshot();
    node.unreadable = offset -> offset == 0;
    node.diskFull = true;
    takeTurns(1_000);
    node.snapshots.offer(JOB).cancel(false);
    time.settle();
    assertThat(node.health().problem()).contains("No space left");

    node.diskFull = false;
    time.pass(Duration.ofSeconds(1));
    assertThat(Directories.list(JOB.directory(node.directory))).hasSize(2);
    assertClash(7, 3);
  }

  @Test
  void aNodeThatLagsCatchesUpBeforeItExplainsAWatch() {
    var node = new Node("n", Lenders.NONE);
    takeTurns(1);
    var added = new Command.AddWatches("r", List.of(new WatchSpec("new", CLASH, null)));
    var lagging =
        (Ledger)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Ledger.class},
                (proxy, method, arguments) ->
                    method.getName().equals("barrier")
                        ? ledger.submit(added)
                        : method.invoke(ledger, arguments));
    var insights = new Insights(lagging, node.checkers, node.snapshots);

    var answer =
        CompletableFuture.runAsync(() -> eventually("it answers", () -> explains(insights, "new")));

    time.settleUntil(answer::isDone);
    assertThat(answer).isCompleted();
  }

  /** A client tries again after a timeout, but not after a refusal. */
  private static boolean explains(Insights insights, String watch) {
    try {
      return insights.answer(JOB, new Question("r", watch, 0, List.of())) != null;
    } catch (UnavailableException slow) {
      return false;
    }
  }

  @Test
  void aSnapshotOfAnEarlierReleaseIsReplacedWithNoFailure() throws IOException {
    var old = new Node("old", Lenders.NONE);
    takeTurns(100);
    old.storeSnapshot();
    old.checks = false;
    time.pass(Duration.ofSeconds(1));
    Manifest stored = requireNonNull(old.workspace().load());
    int body = stored.state().length - Integer.BYTES;
    var checksum = new CRC32C();
    checksum.update(ByteBuffer.wrap(stored.state()).putInt(0, 1).array(), 0, body);
    ByteBuffer.wrap(stored.state()).putInt(body, (int) checksum.getValue());
    new Workspace(JOB.directory(root.resolve("upgraded"))).store(stored);

    var upgraded = new Node("upgraded", Lenders.NONE);
    for (int step = 0; step < 1_000; step++) {
      time.pass(Duration.ofMillis(1));
      assertThat(upgraded.checkers.health()).allMatch(checking -> checking.problem() == null);
    }

    assertClash(7, 2);
  }

  private void takeTurns(int keys) {
    for (int key = 0; key < keys; key++) {
      for (int holder = 0; holder < 2; holder++) {
        probes.get(holder).probe().keyedFlag("lock").set(key, true);
        probes.get(holder).probe().keyedFlag("lock").set(key, false);
        probes.get(1 - holder).probe().accept(probes.get(holder).probe().stamp());
      }
    }
    ship();
  }

  private void assertClash(int key, long number) {
    long before = run().watch("w").detections();
    probes.forEach(each -> each.probe().keyedFlag("lock").set(key, true));
    probes.forEach(each -> each.probe().keyedFlag("lock").set(key, false));
    probes.get(0).probe().accept(probes.get(1).probe().stamp());
    probes.get(1).probe().accept(probes.get(0).probe().stamp());
    probes.get(0).probe().accept(probes.get(1).probe().stamp());
    ship();
    assertThat(run().watch("w").detections()).isEqualTo(before + 1);
    assertThat(ledger.view().detections("r", run().detections() - 1, 1).get(0).detection().cut())
        .extracting(CutEntry::interval)
        .containsOnly(number);
  }

  private void ship() {
    for (ScriptedProbe probe : probes) {
      int from = shipped.getOrDefault(probe.id(), 0L).intValue();
      byte[] all = probe.bytes();
      String name = probe.id() == 1 ? "a" : "b";
      histories.append("r", probe.id(), name, ByteBuffer.wrap(all, from, all.length - from), 0);
      shipped.put(probe.id(), probe.length());
      nodes.forEach(node -> node.checkers.historyGrew("r", probe.id(), all.length, 0));
    }
    time.pass(Duration.ofMillis(100));
  }

  private void makeBase(Node node) {
    long parent = run().retention().newest().number();
    CompletableFuture<Peer.Survey> survey =
        node.snapshots.survey(JOB, new Peer.SurveyTerms(parent, Long.MAX_VALUE, Long.MAX_VALUE, 1));
    time.pass(Duration.ofSeconds(1));
    var maker =
        new BaseMaker(
            Bases.open(ledger.view(), "r", run().retention().newest()),
            HistoryUnreadable.thrownBy(histories, "r"),
            shipped,
            run().facts(),
            List.of(survey.join().needs()));
    takeTurns(1);
    var bytes = new ByteArrayOutputStream();
    var sources = maker.write(survey.join().watchIds(), Forgetting.NEVER, bytes::writeBytes);
    submit(new Command.PutBasePiece("r", parent + 1, 0, bytes.toByteArray()));
    submit(
        new Command.CommitBase(
            "r", parent + 1, parent, run().watch("w").id(), 0, List.copyOf(sources)));
  }

  private void trim(Node node) {
    submit(new Command.Trim("r", run().retention().newest().number()));
    long trimmed = Collections.min(Bases.oldest(ledger.view(), "r").offsets().values());
    node.unreadable = offset -> offset < trimmed;
    time.pass(Duration.ofSeconds(1));
  }

  private Run run() {
    return ledger.view().run("r");
  }

  private void submit(Command command) {
    ledger.submit(command).join();
  }

  private final class Node {
    final Path directory;
    final Checkers checkers = new Checkers();
    final JobSnapshots snapshots;
    final Queue<Runnable> held = new ArrayDeque<>();
    LongPredicate unreadable = offset -> false;
    Job job = JOB;
    boolean checks = true;
    boolean paused;
    boolean diskFull;
    boolean dieAfterOffering;
    boolean gone;
    int chunksGiven;
    long offeredBytes;
    Offer offer = Offer.NONE;

    Node(String name, Lenders lenders) {
      directory = root.resolve(name);
      var store =
          (Histories)
              Proxy.newProxyInstance(
                  getClass().getClassLoader(),
                  new Class<?>[] {Histories.class},
                  (proxy, method, arguments) -> {
                    if (method.getName().equals("read") && unreadable.test((Long) arguments[2])) {
                      throw new UncheckedIOException(new IOException("not here"));
                    }
                    return method.invoke(histories, arguments);
                  });
      snapshots =
          new JobSnapshots(
              new JobSnapshots.Config(
                  ledger, store, directory, lenders, time, this::inBackground, true));
      var memory = new MemoryAccount(32 << 20);
      var context = new NodeContext(time, ledger, store, snapshots, memory);
      new CheckerHost(checkers, context, run -> checks ? Set.of(job) : Set.of(), any -> Lead.ALL)
          .start();
      nodes.add(this);
    }

    /** {@code arrives} is given the size of each answer that has pages. */
    void keep(Node racer, IntPredicate arrives) {
      checks = false;
      var source =
          (SnapshotSource)
              Proxy.newProxyInstance(
                  getClass().getClassLoader(),
                  new Class<?>[] {SnapshotSource.class},
                  (proxy, method, arguments) -> {
                    Object answer = method.invoke(racer.snapshots, arguments);
                    if (answer instanceof byte[] pages && !arrives.test(pages.length)) {
                      throw new UncheckedIOException(new IOException("reset"));
                    }
                    return answer;
                  });
      snapshots.keep(Map.of(JOB, new Address("racer", 1)), node -> source);
    }

    private void inBackground(Runnable task) {
      if (diskFull) {
        throw new UncheckedIOException(new IOException("No space left on device"));
      }
      held.add(task);
      if (!paused) {
        resume();
      }
    }

    void resume() {
      paused = false;
      while (!held.isEmpty()) {
        held.remove().run();
      }
    }

    NodeHealth.Checking health() {
      return checkers.health().get(0);
    }

    Workspace workspace() {
      return new Workspace(JOB.directory(directory));
    }

    /** An offer's patience runs in real time, so the lease is taken once the disk has finished. */
    void storeSnapshot() {
      snapshots.offer(JOB).cancel(false);
      time.settle();
      offer = snapshots.offerAfter(JOB, 0);
      assertThat(offer.manifest()).isNotNull();
      assertThat(workspace().hasSnapshot()).isTrue();
    }

    Lenders.Found lend(Job job, Set<Peer.Index> states) {
      if (offer.manifest() == null || gone) {
        return null;
      }
      gone = dieAfterOffering;
      offeredBytes = offer.lengths().values().stream().mapToLong(Long::longValue).sum();
      return new Lenders.Found(
          offer,
          offset -> {
            if (gone) {
              throw new UncheckedIOException(new IOException("refused"));
            }
            chunksGiven++;
            return snapshots.chunk(job, offer.lease(), offset);
          },
          () -> snapshots.endLease(job, offer.lease()));
    }
  }
}
