package io.cutwatch.audit;

import static io.cutwatch.audit.Findings.Promise.BOUNDED_MEMORY;
import static io.cutwatch.audit.Findings.Promise.GAPS_NAMED;
import static io.cutwatch.audit.Findings.Promise.PROMPT;
import static io.cutwatch.audit.Findings.Promise.PROOF_HOLDS;
import static io.cutwatch.audit.Findings.Promise.RETENTION_KEPT;
import static io.cutwatch.audit.Findings.Promise.STAYS_UP;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutwatch.launch.Launcher;
import io.cutwatch.oracle.Watch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One run: a cluster, three hosts with two processes each, and the record of it all. */
final class Stage {
  static final String RUN = "audit";
  static final List<String> NAMES = List.of("app-a", "app-b", "app-c", "app-d", "app-e", "app-f");
  private static final long NODE_RESIDENT_KIB = 1536 << 10;
  static final long SHIPPER_RESIDENT_KIB = 128 << 10;
  private static final long VERDICTS_MICROS = 10_000_000;

  final Expectations expected = new Expectations();
  final List<String> roster = new ArrayList<>(NAMES);
  final List<Host> hosts = new ArrayList<>();
  final List<Companion> companions = new ArrayList<>();

  /** Further options of the {@link StandardLoad}. */
  final List<String> loadOptions = new ArrayList<>();

  final Path directory;
  final Shape shape;
  final String stamps;
  final Random random;
  final Cluster cluster;
  final Findings findings;

  /** Those that the run starts with, and then each further arming of one. */
  final List<Watch> watches = new ArrayList<>(Watches.LIVE);

  /** By life, the lives whose stamps it cannot read. */
  final Map<String, Set<String>> unreadable = new HashMap<>();

  private final String run;
  private final List<Watch> lateWatches = new ArrayList<>(Watches.LATE);
  private boolean pays;
  private @Nullable StandardLoad load;
  private final Recorder recorder;
  private final List<Life> lives = new ArrayList<>();
  private final List<Callable<?>> cleanUps = new ArrayList<>();
  private long finishedMicros;
  private long lateWatchesMicros;

  Stage(Path directory, Shape shape, long seed, String stamps, boolean encrypted) throws Exception {
    this.directory = directory;
    this.shape = shape;
    this.stamps = stamps;
    run = RUN;
    findings = new Findings();
    random = new Random(seed);
    Http http = encrypted ? Http.showing(createCredential("cluster.p12")) : new Http(null);
    recorder = new Recorder(http, run, record());
    List<String> credential = List.of("--credential", directory.resolve("cluster.p12").toString());
    cluster = new Cluster(directory, shape, http, recorder, encrypted ? credential : List.of());
    for (int i = 0; i < NAMES.size() / 2; i++) {
      Path spool = directory.resolve("host-" + i);
      List<String> ship = new ArrayList<>(List.of("ship", "--host", "host-" + i));
      ship.addAll(List.of("--spool", spool.toString()));
      ship.addAll(cluster.options());
      hosts.add(new Host(new Server("host-" + i, spool, ship), run, stamps));
    }
  }

  /** Another run on the same nodes and hosts. Its breaches count as the first one's. */
  Stage(Stage first, String run, Shape shape, String stamps) throws IOException {
    this.run = run;
    this.shape = shape;
    this.stamps = stamps;
    directory = Files.createDirectory(first.directory.resolve(run));
    findings = first.findings;
    random = new Random(first.random.nextLong());
    recorder = new Recorder(first.cluster.http(), run, record());
    cluster = new Cluster(first.cluster, run, recorder);
    first.hosts.forEach(host -> hosts.add(new Host(host.shipper(), run, stamps)));
    first.afterwards(this::stopRun);
  }

  Path createCredential(String name) throws IOException, InterruptedException {
    Path file = directory.resolve(name);
    Shell.run(Launcher.command("credential", file.toString()).command().toArray());
    return file;
  }

  /** Call it before the run begins. */
  void addPayments() {
    pays = true;
    watches.addAll(PaymentWatches.LIVE);
    lateWatches.addAll(PaymentWatches.LATE);
  }

  /** Starts everything, and returns once the application is under way. */
  void begin() throws Exception {
    beginUntrimmed();
    if (shape.isTrimmed()) {
      awaitTrim();
    }
    if (load != null) {
      load.awaitWindow();
    }
  }

  /** As {@link #begin}, without waiting for a first trim. */
  void beginUntrimmed() throws Exception {
    for (Server node : cluster.members()) {
      cluster.start(node, "--init");
    }
    cluster.awaitReady();
    for (Host host : hosts) {
      host.startShipper();
    }
    cluster.await("the shippers register", "status", s -> s.path("hosts").size() == hosts.size());
    if (shape.isAtFullRate()) {
      load = new StandardLoad(this);
    }
    beginRun();
  }

  /** Starts the run and its application, on nodes and shippers that are up. */
  void beginRun() throws Exception {
    Map<String, Object> request = shape.request();
    request.putAll(Map.of("roster", roster, "watches", Watches.request(watches)));
    cluster.change("runs", request);
    cluster.members().forEach(recorder::follow);
    for (Companion companion : companions) {
      companion.runStarted();
    }
    for (int i = 0; i < NAMES.size(); i++) {
      start(NAMES.get(i), hosts.get(i / 2));
    }
    Time.pass(0.5);
    life("app-a").order("baton");
    pass(2);
    if (shape.spread() > 1) {
      // An earlier release calls it a lane.
      cluster.await(
          "a share is checked",
          "status",
          s ->
              s.findValuesAsText("part").stream()
                  .anyMatch(part -> part.matches("(share|lane)-.*")));
    }
  }

  void start(String identity, Host host) throws IOException {
    start(identity, host, alive().toList(), 0);
  }

  /** Returns once it has declared its flags, which is that long after it has opened its probe. */
  Life start(String identity, Host host, List<Life> peers, int idleSeconds) throws IOException {
    String id = "L" + lives.size();
    Path diary = directory.resolve(id + "-" + identity + ".diary");
    List<String> arguments = new ArrayList<>(List.of(Life.nameOf(identity), id, diary.toString()));
    arguments.add(Long.toString(random.nextLong()));
    arguments.add(Integer.toString(idleSeconds));
    arguments.add(Boolean.toString(pays));
    peers.forEach(peer -> arguments.add(Integer.toString(peer.port())));
    Process process = host.run(Application.class, arguments);
    int port = Integer.parseInt(process.inputReader(UTF_8).readLine());
    Life life = new Life(identity, id, host, diary, process, port);
    lives.add(life);
    return life;
  }

  StandardLoad load() {
    return requireNonNull(load, "the scenario is not at the full rate");
  }

  Life life(String identity) {
    return alive().filter(life -> life.identity().equals(identity)).findAny().orElseThrow();
  }

  /** Notes in the record what the audit does next, and returns the time. */
  long act(String what) {
    long now = Time.micros();
    recorder.write("act", "", now, what);
    return now;
  }

  /** Adds to the record what came by another way than the recorder's own requests. */
  void record(String kind, String source, Object body) {
    recorder.write(kind, source, Time.micros(), body);
  }

  /** Lets at least this long pass, and up to half a second more, as the seed says. */
  void pass(double seconds) throws InterruptedException {
    Time.pass(seconds + random.nextDouble() / 2);
  }

  /** Plants the split brains, ends the application and finishes the run. */
  void finish() throws Exception {
    for (Companion companion : companions) {
      companion.beforeFinish();
    }
    act("usurp");
    for (Life life : alive().toList()) {
      life.order("usurp");
    }
    Time.pass(1);
    for (Life life : alive().toList()) {
      life.order("exit");
      findings.require(life.process().waitFor() == 0, STAYS_UP, life.identity());
    }
    expected.wholeFromMicros = act("finish");
    cluster.change("finish", Map.of());
    finishedMicros = Time.micros();
  }

  void addLateWatches() throws Exception {
    cluster.change("watches", Watches.request(lateWatches));
    lateWatchesMicros = Time.micros();
  }

  /** Ends the scenario and judges it. Returns its figures. */
  String conclude() throws Exception {
    String loadFigures = load == null ? "" : "; " + load.awaitAndJudge();
    takeFinalAnswers();
    long nodeKib = checkServers(cluster.members(), NODE_RESIDENT_KIB);
    long shipperKib = checkServers(shippers(), SHIPPER_RESIDENT_KIB);
    stopEverything();
    return judge()
        + "; node %,d MiB, shipper %d MiB".formatted(nodeKib >> 10, shipperKib >> 10)
        + loadFigures;
  }

  /** Finishes the run, unless the scenario has, and records all that each node says of it. */
  void takeFinalAnswers() throws Exception {
    if (finishedMicros == 0) {
      if (shape.isTrimmed()) {
        awaitTrim();
      }
      finishPromptly();
    }
    awaitVerdicts();
    for (Companion companion : companions) {
      companion.afterVerdicts();
    }
    if (lateWatchesMicros == 0) {
      expected.lateWatchesCameLast = true;
      addLateWatches();
      awaitVerdicts();
    }
    if (shape.isTrimmed()) {
      noteTrim();
    }
    if (!expected.storesLostHistory) {
      cluster.awaitHealth();
    }
    for (Server node : cluster.members()) {
      cluster.recordAll(node);
    }
    List<String> refusals = recorder.stop();
    findings.require(refusals.isEmpty(), STAYS_UP, refusals);
    if (!expected.plants.containsKey(Flood.WATCH)) {
      verify();
    }
  }

  /** Holds the record to the truth, and returns the run's figures. */
  String judge() throws IOException {
    List<String> nodes = cluster.members().stream().map(Server::name).toList();
    List<Truth.Diary> diaries =
        lives.stream()
            .map(
                life ->
                    new Truth.Diary(
                        life.identity(),
                        life.id(),
                        life.diary(),
                        unreadable.getOrDefault(life.id(), Set.of())))
            .toList();
    List<Watch> all = Stream.concat(watches.stream(), lateWatches.stream()).toList();
    return new Judge(new Truth(diaries, all), expected, findings).judge(record(), nodes);
  }

  /** The action runs after every process has been stopped. */
  void afterwards(Callable<?> cleanUp) {
    cleanUps.add(cleanUp);
  }

  void stopEverything() throws Exception {
    stopRun();
    for (Server server :
        Stream.concat(shippers().stream(), cluster.everyNode().stream()).toList()) {
      server.kill();
    }
    while (!cleanUps.isEmpty()) {
      cleanUps.remove(0).call();
    }
  }

  private List<String> stopRun() throws IOException {
    lives.forEach(life -> life.process().destroyForcibly());
    return recorder.stop();
  }

  private void finishPromptly() throws Exception {
    finish();
    awaitVerdicts();
    long taken = Time.micros() - finishedMicros;
    boolean excused =
        expected.delayed.stream().anyMatch(stretch -> stretch.toMicros() > finishedMicros);
    findings.require(excused || taken <= VERDICTS_MICROS, PROMPT, "verdicts took", taken, "us");
  }

  private void verify() throws Exception {
    int status = cluster.command("verify", run);
    boolean whole = expected.gaps.isEmpty() && !shape.isTrimmed();
    // The detections of a removed watch are unproven, so the others are then verified apart.
    Set<String> removed = expected.removedAtSequence.keySet();
    boolean proved = status == 0 || (status == 3 && !(whole && removed.isEmpty()));
    findings.require(proved, PROOF_HOLDS, "verify exited with", status);
    if (whole && !removed.isEmpty()) {
      for (String watch : cluster.ask("watches?run=" + run).findValuesAsText("name")) {
        status = cluster.command("verify", run, "--watch", watch);
        findings.require(status == 0, PROOF_HOLDS, "verify exited with", status, watch);
      }
    }
    if (shape.isTrimmed() && expected.gaps.isEmpty()) {
      // Its match is of the run's last second, which is kept.
      status = cluster.command("verify", run, "--watch", "two-leads");
      findings.require(status == 0, PROOF_HOLDS, "verify of kept history exited with", status);
    }
  }

  private long checkServers(List<Server> servers, long limitKib) {
    for (Server server : servers) {
      findings.require(!server.hasCrashed(), STAYS_UP, server.directory());
      long peak = server.peakResidentKib();
      findings.require(peak <= limitKib, BOUNDED_MEMORY, server.directory(), peak + " KiB");
    }
    return servers.stream().mapToLong(Server::peakResidentKib).max().orElseThrow();
  }

  /** Waits until all that has happened so far has been trimmed. */
  void awaitTrim() throws Exception {
    long asked = act("await a trim");
    cluster.awaitRun(
        "history is trimmed", ours -> ours.at("/retention/trimmed_micros").asLong() > asked);
  }

  /** The late watches must find all that follows their gap, and that must span the retention. */
  private void noteTrim() throws Exception {
    for (JsonNode gap : cluster.recordReport(cluster.leader()).findParents("reason")) {
      if (gap.path("reason").asText().contains("trimmed before")) {
        expected.trimmedMicros = Math.max(expected.trimmedMicros, gap.path("to_micros").asLong());
      }
    }
    long keptMicros = Math.min(finishedMicros, lateWatchesMicros) - expected.trimmedMicros;
    findings.require(expected.trimmedMicros > 0, GAPS_NAMED, "no gap tells of the trim");
    findings.require(keptMicros >= shape.retainMillis() * 1000L, RETENTION_KEPT, keptMicros);
  }

  void awaitVerdicts() throws Exception {
    String path = "settled?wait_ms=2000&run=" + run;
    cluster.await("the verdicts are final", path, answer -> answer.path("settled").asBoolean());
    act("settled");
  }

  private List<Server> shippers() {
    return hosts.stream().map(Host::shipper).toList();
  }

  private Stream<Life> alive() {
    return lives.stream().filter(life -> life.process().isAlive());
  }

  private Path record() {
    return directory.resolve("record.jsonl");
  }
}
