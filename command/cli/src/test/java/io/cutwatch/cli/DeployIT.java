package io.cutwatch.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutwatch.api.Json;
import io.cutwatch.launch.FreePorts;
import io.cutwatch.launch.Launcher;
import io.cutwatch.wire.Address;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.snakeyaml.engine.v2.api.Load;
import org.snakeyaml.engine.v2.api.LoadSettings;

/** The files in deploy/, with this machine's paths and ports in place of theirs. */
@Timeout(240)
@Tag("slow")
class DeployIT {
  private static final Path DEPLOY = Path.of("..", "..", "deploy");
  private static final HttpClient HTTP = HttpClient.newHttpClient();

  @TempDir Path directory;
  private final List<Running> started = new ArrayList<>();

  @BeforeEach
  void makeCredential() {
    Outcome.of("credential", directory.resolve("credential.p12")).expect(0);
  }

  @AfterEach
  void stopAll() {
    started.forEach(Running::close);
    started.forEach(each -> each.process.onExit().join());
  }

  @Test
  void thePodsCommandsFoundAClusterWhoseNodesAreReadyOnlyWithAMajority() throws Exception {
    List<Address> ports = FreePorts.forNodes(6);
    StringBuilder hosts = new StringBuilder("127.0.0.1 localhost");
    JsonNode settings = manifest("settings.yaml").findValue("data");
    String peers = settings.get("CUTWATCH_CLUSTER").asText();
    for (int pod = 0; pod < 3; pod++) {
      hosts.append(" cutwatch-" + pod + ".cutwatch.cutwatch.svc");
      peers = peers.replaceFirst(":7400\\b", ":" + ports.get(pod).port());
    }
    Files.writeString(directory.resolve("hosts"), hosts + "\n");
    String common =
        "export CUTWATCH_JAVA_OPTS=\"$CUTWATCH_JAVA_OPTS -Djdk.net.hosts.file=hosts\" CUTWATCH_CLUSTER=%s; "
            .formatted(peers);
    List<String> pods = new ArrayList<>();
    for (int pod = 0; pod < 3; pod++) {
      pods.add(
          "%s POD=cutwatch-%d; ".formatted(common, pod)
              + commandIn("nodes.yaml")
                  .replace(":7400", ":" + ports.get(pod).port())
                  .replace("=7404", "=" + ports.get(3 + pod).port())
                  .replace("/var/lib/cutwatch", "data-" + pod));
    }
    String founding = "CUTWATCH_START=" + settings.get("CUTWATCH_START").asText() + "; ";
    Address health = ports.get(3);

    start(founding + pods.get(0)).awaitOutput("listening");
    assertThat(get(health, "/health").statusCode()).isEqualTo(200);
    assertThat(get(health, "/ready").statusCode()).isEqualTo(503);

    List<Running> others = List.of(start(founding + pods.get(1)), start(founding + pods.get(2)));
    for (Address each : ports.subList(3, 6)) {
      await(() -> get(each, "/ready").statusCode() == 200);
    }
    assertThat(get(health, "/ready").body() + get(health, "/health").body()).isEmpty();
    for (String path : List.of("/", "/metrics", "/api/status", "/api/runs")) {
      assertThat(get(health, path).statusCode()).as(path).isEqualTo(404);
    }
    String machine = common + "MACHINE=m1; ";
    Running shipper = start(machine + commandIn("shippers.yaml").replace("/var/spool/", ""));
    shipper.awaitOutput("as host m1");
    shipper.process.toHandle().destroy();
    shipper.outcome().expect(0);
    Running job = start(machine + commandIn("retire.yaml").replace("/var/spool/", ""));
    assertThat(job.outcome().expect(0).out()).contains("retired host m1");

    others.forEach(Running::close);
    await(() -> get(health, "/ready").statusCode() == 503);
    start("CUTWATCH_START=--join; " + pods.get(1));
    await(() -> get(ports.get(4), "/ready").statusCode() == 200);
  }

  @Test
  void theUnitsAreValidAndTheNodesCommandStopsWithoutFailing() throws Exception {
    assumeInstalled("systemd-analyze");
    for (String unit :
        List.of("cutwatch-node.service", "cutwatch-ship@.service", "cutwatch-retire@.service")) {
      Files.writeString(
          directory.resolve(unit),
          read("systemd/" + unit)
              .replace("/opt/cutwatch/bin/cutwatch", System.getProperty(Launcher.SCRIPT)));
      assertThat(start("systemd-analyze verify ./" + unit).outcome().expect(0).err())
          .doesNotContain("cutwatch");
    }
    List<Address> ports = FreePorts.forNodes(2);
    Running node =
        start(
            """
            STATE_DIRECTORY=. CREDENTIALS_DIRECTORY=. CUTWATCH_NODE=%1$s CUTWATCH_CLUSTER=%1$s
            CUTWATCH_NODE_OPTIONS='--init --health-port %2$d'
            eval exec "$(sed -n 's/^ExecStart=//p' cutwatch-node.service)"
            """
                .formatted(ports.get(0), ports.get(1).port()));
    await(() -> get(ports.get(1), "/ready").statusCode() == 200);
    node.process.destroy();
    node.outcome().expect(0);
  }

  @Test
  void prometheusAlertsOnVerdictsAndHasDataForEveryPanelAndRule() throws Exception {
    assumeInstalled("prometheus");
    List<Address> ports = FreePorts.forNodes(3);
    Address prometheus = ports.get(2);
    Files.writeString(directory.resolve("alerts.yml"), read("prometheus/alerts.yml"));
    Files.writeString(
        directory.resolve("prometheus.yml"),
        read("prometheus/prometheus.yml")
            .replace("15s", "2s")
            .replace("\"db1:7403\", \"db2:7403\"", "\"" + ports.get(1) + "\""));
    Files.writeString(
        directory.resolve("watches.yaml"),
        """
        split: leader@b AND leader@c
        calm: leader@a AND leader@b
        unreached: {when: leader@b AND leader@a, expect: detected}
        """);
    String env =
        "export CUTWATCH_CLUSTER=%s CUTWATCH_SPOOL=$PWD/spool CUTWATCH_RUN=night; "
            .formatted(ports.get(0));
    start("cutwatch viewers viewers --names 127.0.0.1 && promtool check config prometheus.yml")
        .outcome()
        .expect(0);
    start(
            "exec cutwatch node --init --dir data --zone a --listen %s --viewers viewers --viewers-port %d"
                .formatted(ports.get(0), ports.get(1).port()))
        .awaitOutput("listening");
    start(
            "exec prometheus --config.file=prometheus.yml --storage.tsdb.path=series --web.listen-address="
                + prometheus)
        .awaitOutput("ready to receive web requests");
    start(env + "exec cutwatch ship").awaitOutput("shipping");
    Recipe.writeScript(directory.resolve("program"), TwoLeaders.command());
    start(env + "cutwatch start night --watches watches.yaml --roster a,b,c; ./program")
        .outcome()
        .expect(0);

    await(() -> firing(prometheus).equals(List.of("CutwatchDetected split")));
    assertThat(query(prometheus, "cutwatch_watch_verdict{verdict='pending'}")).hasSize(2);
    for (String panel :
        Json.MAPPER.readTree(read("grafana/cutwatch.json")).findValuesAsText("expr")) {
      await(() -> !query(prometheus, panel).isEmpty());
    }
    List<String> names = query(prometheus, "{job='cutwatch'}").findValuesAsText("__name__");
    assertThat(read("prometheus/alerts.yml").split("\\W+"))
        .filteredOn(word -> word.startsWith("cutwatch_") && !names.contains(word))
        .as("a disk has that one only while it fills")
        .isSubsetOf("cutwatch_node_disk_full_seconds");

    start(env + "cutwatch finish night").outcome();
    await(
        () ->
            firing(prometheus)
                .equals(List.of("CutwatchDetected split", "CutwatchNotReached unreached")));
  }

  private void assumeInstalled(String program) throws Exception {
    assumeTrue(
        start("command -v " + program).process.waitFor() == 0, program + " is not on the PATH");
  }

  private Running start(String script) throws IOException {
    ProcessBuilder shell = Recipe.shell(directory, script);
    shell.environment().put("CUTWATCH_CREDENTIAL", directory.resolve("credential.p12").toString());
    var running = new Running(shell, directory);
    started.add(running);
    return running;
  }

  private static String read(String file) throws IOException {
    return Files.readString(DEPLOY.resolve(file));
  }

  private static JsonNode manifest(String file) throws IOException {
    var yaml = new Load(LoadSettings.builder().build());
    return Json.MAPPER.valueToTree(yaml.loadAllFromString(read("kubernetes/" + file)));
  }

  /** The container's arguments, with the shell's notation for variables. */
  private static String commandIn(String file) throws IOException {
    var command = new StringBuilder("exec cutwatch");
    for (JsonNode argument : manifest(file).findValue("args")) {
      command.append(' ').append(argument.asText().replace('(', '{').replace(')', '}'));
    }
    return command.toString();
  }

  private static List<String> firing(Address prometheus) throws Exception {
    return query(prometheus, "ALERTS{alertstate='firing'}").findValues("metric").stream()
        .map(alert -> alert.get("alertname").asText() + " " + alert.path("watch").asText())
        .sorted()
        .toList();
  }

  private static JsonNode query(Address prometheus, String expression) throws Exception {
    String encoded = URLEncoder.encode(expression, StandardCharsets.UTF_8);
    HttpResponse<String> answer = get(prometheus, "/api/v1/query?query=" + encoded);
    assertThat(answer.statusCode()).as("%s: %s", expression, answer.body()).isEqualTo(200);
    return Json.MAPPER.readTree(answer.body()).at("/data/result");
  }

  private static HttpResponse<String> get(Address server, String path) throws Exception {
    return HTTP.send(
        HttpRequest.newBuilder(URI.create("http://" + server + path)).build(),
        HttpResponse.BodyHandlers.ofString());
  }

  private static void await(Callable<Boolean> condition) throws Exception {
    while (true) {
      try {
        if (condition.call()) {
          return;
        }
      } catch (ConnectException notListeningYet) {
        // The test's own timeout ends the wait.
      }
      Thread.sleep(100);
    }
  }
}
