package io.cutwatch.server.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutwatch.api.LedgerOutlook;
import io.cutwatch.ledger.Codec;
import io.cutwatch.ledger.Command;
import io.cutwatch.ledger.Findings;
import io.cutwatch.ledger.LedgerView;
import io.cutwatch.ledger.Member;
import io.cutwatch.ledger.RecordedDetection;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.node.waiting.UnavailableException;
import io.cutwatch.os.Directories;
import io.cutwatch.server.raft.admission.KnownPeers;
import io.cutwatch.server.raft.admission.RaftLedgerConfig;
import io.cutwatch.server.raft.disk.MemoryMark;
import io.cutwatch.server.raft.disk.VoteAdmission;
import io.cutwatch.server.raft.disk.VoterDisk;
import io.cutwatch.server.raft.log.Identity;
import io.cutwatch.server.raft.log.PeerState;
import io.cutwatch.server.raft.log.PeerState.Standing;
import io.cutwatch.server.raft.log.Position;
import io.cutwatch.server.raft.log.RaftSnapshots;
import io.cutwatch.server.raft.log.Request;
import io.cutwatch.server.raft.log.Rpc;
import io.cutwatch.server.raft.log.Seat;
import io.cutwatch.server.raft.log.Sighting;
import io.cutwatch.server.raft.log.Voters;
import io.cutwatch.server.transport.Acceptor;
import io.cutwatch.server.transport.Frame;
import io.cutwatch.wire.Address;
import io.cutwatch.wire.Credential;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Real ledgers on loopback: in this JVM, or in child processes that can be paused and killed. */
final class TestCluster implements AutoCloseable {
  static final String RUN = "soak";
  static final String WATCH = "clash";
  static final long WATCH_ID = 1;
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final long MOST_BYTES_BEFORE_A_SNAPSHOT = 64 << 20;

  /** A loopback address of its own, or another test might take the port of a node that is down. */
  private final String host =
      ThreadLocalRandom.current()
          .ints(3, 1, 255)
          .mapToObj(String::valueOf)
          .collect(Collectors.joining(".", "127.", ""));

  private final Path root;
  private final @Nullable Credential credential;
  private final List<Address> addresses = new ArrayList<>();
  private final Map<Integer, RaftLedger> ledgers = new TreeMap<>();
  private final Map<Integer, Process> children = new TreeMap<>();
  private List<Address> founders = List.of();
  private final Map<List<Address>, Relay> relays = new ConcurrentHashMap<>();
  private boolean relayed;
  private long recorded;

  TestCluster(Path root, @Nullable Credential credential) {
    this.root = root;
    this.credential = credential;
  }

  /** Founds a cluster, and starts a run on it. */
  void found(int nodes) {
    plan(nodes);
    IntStream.range(0, nodes).forEach(node -> start(node, true));
    startRun(0);
  }

  void plan(int nodes) {
    founders = IntStream.range(0, nodes).mapToObj(this::address).toList();
  }

  void startRun(int via) {
    founders.forEach(founder -> enrol(via, founder));
    List<WatchSpec> watches =
        List.of(
            new WatchSpec(WATCH, "lock[$key]@$a AND lock[$key]@$b", null),
            new WatchSpec("quiet", "up[$key]@a", null));
    done(node(via).submit(new Command.StartRun(RUN, null, List.of(), watches, 1)));
  }

  void enrol(int via, Address member) {
    done(node(via).submit(new Command.PutMember(new Member(member.toString()))));
  }

  /** Takes a node out, and stops it. */
  void leave(int via, int node) {
    RaftLedger asked = node(via);
    String leaver = address(node).toString();
    Runnable handOver =
        () -> done(asked.submit(new Command.RecordLengths(leaver, Map.of(), asked.view().epoch())));
    UUID request = UUID.randomUUID();
    until(
        () -> {
          try {
            asked.removeNode(request, address(node), handOver);
            return true;
          } catch (UnavailableException repeatedByAnyClient) {
            return false;
          }
        });
    stop(node);
  }

  RaftLedger start(int node, boolean initialise) {
    return start(node, initialise, founders);
  }

  RaftLedger start(int node, boolean initialise, List<Address> peers) {
    Address self = address(node);
    return start(node, initialise, peers, to -> relayed ? relay(self, to).address() : to.ledger());
  }

  /** Starts a node whose requests are refused whenever the condition holds. */
  RaftLedger startCutOffWhile(int node, BooleanSupplier condition) {
    Address nobody = address(addresses.size());
    return start(node, false, founders, to -> (condition.getAsBoolean() ? nobody : to).ledger());
  }

  private RaftLedger start(
      int node, boolean initialise, List<Address> peers, UnaryOperator<Address> dial) {
    var config =
        new RaftLedgerConfig(address(node), directory(node), initialise, peers, credential);
    ledgers.put(node, RaftLedger.start(config, dial));
    return node(node);
  }

  /** Sends the nodes' requests to each other through relays. Call it before they start. */
  void relayCalls() {
    relayed = true;
  }

  void silenceCalls(int from, int to) {
    relay(address(from), address(to)).silence();
  }

  /** Holds back this node's requests and their replies. If both ways, those to it as well. */
  void holdCalls(int node, boolean bothWays, CompletableFuture<Void> release) {
    for (Address other : addresses) {
      relay(address(node), other).holdUntil(release);
      if (bothWays) {
        relay(other, address(node)).holdUntil(release);
      }
    }
  }

  /** Puts a node so far from all others, for the ledger's own requests. */
  void roundTrip(int node, Duration time) {
    for (Address other : addresses) {
      relay(address(node), other).delay(time.dividedBy(2));
      relay(other, address(node)).delay(time.dividedBy(2));
    }
  }

  private Relay relay(Address from, Address to) {
    return relays.computeIfAbsent(List.of(from, to), pair -> new Relay(to.ledger()));
  }

  /** {@code wrapper} is a command that runs its arguments. */
  void startChild(int node, boolean initialise, String... wrapper) throws IOException {
    List<String> command = new ArrayList<>(List.of(wrapper));
    command.addAll(
        List.of(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-Xmx256m",
            "-XX:+UseSerialGC",
            "-XX:TieredStopAtLevel=1",
            "-cp",
            System.getProperty("java.class.path"),
            LedgerProcess.class.getName(),
            address(node).toString(),
            directory(node).toString(),
            String.valueOf(initialise),
            founders.stream().map(Address::toString).collect(Collectors.joining(","))));
    Process child =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(root.resolve(node + ".log").toFile()))
            .start();
    children.put(node, child);
  }

  Process child(int node) {
    return Objects.requireNonNull(children.get(node));
  }

  void signal(int node, String signal) throws IOException, InterruptedException {
    String kill = "kill -" + signal + " " + child(node).pid();
    assertThat(new ProcessBuilder("sh", "-c", kill).start().waitFor()).isZero();
  }

  RaftLedger node(int node) {
    return Objects.requireNonNull(ledgers.get(node));
  }

  void stop(int... nodes) {
    for (int node : nodes) {
      node(node).close();
      ledgers.remove(node);
    }
  }

  Path directory(int node) {
    return root.resolve("node-" + node);
  }

  Address address(int node) {
    while (addresses.size() <= node) {
      Address free = freeAddress();
      if (!addresses.contains(free)) {
        addresses.add(free);
      }
    }
    return addresses.get(node);
  }

  /**
   * Below the ports that the system gives to outgoing connections, so that a restart finds it free.
   */
  private Address freeAddress() {
    while (true) {
      var address = new Address(host, ThreadLocalRandom.current().nextInt(10_000, 20_000));
      try (var socket = new ServerSocket()) {
        socket.bind(address.ledger().resolve());
        return address;
      } catch (IOException e) {
        continue;
      }
    }
  }

  int leader(int asSeenBy) {
    return addresses.indexOf(status(asSeenBy, status -> status.leader() != null).leader());
  }

  /** Waits until the node votes, and returns its identity. */
  String seated(int node) {
    return Objects.requireNonNull(
        status(node, status -> status.memberId() != null && status.leader() != null).memberId());
  }

  /** The very status that met the condition: an election may undo it at any moment. */
  private LedgerStatus status(int node, Predicate<LedgerStatus> condition) {
    var last = new AtomicReference<LedgerStatus>();
    until(() -> condition.test(last.updateAndGet(before -> node(node).status())));
    return last.get();
  }

  /** Commits the next detections. */
  void record(int via, int count) {
    done(
        Findings.record(
            node(via), RUN, WATCH_ID, Findings.range(WATCH, recorded, recorded + count)));
    recorded += count;
  }

  /** Offers entries that leave no trace in the state, and does not wait for them. */
  void proposeInVain(int via, int count) {
    for (int left = count; left > 0; left--) {
      node(via).submit(new Command.RecordDetections(RUN, -1, List.of()));
    }
  }

  /**
   * Commits bulk that leaves no trace in the state, until these voters purge their logs. That takes
   * as long as the machine does, so the time limit is on each commit, and on the purge once it is
   * due.
   */
  void outgrowTheLog(int... nodes) {
    var bulk = new Command.RecordDetections.Encoded("", new byte[256 << 10]);
    BooleanSupplier purgedAfterMore =
        () -> {
          done(node(nodes[0]).submit(new Command.RecordDetections(RUN, -1, List.of(bulk))));
          return IntStream.of(nodes)
              .allMatch(node -> hasSnapshot(node) && has(node, "log_(0-.*|inprogress_0)", false));
        };
    for (long bytes = 0; bytes < MOST_BYTES_BEFORE_A_SNAPSHOT; bytes += bulk.bytes().length) {
      if (purgedAfterMore.getAsBoolean()) {
        return;
      }
    }
    until(purgedAfterMore);
  }

  void purgeLogsBeyond(long index, int... nodes) {
    while (IntStream.of(nodes).anyMatch(node -> mayHaveLogged(node, index))) {
      outgrowTheLog(nodes);
    }
  }

  private boolean mayHaveLogged(int node, long index) {
    try {
      return files(node, "log_(inprogress_\\d+|\\d+-\\d+)").stream()
          .map(file -> file.toFile().getName().replaceFirst("\\D+(\\d+).*", "$1"))
          .anyMatch(first -> Long.parseLong(first) <= index);
    } catch (IOException | UncheckedIOException e) {
      return true; // A file went while they were being listed.
    }
  }

  boolean hasSnapshot(int node) {
    return has(node, "\\d+_\\d+", true);
  }

  private boolean has(int node, String pattern, boolean any) {
    try {
      return files(node, pattern).isEmpty() != any;
    } catch (IOException | UncheckedIOException e) {
      return false; // A file went while they were being listed.
    }
  }

  /** Forgets what a stopped voter noted in its machine's memory. */
  void reboot(int node) throws IOException {
    var disk = new VoterDisk(directory(node).resolve("voter"));
    Files.deleteIfExists(MemoryMark.file(disk.identity().seat().id()));
  }

  /** Stops the node, and copies its directory. */
  void backUp(int node) throws IOException {
    stop(node);
    copy(directory(node), backup(node));
  }

  void restore(int node) throws IOException {
    copy(backup(node), directory(node));
  }

  Path backup(int node) {
    return root.resolve("backup-" + node);
  }

  void wipe(int node) throws IOException {
    reboot(node);
    Directories.deleteTree(directory(node));
  }

  /** Adds an entry of a later term to a stopped voter's log, as if it had just been elected. */
  void logAlone(int node, long termsLater) throws IOException {
    try (var disk = new VoterDisk(directory(node).resolve("voter"))) {
      VoterDisk.Content content = disk.inspect(RaftSnapshots::check, Voters.NONE);
      content.log().mend();
      content.log().append(content.voters(), content.last().term() + termsLater);
    }
  }

  Acceptor pretendEmpty(int node) throws IOException {
    return pretend(node, Standing.OBSERVING, Position.NONE);
  }

  /** Answers greetings for a stopped voter. */
  Acceptor pretend(int node, Standing standing, Position last) throws IOException {
    Identity identity = new VoterDisk(directory(node).resolve("voter")).identity();
    var voters = new Voters(identity.founders(), List.of());
    Seat seat = identity.seat();
    var state =
        new PeerState(
            seat.address(),
            identity.group(),
            seat.id(),
            standing,
            0,
            last,
            Sighting.NONE,
            voters,
            Map.of(),
            null);
    return new Acceptor(
        seat.address().ledger(),
        null,
        frame -> Codec.encode(asksAboutAnEntry(frame) ? true : state));
  }

  private static boolean asksAboutAnEntry(Frame frame) {
    return frame.kind() == Frame.Kind.REQUEST
        && Codec.decode(frame.body(), Request.class) instanceof Request.MayHold;
  }

  /**
   * As {@code cluster force} does with running nodes, once they have read their disks. Returns the
   * era.
   */
  long force(int... nodes) {
    Map<Integer, LedgerOutlook> shown = new TreeMap<>();
    IntStream.of(nodes).forEach(node -> shown.put(node, outlook(node)));
    LedgerOutlook best = LedgerOutlook.best(shown.values()).orElseThrow();
    LedgerOutlook.Log log = Objects.requireNonNull(best.log());
    long era = LedgerOutlook.eraOf(shown.values());
    shown.keySet().stream()
        .sorted(Comparator.comparing(node -> best.equals(shown.get(node))))
        .forEach(node -> node(node).forcing().force(Address.parse(best.address()), log, era));
    return era;
  }

  LedgerOutlook outlook(int node) {
    var outlook = new AtomicReference<LedgerOutlook>();
    until(
        () -> {
          try {
            outlook.set(node(node).forcing().outlook());
            return true;
          } catch (UnavailableException stillReading) {
            return false;
          }
        });
    return outlook.get();
  }

  /**
   * Has a stopped node remember that it saw a voter at this index, in the latest era that it knows
   * of.
   */
  void witness(int node, String voter, long index) {
    try (var unused = new Rpc(null, address -> address)) {
      var config = new RaftLedgerConfig(address(node), directory(node), false, List.of(), null);
      var evidence = new KnownPeers(config, unused);
      long era = evidence.seen().values().stream().mapToLong(Sighting::era).max().orElse(0);
      evidence.witness(voter, new Sighting(era, index));
      evidence.save();
    }
  }

  Set<Address> rememberedMembers(int node) {
    try (var unused = new Rpc(null, address -> address)) {
      var config = new RaftLedgerConfig(address(node), directory(node), false, List.of(), null);
      return new KnownPeers(config, unused).members().present();
    }
  }

  /** The node shows just what {@link #record} has committed, in that order. */
  void assertComplete(int node) {
    assertHasFirst(node, recorded);
  }

  /** The node shows just so many of them. If it votes, they are on its disk too. */
  void assertHasFirst(int node, long count) {
    done(node(node).barrier());
    long shown = node(node).status().applied();
    LedgerView view = node(node).view();
    assertThat(view.run(RUN).watch(WATCH).detections()).isEqualTo(count);
    for (long from = 0; from < count; from += 1000) {
      assertThat(view.detections(RUN, WATCH, from, 1000))
          .extracting(RecordedDetection::detection)
          .isEqualTo(Findings.range(WATCH, from, Math.min(from + 1000, count)));
    }
    awaitOwnLog(node, shown);
  }

  /**
   * A voter that has only just heard of its leader may show entries that it copied as an observer.
   */
  private void awaitOwnLog(int node, long index) {
    try (var rpc = new Rpc(credential, Address::ledger)) {
      var greeting = new Request.Greet(null, Voters.NONE);
      until(
          () ->
              node(node).status().memberId() == null
                  || rpc.call(address(node), greeting, PeerState.class, PATIENCE)
                      .handle((state, silence) -> state != null && state.durable().index() >= index)
                      .join());
    }
  }

  /** The node votes, and its own disk has all that {@link #record} has committed. */
  void assertStored(int node) {
    seated(node);
    assertComplete(node);
  }

  /** The node comes back with entries that the others have lost, says so, and keeps its log. */
  void assertStartKeepsLostEntries(int node) throws IOException {
    List<Path> segments = files(node, "log_.*");
    Path segment = segments.get(segments.size() - 1);
    byte[] entries = Files.readAllBytes(segment);

    start(node, false);

    until(() -> node(node).status().waitingFor().contains("the cluster has lost"));
    done(node(node).barrier());
    Path kept = setAside(node).resolve(directory(node).resolve("voter").relativize(segment));
    assertThat(kept).hasBinaryContent(entries);
  }

  Path setAside(int node) throws IOException {
    List<Path> all = Directories.list(directory(node));
    return all.stream()
        .filter(path -> path.toFile().getName().startsWith("set-aside-"))
        .findAny()
        .orElseThrow(() -> new AssertionError("nothing was set aside: " + all));
  }

  /** For longer than a restart with a quorum takes, the nodes neither answer nor elect a leader. */
  void assertStalled(int... nodes) {
    var any =
        CompletableFuture.anyOf(
            IntStream.of(nodes).mapToObj(n -> node(n).barrier()).toArray(CompletableFuture[]::new));
    assertThatThrownBy(() -> any.get(VoteAdmission.GRACE.toMillis() + 1500, TimeUnit.MILLISECONDS))
        .isInstanceOf(TimeoutException.class);
    IntStream.of(nodes).forEach(n -> assertThat(node(n).status().leader()).isNull());
  }

  static void copy(Path from, Path to) throws IOException {
    Directories.deleteTree(to);
    try (Stream<Path> files = Files.walk(from)) {
      for (Path file : files.toList()) {
        Files.copy(
            file,
            to.resolve(from.relativize(file)),
            StandardCopyOption.COPY_ATTRIBUTES,
            LinkOption.NOFOLLOW_LINKS);
      }
    }
  }

  List<Path> files(int node, String pattern) throws IOException {
    try (Stream<Path> files = Files.walk(directory(node).resolve("voter"))) {
      return files.filter(f -> f.toFile().getName().matches(pattern)).sorted().toList();
    }
  }

  void done(CompletableFuture<Void> future) {
    until(future::isDone, future);
    future.join();
  }

  void until(BooleanSupplier condition) {
    until(condition, new CompletableFuture<>());
  }

  private void until(BooleanSupplier condition, CompletableFuture<Void> wake) {
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - deadline > 0) {
        throw new AssertionError(
            "stuck: " + ledgers.values().stream().map(RaftLedger::status).toList());
      }
      wake.exceptionally(e -> null).completeOnTimeout(null, 10, TimeUnit.MILLISECONDS).join();
    }
  }

  @Override
  public void close() {
    children.values().forEach(child -> child.destroyForcibly().onExit().join());
    ledgers.values().forEach(RaftLedger::close);
    ledgers.clear();
    relays.values().forEach(Relay::close);
    for (int node = 0; node < addresses.size(); node++) {
      try {
        reboot(node);
      } catch (IOException noVoter) {
        continue;
      }
    }
  }
}
