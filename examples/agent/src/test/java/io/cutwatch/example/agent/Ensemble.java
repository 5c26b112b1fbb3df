package io.cutwatch.example.agent;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.cutwatch.launch.FreePorts;
import io.cutwatch.launch.Launcher;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Three unedited servers that elect a leader. Each has a network, a spool and a shipper. */
@Tag("root")
@Timeout(300)
abstract class Ensemble {
  static final List<Integer> HOSTS = List.of(1, 2, 3);
  private static final String RUN = "ensemble";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  Network network;

  /** The hosts whose servers are neither dead nor paused. */
  final TreeSet<Integer> running = new TreeSet<>();

  private final Path example;
  private final String cluster = FreePorts.forNodes(1).get(0).toString();
  private final Map<Integer, Process> servers = new HashMap<>();
  private final List<Process> started = new ArrayList<>();

  Ensemble(String example) {
    this.example = Path.of(example).toAbsolutePath();
  }

  /**
   * Prepares a server's files, and returns its main class and arguments.
   *
   * @param mustSuspect whether its followers must give up a leader that is merely silent
   */
  abstract List<String> install(int host, boolean mustSuspect) throws Exception;

  /** The host that all running servers follow, or else 0. */
  abstract int leader() throws Exception;

  /** It grows as this host's server takes in the leader's writes. */
  abstract long progress(int host) throws Exception;

  /** How much {@link #progress} each leader must make. */
  abstract long enoughProgress();

  /** The watches that no timing can make hold, while servers are killed and none is paused. */
  abstract List<String> safeUnderKills();

  void startClients() throws IOException {}

  @Test
  void aCorrectClusterIsNeverHeldUnderKillsAndRestarts() throws Exception {
    Map<Integer, List<String>> commands = begin(false);
    for (int round = 0; round < 2; round++) {
      int leader = awaitWorkingLeader();
      kill(leader);
      awaitWorkingLeader();
      start(leader, commands.get(leader));
    }
    awaitWorkingLeader();
    Map<String, JsonNode> watches = finish();
    for (String name : safeUnderKills()) {
      assertVerdict(watches.get(name), "never-held");
    }
    // Otherwise there might have been nothing to order.
    assertThat(watches.get("replicated").get("detections").size()).isGreaterThanOrEqualTo(3);
  }

  @Test
  void aPausedLeaderOverlapsItsSuccessor() throws Exception {
    begin(true);
    int leader = awaitWorkingLeader();
    signal(leader, "STOP");
    running.remove(leader);
    int successor = awaitWorkingLeader();
    signal(leader, "CONT");
    running.add(leader);
    awaitWorkingLeader();
    Map<String, JsonNode> watches = finish();
    assertThat(watches.get("two-leaders").get("detections"))
        .anySatisfy(
            detection ->
                assertThat(detection.findValue("cut").findValuesAsText("process"))
                    .contains(name(leader), name(successor)));
    assertVerdict(watches.get("two-in-one-epoch"), "never-held");
    assertVerdict(watches.get("applied-early"), "never-held");
  }

  private static void assertVerdict(JsonNode watch, String verdict) {
    assertThat(watch.get("verdict").asText()).as(watch.toPrettyString()).isEqualTo(verdict);
  }

  private Map<Integer, List<String>> begin(boolean mustSuspect) throws Exception {
    network = new Network(HOSTS.size());
    String data = directory.resolve("node").toString();
    launch("node", Launcher.command("node", "--init", "--dir", data, "--listen", cluster));
    for (int host : HOSTS) {
      launch("shipper-" + host, cutwatch("ship", "--host", "host-" + host, "--spool", spool(host)));
    }
    Path watches = directory.resolve("watches.yaml");
    Files.writeString(
        watches,
        Files.readString(example.resolve("watches.yaml"))
            + "replicated: applied[$epoch]@$a > 0 AND committed[$epoch]@$b > 0\n");
    String roster = String.join(",", HOSTS.stream().map(Ensemble::name).toList());
    Outcome.require(cutwatch("start", RUN, "--watches", watches.toString(), "--roster", roster));
    Map<Integer, List<String>> commands = new HashMap<>();
    for (int host : HOSTS) {
      commands.put(host, install(host, mustSuspect));
      start(host, commands.get(host));
    }
    startClients();
    return commands;
  }

  private static String name(int host) {
    return "server-" + host;
  }

  private String spool(int host) {
    return directory.resolve("spool-" + host).toString();
  }

  private ProcessBuilder cutwatch(String... arguments) {
    ProcessBuilder command = Launcher.command(arguments);
    command.command().addAll(List.of("--cluster", cluster, "--patience", "2m"));
    return command;
  }

  private void start(int host, List<String> mainAndArguments) throws IOException {
    Path agent =
        Path.of(System.getProperty(Launcher.SCRIPT))
            .resolveSibling("../lib/agent/cutwatch-agent.jar");
    String attach = "-javaagent:" + agent + "=" + example.resolve("rules.yaml");
    ProcessBuilder server =
        java(host, Stream.concat(Stream.of(attach), mainAndArguments.stream()).toList());
    server
        .environment()
        .putAll(
            Map.of(
                "CUTWATCH_RUN",
                RUN,
                "CUTWATCH_SPOOL",
                spool(host),
                "CUTWATCH_PROCESS",
                name(host)));
    servers.put(host, launch(name(host), server));
    running.add(host);
  }

  ProcessBuilder java(int host, List<String> arguments) {
    var command = new ArrayList<>(List.of(System.getProperty("java.home") + "/bin/java"));
    command.addAll(List.of("-Xmx512m", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC"));
    command.addAll(List.of("-cp", System.getProperty("java.class.path")));
    command.addAll(arguments);
    return network.on(host, command);
  }

  Process launch(String log, ProcessBuilder command) throws IOException {
    Redirect file = Redirect.appendTo(directory.resolve(log + ".log").toFile());
    started.add(command.redirectErrorStream(true).redirectOutput(file).start());
    return started.get(started.size() - 1);
  }

  private void kill(int host) throws InterruptedException {
    servers.get(host).destroyForcibly().waitFor();
    running.remove(host);
  }

  private void signal(int host, String signal) throws IOException, InterruptedException {
    Outcome.require(
        new ProcessBuilder("sh", "-c", "kill -" + signal + " " + servers.get(host).pid()));
  }

  /** Waits until every running server has made enough progress under one leader. */
  private int awaitWorkingLeader() throws Exception {
    Map<Integer, Long> before = new HashMap<>();
    for (int last = 0; ; Thread.sleep(200)) {
      int leader = leader();
      if (leader != last) {
        before.clear();
      }
      last = leader;
      boolean isWorking = running.contains(leader);
      for (int host : running) {
        assertThat(servers.get(host).isAlive()).as("%s of %s", name(host), directory).isTrue();
        long now = progress(host);
        isWorking &= now - before.computeIfAbsent(host, unused -> now) >= enoughProgress();
      }
      if (isWorking) {
        return leader;
      }
    }
  }

  private Map<String, JsonNode> finish() throws Exception {
    for (int host : HOSTS) {
      signal(host, "STOP"); // Or the last ones would elect again.
    }
    List<String> logged = new ArrayList<>();
    for (int host : HOSTS) {
      kill(host);
      logged.addAll(Files.readAllLines(directory.resolve(name(host) + ".log")));
    }
    // One connection may meet a stall. If a port were not stamped, every server would warn.
    assertThat(logged)
        .filteredOn(line -> line.contains("cutwatch-agent"))
        .hasSizeLessThanOrEqualTo(1)
        .allMatch(line -> line.contains(" have no stamp, and are doubts"));
    Outcome.require(cutwatch("finish", RUN));
    Process report =
        cutwatch("report", RUN, "--wait", "2m", "--json").redirectError(Redirect.INHERIT).start();
    Map<String, JsonNode> watches = new HashMap<>();
    for (JsonNode watch : new ObjectMapper().readTree(report.getInputStream()).get("watches")) {
      watches.put(watch.get("name").asText(), watch);
    }
    return watches;
  }

  @AfterEach
  void stopAll() throws InterruptedException {
    for (Process process : started) {
      process.destroyForcibly().waitFor();
    }
    if (network != null) {
      network.close();
    }
  }
}
