package io.cutwatch.node.retention;

import static io.cutwatch.node.Patience.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutwatch.api.Explanation;
import io.cutwatch.checker.Lead;
import io.cutwatch.ledger.Codec;
import io.cutwatch.ledger.Command;
import io.cutwatch.ledger.Evidence;
import io.cutwatch.ledger.Ledger;
import io.cutwatch.ledger.LocalLedger;
import io.cutwatch.ledger.Member;
import io.cutwatch.ledger.Retention;
import io.cutwatch.ledger.Run;
import io.cutwatch.model.Detection;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.node.DataDirectory;
import io.cutwatch.node.LocalPeer;
import io.cutwatch.node.Resources;
import io.cutwatch.node.checking.CheckerHost;
import io.cutwatch.node.checking.Checkers;
import io.cutwatch.node.checking.Insights;
import io.cutwatch.node.checking.JobSnapshots;
import io.cutwatch.node.checking.Lenders;
import io.cutwatch.node.checking.MemoryAccount;
import io.cutwatch.node.checking.NodeContext;
import io.cutwatch.node.checking.Plans;
import io.cutwatch.node.checking.Scheduler;
import io.cutwatch.node.checking.ThreadScheduler;
import io.cutwatch.node.histories.ScriptedHistories;
import io.cutwatch.node.histories.StoredHistories;
import io.cutwatch.node.peers.Job;
import io.cutwatch.node.peers.NodeHealth;
import io.cutwatch.node.peers.Peer;
import io.cutwatch.node.peers.Peers;
import io.cutwatch.node.requests.LedgerChanges;
import io.cutwatch.node.requests.LocalDebugger;
import io.cutwatch.node.waiting.UnavailableException;
import io.cutwatch.probe.StampKind;
import io.cutwatch.probe.scripted.ScriptedProbe;
import io.cutwatch.store.StoreConfig;
import io.cutwatch.verify.Verification;
import io.cutwatch.wire.Address;
import io.cutwatch.wire.DetectionCodec;
import io.cutwatch.wire.HistoryLength;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a trim's evidence costs, in passes over history and in waits for others. */
@Timeout(120)
class EvidenceTakerTest {
  private static final int DETECTIONS = 300;
  private static final long RETAIN_MILLIS = 1_000L * DETECTIONS;
  private static final Address SELF = new Address(Address.LOOPBACK, 1);

  private final Ledger real = LocalLedger.inMemory();
  private final ScriptedHistories histories = new ScriptedHistories();
  private final List<String> calls = new ArrayList<>();

  /** By a method's name, what it gives in place of the truth. */
  private final Map<String, Object> answers = new ConcurrentHashMap<>();

  private final Map<EvidenceTaker.Identity, Verification> verified = new HashMap<>();
  private volatile Thread taker;
  private int answersPerCall = Integer.MAX_VALUE;
  private volatile List<Address> members = List.of();
  private volatile boolean storesNothing;
  private Resources resources;
  private CheckerHost host;
  private Retainer.Parts parts;

  @BeforeEach
  void detect(@TempDir Path root) {
    var watches = List.of(new WatchSpec("w", "up[$k]@a", null));
    commit(new Command.StartRun("r", List.of("a"), List.of(), watches, 1, false, RETAIN_MILLIS));
    ScriptedProbe script = ScriptedProbe.open("r", "a", 1, StampKind.DIRECT);
    for (int key = 0; key < DETECTIONS; key++) {
      script.probe().keyedFlag("up").set(key, true);
      script.probe().keyedFlag("up").set(key, false);
    }
    histories.append("r", 1, "a", ByteBuffer.wrap(script.bytes()), 0);
    parts = Resources.build(own -> assemble(own, own.add(DataDirectory.open(root))));
    eventually("all are detected", () -> real.view().run("r").detections() == DETECTIONS);
  }

  @AfterEach
  void stop() {
    resources.close();
    real.close();
  }

  @Test
  void detectionsShareTheirPassesAndRoundTrips() {
    take();

    assertThat(calls).filteredOn("barrier"::equals).hasSizeLessThanOrEqualTo(15);
    assertThat(calls).filteredOn("submit"::equals).hasSizeBetween(1, 10);
    assertThat(calls).filteredOn(call -> call.startsWith("explain")).hasSizeBetween(1, 10);
    assertThat(calls).filteredOn("read"::equals).hasSizeBetween(1, 2);
    assertThatEachHasItsOwnEvidence();
  }

  @Test
  void aCheckerWithTimeForOnlyAFewCostsNoMorePasses() {
    answersPerCall = 7;

    take();

    assertThat(calls).filteredOn("read"::equals).hasSizeBetween(1, 2);
    assertThatEachHasItsOwnEvidence();
  }

  @Test
  void aTryThatNoCheckerAnswersCostsTheNextNoPass() {
    answersPerCall = -1;
    assertThatThrownBy(this::take).isInstanceOf(RuntimeException.class);
    assertThat(calls).contains("read");
    calls.clear();
    answersPerCall = Integer.MAX_VALUE;
    take();

    assertThat(calls).doesNotContain("read");
    assertThatEachHasItsOwnEvidence();
  }

  @Test
  void nothingIsTakenOnceAnotherNodeHasTrimmed() {
    Run before = real.view().run("r");
    host.close(); // A checker could not read this base.
    commit(new Command.PutBasePiece("r", 1, 0, new byte[1]));
    commit(new Command.CommitBase("r", 1, 0, before.watch("w").id(), 2, List.of()));
    commit(new Command.Trim("r", 1));

    take(before);

    assertThat(calls).containsOnly("view");
  }

  /** The ledger's lengths lag, so two silent nodes may have bytes that it does not know. */
  @ParameterizedTest
  @CsvSource({"0, true", "1, true", "2, false"})
  void historyThatIsOutOfReachIsWaitedFor(int silentNodes, boolean recorded) throws IOException {
    if (recorded) {
      recordLength();
    }
    members = deadNodes(silentNodes);
    storesNothing = true;
    assertThatThrownBy(this::take).isInstanceOf(UnavailableException.class);

    storesNothing = false;
    take();
    assertThatEachHasItsOwnEvidence();
  }

  @Test
  void aSilentNodeMakesTheListsOfARunUnknownAndNotShorter() throws IOException {
    recordLength();
    members = deadNodes(1);
    assertThat(parts.debugger().histories("r")).hasSize(1);

    storesNothing = true;
    assertThatThrownBy(() -> parts.debugger().histories("r"))
        .isInstanceOf(UnavailableException.class);
    assertThatThrownBy(() -> parts.debugger().seenRoster("r"))
        .isInstanceOf(UnavailableException.class);
  }

  @Test
  void aRefutedDetectionStopsTheTrim() {
    keepEvidenceOfTheFirst("refuted");

    assertThatThrownBy(this::take).hasMessage("detection 1 is refuted: why");
  }

  private void keepEvidenceOfTheFirst(String outcome) {
    Explanation live = parts.debugger().explainDetection("r", 1, List.of());
    Detection first = live.detection().detection();
    var evidence =
        new Evidence(
            1,
            2,
            outcome,
            "why",
            first.instance(),
            DetectionCodec.encode(first),
            live.excerpt(),
            null);
    commit(new Command.KeepEvidence("r", 1, Codec.encode(evidence)));
  }

  @ParameterizedTest
  @CsvSource({
    "1000000, , , false",
    "1000000, 301, , false",
    "1000000, 299, , true",
    "1, , , true",
    "1000000, , full, true"
  })
  void aTrimGoesWithoutEvidenceOnlyAfterTwoMinutesAndForADiskThatIsFilling(
      long freeMebibytes, Long fullSeconds, String problem, boolean trims, @TempDir Path root) {
    recordLength();
    storesNothing = true;
    host.close(); // A checker could not read this base.
    commit(new Command.PutBasePiece("r", 1, 0, new byte[1]));
    commit(new Command.CommitBase("r", 1, 0, 1, 2, List.of()));
    var store = new NodeHealth.Store(0, 0, false, problem);
    answers.put(
        "health",
        new NodeHealth(
            null, freeMebibytes << 20, 0, store, List.of(), List.of(), NodeHealth.Cores.UNKNOWN));
    answers.put(
        "inventory",
        new Peer.Inventory(List.of(), null, 0, List.of(), Set.of(), Set.of(), 0, fullSeconds, ""));
    answers.put("nanoTime", 0L);
    var retainer = new Retainer(parts, root.resolve("ages"));

    for (long millis :
        new long[] {0, RETAIN_MILLIS, RETAIN_MILLIS + 119_000, RETAIN_MILLIS + 120_000}) {
      assertThat(real.view().run("r").retention().oldest().number()).isZero();
      answers.put("nanoTime", 1_000_000 * millis);
      retainer.step(0);
    }

    assertThat(real.view().run("r").retention().oldest().number()).isEqualTo(trims ? 1 : 0);
  }

  /** Its stores claim more history than they can give, so no pass over it ends. */
  @ParameterizedTest
  @CsvSource({"129, true", "127, false"})
  void aLargeRunWhoseTrimIsLongOverdueGoesOnWithoutEvidence(
      long keptMebibytes, boolean trims, @TempDir Path root) {
    host.close(); // A checker could not read this base.
    commit(new Command.PutBasePiece("r", 1, 0, new byte[1]));
    commit(new Command.CommitBase("r", 1, 0, 1, 2, List.of()));
    answers.put("histories", List.of(new Peer.Held(1, "a", keptMebibytes << 20, 0)));
    answers.put("read", new byte[0]);
    answers.put("explainAll", "no checker answers");
    answers.put("nanoTime", 0L);
    var retainer = new Retainer(parts, root.resolve("ages"));

    long deadline = 2 * RETAIN_MILLIS + 60_000;
    for (long millis : new long[] {0, deadline - 1_000, deadline}) {
      assertThat(real.view().run("r").retention().oldest().number()).isZero();
      answers.put("nanoTime", 1_000_000 * millis);
      retainer.step(0);
    }

    assertThat(real.view().run("r").retention().oldest().number()).isEqualTo(trims ? 1 : 0);
  }

  @Test
  void aPassOverALargeRunStopsAtItsDeadlineAndKeepsNoEvidence() {
    Run run = real.view().run("r");
    answers.put("histories", List.of(new Peer.Held(1, "a", 129 << 20, 0)));
    answers.put("nanoTime", 0L);
    var evidence =
        new EvidenceTaker(parts, parts.historiesOf("r"), verified, run, run.retention(), 1);
    var base = new Retention.StoredBase(1, 1, 2, run.watch("w").id(), DETECTIONS);
    var slowTurn =
        new ReentrantLock() {
          @Override
          public void lock() {
            super.lock();
            answers.put("nanoTime", 1L);
          }
        };
    taker = Thread.currentThread();

    assertThat(evidence.takeBefore(base, 0, slowTurn)).isTrue();
    assertThat(calls).doesNotContain("read", "explainAll", "submit");
  }

  private static List<Address> deadNodes(int count) throws IOException {
    try (var first = new ServerSocket(0);
        var second = new ServerSocket(0)) {
      return Stream.of(first, second)
          .limit(count)
          .map(socket -> new Address(Address.LOOPBACK, socket.getLocalPort()))
          .toList();
    }
  }

  private void recordLength() {
    commit(new Command.PutMember(new Member("n")));
    long length = parts.debugger().histories("r").get(0).length();
    Command.RecordLengths.inParts(
            "n", Map.of("r", List.of(new HistoryLength(1, length, length))), null)
        .forEach(this::commit);
  }

  private void assertThatEachHasItsOwnEvidence() {
    for (long sequence = 1; sequence <= DETECTIONS; sequence++) {
      Explanation live = parts.debugger().explainDetection("r", sequence, List.of());
      assertThat(live.keptMicros()).isNull();
      assertThat(real.view().evidenceFrom("r", sequence).orElseThrow())
          .returns(sequence, Evidence::sequence)
          .returns("verified", Evidence::outcome)
          .returns(live.detection().detection(), Evidence::latest)
          .returns(live.excerpt(), Evidence::excerpt);
    }
  }

  private void take() {
    take(real.view().run("r"));
  }

  private void take(Run run) {
    long deadlineNanos = parts.scheduler().nanoTime() + Duration.ofHours(1).toNanos();
    taker = Thread.currentThread();
    var evidence =
        new EvidenceTaker(
            parts, parts.historiesOf("r"), verified, run, run.retention(), deadlineNanos);
    var base = new Retention.StoredBase(1, 1, 2, run.watch("w").id(), DETECTIONS);
    assertThat(evidence.takeBefore(base, 0, new ReentrantLock())).isTrue();
    taker = null;
  }

  private void commit(Command command) {
    real.submit(command).join();
  }

  /** Its own store is empty, so each read of history is a call to a peer. */
  private Retainer.Parts assemble(Resources own, DataDirectory data) {
    resources = own;
    Ledger ledger = counted(Ledger.class, real);
    var config = new StoreConfig("n", data.store(), new Address(Address.LOOPBACK, 0), null);
    var store = own.add(new StoredHistories(config, new Checkers(), real, any -> List.of()));
    var scheduler = own.add(new ThreadScheduler());
    var saved =
        new JobSnapshots(
            new JobSnapshots.Config(
                real, histories, data.checkers(), Lenders.NONE, scheduler, Runnable::run, false));
    var checkers = new Checkers();
    var context = new NodeContext(scheduler, real, histories, saved, MemoryAccount.ofGuest());
    host =
        own.add(new CheckerHost(checkers, context, run -> Set.of(Job.whole("r")), job -> Lead.ALL));
    host.start();
    var local =
        new LocalPeer(
            data,
            histories,
            checkers,
            saved,
            new Insights(ledger, checkers, saved),
            real.view(),
            run -> Peer.Upkeep.NONE,
            () -> new NodeHealth.Quorum(true, true, true, 1, ""));
    var peers = own.add(new Peers(SELF, counted(Peer.class, local), () -> members, null));
    var debugger =
        new LocalDebugger(
            new LocalDebugger.Parts(ledger, new LedgerChanges(), peers, null), UUID::randomUUID);
    var plans = new Plans(SELF, real.view(), () -> List.of(SELF));
    return new Retainer.Parts(
        ledger,
        store,
        peers,
        plans,
        counted(Scheduler.class, scheduler),
        Runnable::run,
        debugger,
        Retainer.Endings.USUAL);
  }

  private <T> T counted(Class<T> type, T target) {
    InvocationHandler counter =
        (proxy, method, arguments) -> {
          if (Thread.currentThread() == taker) {
            calls.add(method.getName());
          }
          if (answers.containsKey(method.getName())) {
            return answers.get(method.getName());
          }
          if (storesNothing && method.getName().equals("histories")) {
            return List.of();
          }
          if (method.getName().equals("explainAll")) {
            arguments[1] = ((List<?>) arguments[1]).stream().limit(answersPerCall).toList();
          }
          return method.invoke(target, arguments);
        };
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, counter));
  }
}
