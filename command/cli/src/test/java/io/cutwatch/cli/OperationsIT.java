package io.cutwatch.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpServer;
import io.cutwatch.api.Json;
import io.cutwatch.launch.Launcher;
import io.cutwatch.os.CheckedFile;
import io.cutwatch.probe.Probe;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What keeps a cluster in use for months, against a real node and real shippers. */
@Timeout(120)
@Tag("slow")
class OperationsIT {
  private static final String SHELL_TEXT = "$(echo x); `echo y` \"'\n";

  @TempDir static Path directory;
  private static String cluster;
  private static Running shipper;

  @BeforeAll
  static void up() throws Exception {
    Path data = directory.resolve("cluster");
    cluster = Outcome.of("cluster", "up", "--nodes", 1, "--dir", data).expect(0).out().strip();
    shipper = ship("busy");
  }

  @AfterAll
  static void down() {
    shipper.close();
    Outcome.of("cluster", "down", "--dir", directory.resolve("cluster"));
  }

  @Test
  void aForgottenHostHoldsUpNoLaterRunAndHidesNothingFromAnEarlierOne() throws Exception {
    try (Running unused = ship("idle")) {
      assertThat(on("forget", "idle").expect(2).err()).contains("is connected");
    }
    await(() -> on("status").out().contains("DISCONNECTED"));
    assertThat(on("status", "--check").expect(3).out())
        .containsPattern("DISCONNECTED +not known")
        .contains("No shipper on", "paused or cut off");
    assertThat(start("earlier").err()).contains("shipper of idle", "forget");
    // A second history under a name that the run has: nothing but its host's list can reveal it.
    hold("earlier", "idle", "unseen");
    hold("earlier", "busy");
    assertThat(on("forget", "idel").expect(2).err()).contains("no host");
    Outcome forgotten = on("forget", "--away").expect(0);
    assertThat(forgotten.out()).isEqualTo("idle\n");
    assertThat(forgotten.err()).contains("run earlier had started");

    assertThat(start("later").err()).doesNotContain("idle");
    hold("later", "busy");
    on("finish", "later").expect(0);
    on("report", "later", "--wait", "1m").expect(0);

    on("finish", "earlier").expect(0);
    await(() -> on("report", "earlier", "--wait", 0).expect(3).out().contains("`cutwatch ship`"));
    JsonNode gaps = on("report", "earlier", "--wait", 0, "--json").json().at("/watches/0/gaps");
    assertThat(gaps.findValuesAsText("advice")).anyMatch(text -> text.contains("abandon RUN"));
    assertThat(on("report", "earlier", "--wait", "10s").expect(3).err())
        .contains("waiting for host idle, whose shipper is not connected");
    try (Running returned = ship("idle")) {
      on("report", "earlier", "--wait", "1m").expect(1);
      returned.process.toHandle().destroy();
      returned.outcome().expect(0);
    }
    retire("idle").expect(0);
  }

  @Test
  void sigtermLeavesAHostInItsRunsUntilItIsRetired() throws Exception {
    try (Running restarted = ship("restarted")) {
      start("restart");
      hold("restart", "busy");
      restarted.process.toHandle().destroy();
      assertThat(restarted.outcome().expect(0).err()).contains("runs will wait", "cutwatch retire");
    }
    hold("restart", "restarted", "unseen");
    on("finish", "restart").expect(0);
    assertThat(on("report", "restart", "--wait", "10s").expect(3).err()).contains("host restarted");

    assertThat(retire("restarted").expect(0).out()).isEqualTo("retired host restarted\n");
    on("report", "restart", "--wait", "1m").expect(1);
    assertThat(start("after-restart").err()).doesNotContain("restarted");
  }

  @Test
  void retireSaysWhatStandsInItsWay() throws Exception {
    Path spool = directory.resolve("leaving");
    assertThat(retire("leaving").expect(2).err()).contains("has had no shipper");
    try (Running leaving = ship("leaving")) {
      assertThat(retire("leaving").expect(2).err()).contains("already has a shipper");
      leaving.process.toHandle().destroy();
      leaving.outcome().expect(0);
    }
    assertThat(on("retire", "--host", "other", "--spool", spool).expect(2).err())
        .contains("was shipped as host leaving");
    start("lingering");
    try (Probe unused = Probe.builder("a").run("lingering").spool(spool).open()) {
      assertThat(
              on("retire", "--host", "leaving", "--spool", spool, "--wait", "2s").expect(3).err())
          .contains("process a is still running");
    }
    retire("leaving").expect(0);
  }

  private static Outcome retire(String host) {
    return on("retire", "--host", host, "--spool", directory.resolve(host));
  }

  @Test
  void runsHaveDatesAndSizesAndAreDeletedByAge() throws Exception {
    String year = LocalDate.now(ZoneOffset.UTC).getYear() + "-";
    start("old");
    start("unfinished");
    hold("old", "busy", "k");
    await(() -> info("old").get("history_bytes").asLong() > 0);
    on("finish", "old").expect(0);
    on("report", "old", "--wait", "1m").expect(1);
    assertThat(info("old").get("history_bytes").asLong()).isPositive();
    assertThat(info("old").get("finished_micros").asLong())
        .isGreaterThan(info("old").get("started_micros").asLong());
    assertThat(on("runs").out()).containsPattern("old +finished +" + year + ".* [0-9]+ B ");

    assertThat(on("delete", "--older-than", "1d").expect(0).out()).isEmpty();
    assertThat(on("delete", "--older-than", "1ms", "--dry-run").expect(0).out()).contains("old\n");
    on("delete", "old", "--older-than", "1ms").expect(2);
    on("delete", "old", "--dry-run").expect(2);
    assertThat(on("delete", "--older-than", "1M").expect(2).err()).contains("months");
    assertThat(on("delete", "--older-than", "1ms").expect(0).out()).contains("old\n");
    assertThat(on("runs", "--json").json().findValuesAsText("name"))
        .contains("unfinished")
        .doesNotContain("old");
  }

  @Test
  void aCommandGetsEachDetectionAsTextOnItsInput() throws Exception {
    start("command");
    hold("command", "busy", SHELL_TEXT, "plain");
    on("finish", "command").expect(0);
    Path log = directory.resolve("command.log");
    // It fails the first time, and outstays the timeout the second.
    String script = "mkdir $0.1 && exit 1; mkdir $0.2 && exec sleep 60; cat >>$0";
    try (Running notify =
        notifier("--run", "command", "--timeout", "2s", "--", "sh", "-c", script, log)) {
      assertThat(notify.outcome().expect(0).err()).contains("status 1", "longer than --timeout");
    }
    List<JsonNode> got =
        Json.MAPPER.readerFor(JsonNode.class).<JsonNode>readValues(log.toFile()).readAll();
    assertThat(got).extracting(json -> json.get("sequence").asInt()).containsExactly(1, 2);
    assertThat(got).extracting(json -> json.get("run").asText()).containsOnly("command");
    assertThat(got.stream().flatMap(json -> json.findValuesAsText("note").stream()))
        .containsExactlyInAnyOrder(SHELL_TEXT, "plain");
  }

  @Test
  void aCommandGetsArgumentsThatAreNotUtf8() throws Exception {
    start("bytes");
    hold("bytes", "busy", "k");
    on("finish", "bytes").expect(0);
    Path got = directory.resolve("bytes.log");
    ProcessBuilder command =
        Running.withRawArguments(
            Launcher.command("notify", "--cluster", cluster, "--run", "bytes", "--"),
            "sh -c 'printf %s \"$1\" >\"$0\"' '" + got + "' $'caf\\xe9'");
    try (Running notify = new Running(command, directory)) {
      notify.outcome().expect(0);
    }
    assertThat(got).content(ISO_8859_1).isEqualTo("caf\351");
  }

  @Test
  void aWebhookMissesNothingWhileItFailsOrTheNotifierIsDown() throws Exception {
    BlockingQueue<JsonNode> taken = new LinkedBlockingQueue<>();
    var calls = new AtomicInteger();
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/hook",
        exchange -> {
          JsonNode body = Json.MAPPER.readTree(exchange.getRequestBody().readAllBytes());
          boolean refused = calls.incrementAndGet() == 1;
          exchange.sendResponseHeaders(refused ? 500 : 204, -1);
          exchange.close();
          if (!refused) {
            taken.add(body);
          }
        });
    server.start();
    Object[] options = {
      "--state",
      directory.resolve("state"),
      "--webhook",
      "http://127.0.0.1:" + server.getAddress().getPort() + "/hook"
    };
    try {
      detectOnce("before");
      try (Running notify = notifier(options)) {
        notify.awaitOutput("waiting for detections");
        detectOnce("during");
        assertThat(taken.take().get("run").asText()).isEqualTo("during");
        notify.process.toHandle().destroy();
        assertThat(notify.outcome().expect(0).err()).contains("status 500");
      }
      detectOnce("meanwhile");
      try (Running unused = notifier(options)) {
        assertThat(taken.take().get("run").asText()).isEqualTo("meanwhile");
      }
    } finally {
      server.stop(0);
    }
  }

  @Test
  void followersWaitForALateRosterAndForAProcessThatStillRuns() throws Exception {
    on("start", "late").expect(0);
    on("watch", "add", "late", "all", "ALL lock[0]@*").expect(0);
    on("watch", "add", "late", "last", "lock[last]@b").expect(0);
    hold("late", "busy", "k");
    Probe running = Probe.builder("b").run("late").spool(directory.resolve("busy")).open();
    running.keyedFlag("lock").set("0", true);
    try (Running notify = notifier("--run", "late", "cat");
        Running follow =
            Running.cutwatch(directory, withCluster("report", "late", "--follow", "--json"))) {
      on("finish", "late").expect(0);
      for (Running each : List.of(notify, follow)) {
        each.awaitOutput("may still come: roster not known");
      }
      on("finish", "late", "--roster", "a,b").expect(0);
      for (Running each : List.of(notify, follow)) {
        each.awaitOutput("may still come: history not finished");
      }
      running.keyedFlag("lock").set("last", true);
      running.close();
      assertThat(notify.outcome().expect(0).out().lines()).hasSize(2);
      assertThat(follow.outcome().expect(1).out().lines()).hasSize(2);
    }
  }

  @Test
  void aMisspeltFlagAnAbsentProcessOrARosterThatNoWatchNeedsIsNotWaitedFor() {
    on("start", "absent").expect(0);
    on("watch", "add", "absent", "w", "lokc@a AND lock[0]@b").expect(0);
    hold("absent", "busy", "k");
    on("finish", "absent").expect(0);
    on("report", "absent", "--follow").expect(3);
    on("finish", "absent", "--roster", "a,b").expect(0);
    on("report", "absent", "--follow").expect(3);
  }

  @Test
  void aStateFromAnotherRunOfTheSameNameHidesNothing() throws Exception {
    Path state = directory.resolve("moved");
    detectOnce("first");
    detectOnce("second");
    assertThat(notified("first", state)).hasSize(1);
    assertThat(notified("first", state)).isEmpty();

    String saved = new String(CheckedFile.read(state), UTF_8);
    CheckedFile.write(state, saved.replace("first", "second").getBytes(UTF_8));
    assertThat(notified("second", state)).hasSize(1);
    assertThat(notified("second", state)).isEmpty();
  }

  @Test
  void aStateOfVersion1IsGoneOnFromUnlessItIsPastTheEnd() throws Exception {
    Path state = directory.resolve("version-1");
    detectOnce("stored");
    String version1 = "{\"version\":1,\"delivered\":{\"stored\":%d}}";
    CheckedFile.write(state, version1.formatted(1).getBytes(UTF_8));
    assertThat(notified("stored", state)).isEmpty();
    CheckedFile.write(state, version1.formatted(2).getBytes(UTF_8));
    assertThat(notified("stored", state)).hasSize(1);
  }

  private static List<String> notified(String run, Path state) throws Exception {
    try (Running notify = notifier("--run", run, "--state", state, "cat")) {
      return notify.outcome().expect(0).out().lines().toList();
    }
  }

  @Test
  void twoUpsAtOnceGiveOneClusterThatDownStops() throws Exception {
    Path raced = directory.resolve("raced");
    String[] up = Outcome.words("cluster", "up", "--nodes", 1, "--dir", raced);
    Outcome down;
    try (var one = new Running(Launcher.detachedCommand(up), directory);
        var other = new Running(Launcher.detachedCommand(up), directory)) {
      assertThat(one.outcome().expect(0).out()).isEqualTo(other.outcome().expect(0).out());
    } finally {
      down = Outcome.of("cluster", "down", "--dir", raced);
    }
    assertThat(down.err()).contains("stopped 1 node");
  }

  @Test
  void notifyRefusesBadInput() throws IOException {
    Path other = Files.writeString(directory.resolve("other"), "somebody's file");
    assertThat(on("notify").expect(2).err()).contains("either a command or --webhook");
    assertThat(on("notify", "--webhook", "hook").expect(2).err()).contains("http or https");
    assertThat(on("notify", "./absent").expect(2).err()).contains("no such program");
    assertThat(on("notify", "--run", "nope", "true").expect(2).err()).contains("there is no run");
    assertThat(on("notify", "--state", other, "true").expect(2).err()).contains("not a state");
    assertThat(other).hasContent("somebody's file");
  }

  private static void detectOnce(String run) {
    start(run);
    hold(run, "busy", "k");
    on("finish", run).expect(0);
    on("report", run, "--wait", "1m").expect(1);
  }

  private static Outcome start(String run) {
    Outcome started = on("start", run, "--roster", "a").expect(0);
    on("watch", "add", run, "held", "lock[$k]@a").expect(0);
    return started;
  }

  /** One life of process {@code a}, in which it takes a lock with each of these notes. */
  private static void hold(String run, String host, String... notes) {
    try (Probe probe = Probe.builder("a").run(run).spool(directory.resolve(host)).open()) {
      var lock = probe.keyedFlag("lock");
      for (int key = 0; key < notes.length; key++) {
        lock.set(String.valueOf(key), true, notes[key]);
      }
    }
  }

  private static JsonNode info(String run) throws IOException {
    return on("runs", "--json").json().findParents("name").stream()
        .filter(info -> info.get("name").asText().equals(run))
        .findFirst()
        .orElseThrow();
  }

  private static Running ship(String host) throws IOException, InterruptedException {
    Running running =
        Running.cutwatch(
            directory, withCluster("ship", "--host", host, "--spool", directory.resolve(host)));
    running.awaitOutput("shipping");
    return running;
  }

  private static Running notifier(Object... options) throws IOException {
    return Running.cutwatch(
        directory, withCluster(Stream.concat(Stream.of("notify"), Stream.of(options)).toArray()));
  }

  private static void await(Callable<Boolean> condition) throws Exception {
    while (!condition.call()) {
      Thread.sleep(50);
    }
  }

  private static Outcome on(Object... arguments) {
    return Outcome.of(withCluster(arguments));
  }

  /** Before any command of the user's, which takes the rest of the line. */
  private static Object[] withCluster(Object... arguments) {
    int at = arguments[0].equals("notify") ? 1 : arguments.length;
    List<Object> all = List.of(arguments);
    return Stream.of(all.subList(0, at), List.of("--cluster", cluster), all.subList(at, all.size()))
        .flatMap(List::stream)
        .toArray();
  }
}
