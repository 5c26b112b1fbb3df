package io.cutwatch.audit;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutwatch.launch.FreePorts;
import io.cutwatch.launch.Launcher;
import io.cutwatch.wire.Address;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** The nodes under test, and the requests and commands that the audit sends them. */
final class Cluster {
  private static final int SPARES = 3;

  private final Path directory;
  private final int founders;
  private final Http http;
  private final String run;
  private final Recorder recorder;
  private final List<String> access;
  private final List<Server> all;
  private final List<Server> members;

  /** The credential's options are empty for plain links. */
  Cluster(Path directory, Shape shape, Http http, Recorder recorder, List<String> credential) {
    this.directory = directory;
    founders = shape.founders();
    this.http = http;
    this.recorder = recorder;
    run = Stage.RUN;
    access = credential;
    all = new ArrayList<>();
    for (Address address : FreePorts.forNodes(founders + SPARES)) {
      Path data = directory.resolve("node-" + all.size());
      List<String> arguments = new ArrayList<>(List.of("node", "--dir", data.toString()));
      arguments.addAll(List.of("--listen", address.toString()));
      arguments.addAll(credential);
      if (shape.zones() > 0) {
        arguments.addAll(List.of("--zone", "zone-" + all.size() % shape.zones()));
      }
      all.add(new Server(address.toString(), data, arguments));
    }
    members = new CopyOnWriteArrayList<>(all.subList(0, founders));
  }

  /** The same nodes, asked about another run. */
  Cluster(Cluster nodes, String run, Recorder recorder) {
    this.run = run;
    this.recorder = recorder;
    directory = nodes.directory;
    founders = nodes.founders;
    http = nodes.http;
    access = nodes.access;
    all = nodes.all;
    members = nodes.members;
  }

  Http http() {
    return http;
  }

  List<Server> members() {
    return List.copyOf(members);
  }

  List<Server> everyNode() {
    return all;
  }

  /** The options by which a command finds the cluster. */
  List<String> options() {
    List<String> options = new ArrayList<>(List.of("--cluster", addresses()));
    options.addAll(access);
    return options;
  }

  void start(Server node, String how) throws IOException {
    node.start(how, "--peers", addresses());
  }

  /** Starts a member that is down, with its disk or with a new one. */
  void revive(Server node) throws IOException {
    start(node, Files.exists(node.directory()) ? "--restart" : "--join");
  }

  void join(int spare) throws Exception {
    beginJoin(spare);
    awaitHealth();
  }

  void beginJoin(int spare) throws IOException {
    Server node = all.get(founders + spare);
    start(node, "--join");
    members.add(node);
    recorder.follow(node);
  }

  void leave(Server node) throws Exception {
    if (!askToLeave(node)) {
      throw new AssertionError(node.name() + " could not leave");
    }
    awaitCopies();
  }

  /** Whether the command said that the node has left. */
  boolean askToLeave(Server node) throws Exception {
    members.remove(node);
    boolean left = command("cluster", "leave", node.name()) == 0;
    if (!left) {
      members.add(node);
    }
    return left;
  }

  Server leader() throws Exception {
    List<Server> found = new ArrayList<>();
    await(
        "a node leads",
        "status",
        status -> found.addAll(membersThat(status, node -> node.path("leader").asBoolean())));
    return found.get(0);
  }

  /** The members that check the run, or a share of it. */
  List<Server> checkers() throws Exception {
    return membersThat(status(), node -> !node.findValues("part").isEmpty());
  }

  Layout layout() throws Exception {
    return new Layout(status(), all);
  }

  /** Returns the first layout of which the condition holds, and adds its status to the record. */
  Layout awaitLayout(String what, Predicate<Layout> condition) throws Exception {
    List<Layout> found = new ArrayList<>();
    await(
        what,
        "status",
        status -> {
          var layout = new Layout(status, all);
          if (!condition.test(layout)) {
            return false;
          }
          recorder.write("status", "", Time.micros(), status);
          return found.add(layout);
        });
    return found.get(0);
  }

  private List<Server> membersThat(JsonNode status, Predicate<JsonNode> condition) {
    List<String> names =
        status
            .path("nodes")
            .valueStream()
            .filter(condition)
            .map(node -> node.path("address").asText())
            .toList();
    return members.stream().filter(member -> names.contains(member.name())).toList();
  }

  void awaitReady() throws Exception {
    for (Server node : members) {
      Time.await(node.name() + " is ready", () -> isReady(node));
    }
  }

  /** Waits until every member serves and names no problem, and every history has all its copies. */
  void awaitHealth() throws Exception {
    awaitCopies("all nodes are healthy", node -> node.path("problems").isEmpty());
  }

  /** As {@link #awaitHealth}, whatever problems the members name. */
  void awaitCopies() throws Exception {
    awaitCopies("no copy is missing", node -> true);
  }

  private void awaitCopies(String what, Predicate<JsonNode> also) throws Exception {
    awaitReady();
    Predicate<JsonNode> whole =
        also.and(node -> node.path("up").asBoolean() && node.path("missing_copies").asLong() == 0);
    await(
        what,
        "status",
        status -> status.path("nodes").valueStream().filter(whole).count() == members.size());
  }

  void await(String what, String path, Predicate<JsonNode> condition) throws Exception {
    Time.await(
        what,
        () ->
            members.stream()
                .filter(Server::isAlive)
                .anyMatch(node -> http.get(node, path).filter(condition).isPresent()));
  }

  JsonNode status() throws Exception {
    return ask("status");
  }

  /** Beside each node's log, for whoever must find out why a scenario did not end. */
  void saveStatuses() throws IOException {
    for (Server node : members) {
      String status = http.get(node, "status").map(JsonNode::toPrettyString).orElse("null");
      Files.writeString(Path.of(node.directory() + ".status.json"), status);
    }
  }

  /** Each node writes them to its log. */
  void dumpThreads() throws IOException, InterruptedException {
    for (Server node : members) {
      if (node.isAlive()) {
        node.signal("QUIT");
      }
    }
  }

  JsonNode ask(String path) throws Exception {
    List<JsonNode> answers = new ArrayList<>();
    await("a node answers " + path, path, answers::add);
    return answers.get(0);
  }

  void awaitRun(String what, Predicate<JsonNode> condition) throws Exception {
    Predicate<JsonNode> ours = condition.and(each -> each.path("name").asText().equals(run));
    await(what, "status", status -> status.path("runs").valueStream().anyMatch(ours));
  }

  long lastSequence() throws Exception {
    return ask("report?limit=1&run=" + run).path("last_sequence").asLong();
  }

  void change(String what, Object body) throws Exception {
    change("POST", what, body);
  }

  void delete(String what) throws Exception {
    change("DELETE", what, Map.of());
  }

  /** Repeats the change, on one node after another, until one says that it is durable. */
  private void change(String method, String what, Object body) throws Exception {
    String key = UUID.randomUUID().toString();
    String path = what + (what.contains("?") ? "&run=" : "?run=") + run;
    long asked = Time.micros();
    Time.await(
        path, () -> members.stream().anyMatch(node -> http.change(node, method, path, key, body)));
    recorder.write("change", "", asked, List.of(method, path, body));
  }

  JsonNode recordReport(Server node) throws Exception {
    return record(node, "report", "report?limit=2");
  }

  /** Records one node's report and all of its detections. */
  void recordAll(Server node) throws Exception {
    recordReport(node);
    for (long after = 0; ; ) {
      JsonNode page = record(node, "final", "detections?limit=10000&after=" + after);
      if (page.isEmpty()) {
        return;
      }
      after = page.path(page.size() - 1).path("sequence").asLong();
    }
  }

  int command(String... words) throws IOException, InterruptedException {
    ProcessBuilder command = Launcher.command(words);
    command.command().addAll(options());
    command.redirectOutput(Redirect.appendTo(directory.resolve("commands.log").toFile()));
    return command.redirectErrorStream(true).start().waitFor();
  }

  private JsonNode record(Server node, String kind, String path) throws Exception {
    long asked = Time.micros();
    List<JsonNode> answers = new ArrayList<>();
    Time.await(
        node.name() + " answers " + path,
        () -> http.get(node, path + "&run=" + run).map(answers::add).isPresent());
    recorder.write(kind, node.name(), asked, answers.get(0));
    return answers.get(0);
  }

  private boolean isReady(Server node) {
    if (node.hasCrashed()) {
      throw new AssertionError(node.directory().getFileName() + " has exited");
    }
    return http.get(node, "ready").isPresent();
  }

  private String addresses() {
    return members.stream().map(Server::name).collect(Collectors.joining(","));
  }
}
