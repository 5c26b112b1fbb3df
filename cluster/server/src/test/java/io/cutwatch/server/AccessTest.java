package io.cutwatch.server;

import static io.cutwatch.node.Patience.PATIENCE;
import static io.cutwatch.node.Patience.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutwatch.api.Abandon;
import io.cutwatch.api.ClusterClient;
import io.cutwatch.api.DebuggerException;
import io.cutwatch.api.HttpNode;
import io.cutwatch.api.Json;
import io.cutwatch.api.RunFinish;
import io.cutwatch.api.RunStart;
import io.cutwatch.api.Status;
import io.cutwatch.launch.FreePorts;
import io.cutwatch.model.Act;
import io.cutwatch.model.BadInputException;
import io.cutwatch.model.RunFacts;
import io.cutwatch.server.http.HttpServer;
import io.cutwatch.server.transport.Dialer;
import io.cutwatch.server.transport.Frame;
import io.cutwatch.shipper.Shipper;
import io.cutwatch.shipper.ShipperConfig;
import io.cutwatch.wire.Address;
import io.cutwatch.wire.Credential;
import io.cutwatch.wire.HostId;
import io.cutwatch.wire.HostRequest;
import io.cutwatch.wire.Link;
import io.cutwatch.wire.Message;
import io.cutwatch.wire.Role;
import io.cutwatch.wire.StreamId;
import io.cutwatch.wire.Stretch;
import io.cutwatch.wire.Transport;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.net.Proxy;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Every route and port against every role. The issuer is a credential of the first releases. */
@Timeout(180)
class AccessTest {
  /** The routes of each group, and then the bearers that may use them. */
  private static final Map<String, String> RULES =
      Map.of(
          "GET /api/ready",
          "ship view run administer all-view all-administer",
          "GET / /metrics /page/main.js /api/access /api/status /api/runs /api/acts /api/watches /api/report /api/detections /api/headlines /api/incidents /api/search /api/explain /api/stream /api/settled /api/timings /api/processes /api/seen-roster /api/histories /api/history /api/preludes /api/rechecks /api/export",
          "view run administer all-view all-administer",
          "POST /api/runs /api/finish /api/watches /api/rearm",
          "run administer all-administer",
          "POST /api/abandon",
          "administer all-administer",
          "DELETE /api/runs /api/watches /api/hosts",
          "administer all-administer",
          "DELETE /api/members /api/credentials",
          "all-administer",
          "GET /api/shortage /api/ledger",
          "all-administer",
          "POST /api/shortage",
          "all-administer",
          "POST /api/ledger/force",
          "",
          "GET /peer/health /peer/inventory /peer/index /peer/explain /peer/explain-all /peer/offer /peer/offer-after /peer/chunk /peer/end-lease /peer/survey /peer/progress /peer/histories /peer/copies /peer/timings /peer/upkeep /peer/history",
          "");

  private static final Credential OWN =
      Credential.load(Path.of("../../testing/credentials/ours.p12"));
  private static final Map<String, Credential> BEARERS = new HashMap<>();

  @TempDir static Path root;
  private static TestCluster cluster;
  private static Address node;

  @BeforeAll
  static void start() {
    cluster = new TestCluster(root, 1, OWN);
    node = cluster.addresses.get(0);
    for (Role role : Role.values()) {
      BEARERS.put(role.toString(), issue(role, "pay", Instant.MAX));
    }
    BEARERS.put("all-view", issue(Role.VIEW, "", Instant.MAX));
    BEARERS.put("all-administer", issue(Role.ADMINISTER, "", Instant.MAX));
    for (String project : List.of("pay", "search")) {
      try (var client = new ClusterClient(cluster.addresses, OWN, PATIENCE, project)) {
        client.startRun(project, RunStart.watching(List.of()));
      }
    }
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  /** With no parameters, a request that is let through changes nothing. */
  @Test
  void eachRouteTakesOnlyItsRolesAndNoLapsedCredential() throws IOException {
    Credential revoked = issue(Role.ADMINISTER, "", Instant.MAX);
    cluster.client.revoke(revoked.bearer().id());
    Map<Credential, Function<String, Integer>> refusals = new HashMap<>();
    refusals.put(OWN, route -> 0);
    refusals.put(revoked, route -> 401);
    refusals.put(issue(Role.ADMINISTER, "", Instant.EPOCH), route -> 401);
    BEARERS.forEach(
        (name, credential) ->
            refusals.put(credential, route -> routes().get(route).contains(name) ? 0 : 403));

    for (var bearer : refusals.entrySet()) {
      SSLSocketFactory tls = bearer.getKey().sslContext().getSocketFactory();
      for (String route : routes().keySet()) {
        int refusal = bearer.getValue().apply(route);
        assertThat(status(tls, route))
            .as("%s for %s", route, bearer.getKey().bearer())
            .isIn(refusal == 0 ? List.of(200, 400) : List.of(refusal));
      }
    }
  }

  @Test
  void aKeyThatIsUsedAgainDoesNotReachAnotherProjectsRun() throws IOException {
    assertThat(startWithOneKey("pay-again")).isEqualTo(204);
    assertThat(startWithOneKey("pay-again")).isEqualTo(204);
    cluster.client.deleteRun("pay-again");

    assertThat(startWithOneKey("search")).isEqualTo(400);
    assertThat(cluster.run("search").spread().size()).isOne();
  }

  @Test
  void aWaitGetsNoAnswerOnceItsCredentialIsRevoked() throws Exception {
    Credential viewer = issue(Role.VIEW, "", Instant.MAX);
    cluster.client.startRun("awaited", RunStart.watching(List.of()));
    var wait =
        new FutureTask<>(
            () ->
                status(
                    viewer.sslContext().getSocketFactory(),
                    "GET /api/settled?run=awaited&wait_ms=20000"));
    new Thread(wait).start();
    eventually(
        "it waits",
        () ->
            Thread.getAllStackTraces().values().stream()
                .flatMap(Stream::of)
                .anyMatch(frame -> frame.getMethodName().equals("awaitVerdicts")));

    cluster.client.revoke(viewer.bearer().id());
    cluster.client.finishRun("awaited", RunFinish.of(null));

    assertThat(wait.get()).isEqualTo(401);
    cluster.client.deleteRun("awaited");
  }

  @Test
  void aChangeWhoseBodyComesAfterTheRevocationIsRefused() throws IOException {
    Credential job = issue(Role.RUN, "pay", Instant.MAX);
    try (Socket socket =
        job.sslContext().getSocketFactory().createSocket(node.host(), node.port())) {
      var answer = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
      String head =
          "POST /api/runs?run=late HTTP/1.1\r\nHost: %s\r\nExpect: 100-continue\r\nContent-Length: 2\r\n\r\n";
      socket.getOutputStream().write(head.formatted(node).getBytes(UTF_8));
      assertThat(answer.readLine()).contains("100 Continue");

      cluster.client.revoke(job.bearer().id());
      socket.getOutputStream().write("{}".getBytes(UTF_8));

      assertThat(answer.lines().filter(line -> line.startsWith("HTTP")).findFirst())
          .hasValue("HTTP/1.1 401 Unauthorized");
    }
  }

  @Test
  void aStoreThatCannotHearOfRevocationsHangsUpOnIssuedCredentials(@TempDir Path own)
      throws Exception {
    Credential hosts = issue(Role.SHIP, "", Instant.MAX);
    try (var three = new TestCluster(own, 3, OWN)) {
      List<Address> stores = List.of(three.addresses.get(0).store());
      BooleanSupplier connected =
          () -> three.client.status().hosts().stream().anyMatch(Status.Host::connected);
      try (Shipper shipper =
          Shipper.start(new ShipperConfig("h", own.resolve("spool"), stores, hosts, null))) {
        assertThat(shipper.awaitReady(PATIENCE)).isTrue();
        eventually(
            "all are in touch",
            () ->
                three.client.status().nodes().stream().allMatch(each -> each.problems().isEmpty()));

        List.of(1, 2).forEach(three::stop);
        eventually("the last store hangs up", () -> !connected.getAsBoolean());

        List.of(1, 2).forEach(each -> three.start(each, NodeConfig.Start.RESTART));
        assertThat(shipper.retire(PATIENCE)).as("it is taken again").isTrue();
      }
    }
  }

  @Test
  void aNodeThatHasNotCaughtUpSinceItsStartTrustsNoIssuedCredential(@TempDir Path own)
      throws IOException {
    Credential viewer = issue(Role.VIEW, "", Instant.MAX);
    try (var three = new TestCluster(own, 3, OWN)) {
      three.client.revoke(viewer.bearer().id());
      List.of(0, 1, 2).forEach(three::stop);
      three.start(0, NodeConfig.Start.RESTART);

      try (var client = new ClusterClient(three.addresses.subList(0, 1), viewer, PATIENCE)) {
        assertThatThrownBy(client::status).isInstanceOf(DebuggerException.class);
      }
    }
  }

  private static int startWithOneKey(String run) throws IOException {
    HttpsURLConnection http =
        open(BEARERS.get("run").sslContext().getSocketFactory(), "POST /api/runs?run=" + run);
    http.setRequestProperty(HttpNode.IDEMPOTENCY_KEY, "key");
    http.setDoOutput(true);
    Json.MAPPER.writeValue(http.getOutputStream(), RunStart.watching(List.of()).withSpread(2));
    return http.getResponseCode();
  }

  @Test
  void everyRouteOfTheManualHasARule() throws IOException {
    assertThat(
            Pattern.compile("(GET|POST|DELETE) /[a-z/-]+")
                .matcher(Files.readString(Path.of("../../docs/http-api.md")))
                .results())
        .isNotEmpty()
        .map(MatchResult::group)
        .isSubsetOf(routes().keySet());
  }

  @Test
  void noRouteReachesAnotherProject() throws IOException {
    SSLSocketFactory tls = BEARERS.get("administer").sslContext().getSocketFactory();
    for (String route : routes().keySet()) {
      assertThat(status(tls, route + "?run=search"))
          .as(route)
          .isEqualTo(route.equals("POST /api/runs") ? 400 : 403);
      assertThat(status(tls, route + "?project=search")).as(route).isEqualTo(403);
    }
    for (String list : List.of("/api/runs", "/api/status", "/metrics")) {
      assertThat(new HttpNode(node, tls).getBytes(list, PATIENCE))
          .asString(UTF_8)
          .contains("\"pay\"")
          .doesNotContain("\"search\"");
    }
  }

  @Test
  void theStoreTakesFromShippersOnlyWhatIsTheirProjects() throws InterruptedException {
    var greeting = new Message.Ship("pay/h", "pay", List.of(1L));
    var foreignHost = new HostId("search/h", 1);
    for (var bearer : BEARERS.entrySet()) {
      assertThat(storeSays(bearer.getValue(), greeting, pagesOf("pay"), pagesOf("not started")))
          .contains(bearer.getKey().endsWith("view") ? "this needs ship" : "taken");
      assertThat(
              storeSays(
                  bearer.getValue(),
                  new Message.Follow("n", 0, List.of("pay"), List.of(), List.of())))
          .containsAnyOf("this needs ship", "not that of a node");
    }
    for (Message foreign :
        List.of(
            pagesOf("search"),
            new Message.Ship("pay/h", "search", List.of(1L)),
            new Message.Ship("search/h", "pay", List.of(1L)),
            new Message.ClockQuestion("pay/h", 1, null, List.of("search")),
            new Message.Request(1, new HostRequest.Register(new HostId("pay/h", 1), "", List.of())),
            new Message.Request(1, new HostRequest.Retire(foreignHost, List.of(), false)),
            new Message.Request(1, new HostRequest.DoubtList(null, foreignHost, "", Map.of())),
            new Message.Request(
                1, new HostRequest.ReportLoss("search", new RunFacts.Loss(1L, "p", ""))))) {
      assertThat(storeSays(BEARERS.get("ship"), greeting, foreign))
          .as("%s", foreign)
          .contains("project");
    }
    assertThat(storeSays(issue(Role.SHIP, "pay", Instant.EPOCH), greeting))
        .contains("expired at 1970");
  }

  @Test
  void aLinkThatBroughtPagesBeforeTheirRunIsClosedOnceItStartsSoThatTheyComeAgain()
      throws InterruptedException {
    BlockingQueue<String> said = new LinkedBlockingQueue<>();
    try (Transport unused =
            send(
                BEARERS.get("ship"),
                said,
                new Message.Ship("pay/h", "pay", List.of(1L)),
                pagesOf("early"));
        var client = new ClusterClient(cluster.addresses, BEARERS.get("run"), PATIENCE)) {
      assertThat(said.take()).isEqualTo("taken");

      client.startRun("early", RunStart.watching(List.of()));

      assertThat(said.take()).isEqualTo("closed");
    }
  }

  @Test
  void theLedgersPortIsOnlyForNodesAndTheHealthPortTellsNobodyAnything() throws IOException {
    var call = new Frame(Frame.Kind.ANSWER, new byte[0]);
    for (Credential each : Stream.concat(Stream.of(OWN), BEARERS.values().stream()).toList()) {
      try (var dialer = new Dialer(each)) {
        // Only a call that is let in gets an answer, which here is that it makes no sense.
        assertThatThrownBy(() -> dialer.call(node.ledger(), call, PATIENCE))
            .matches(
                e ->
                    String.valueOf(e.getMessage()).startsWith(node.ledger() + ": ")
                        != each.bearer().isIssued());
      }
    }
    Address health = FreePorts.forNodes(1).get(0);
    try (HttpServer unused = HttpServer.forHealth(health, () -> true)) {
      for (String route : routes().keySet()) {
        assertThatThrownBy(
                () ->
                    new HttpNode(health, null)
                        .getBytes(route.substring(route.indexOf('/')), PATIENCE))
            .isInstanceOf(BadInputException.class);
      }
    }
  }

  @Test
  void anIssuedCredentialNeitherIssuesNorPassesForANode() {
    Credential issued = BEARERS.get("all-administer");
    Address impostor = FreePorts.forNodes(1).get(0);

    assertThatThrownBy(
            () ->
                CredentialGenerator.issue(
                    root.resolve("x"), issued, "x", Role.VIEW, "", Instant.MAX))
        .hasMessageContaining("cluster's own");
    assertThatThrownBy(
            () -> new NodeConfig(impostor, root, NodeConfig.Start.JOIN, List.of(node), issued))
        .hasMessageContaining("cluster's own");
    try (HttpServer unused = HttpServer.forMembers(impostor, impostor, issued, List.of());
        var client = new ClusterClient(List.of(impostor), OWN, PATIENCE)) {
      assertThatThrownBy(client::runs).hasMessageContaining("credential is wrong");
    }
  }

  @Test
  void revokingEndsOpenStreamsAndLinks() throws Exception {
    Credential job = issue(Role.RUN, "pay", Instant.MAX);
    var config =
        new ShipperConfig(
            "revoked", "pay", root.resolve("spool"), List.of(node.store()), job, null);
    try (Shipper shipper = Shipper.start(config);
        InputStream stream =
            open(job.sslContext().getSocketFactory(), "GET /api/stream?run=pay").getInputStream()) {
      assertThat(shipper.awaitReady(PATIENCE)).isTrue();

      cluster.client.revoke(job.bearer().id());

      assertThat(stream.readAllBytes()).asString(UTF_8).matches("(:\n\n)+");
      eventually(
          "the shipper is cut off",
          () ->
              cluster.client.status().hosts().stream()
                  .anyMatch(host -> host.name().equals("pay/revoked") && !host.connected()));
    }
  }

  @Test
  void whatDestroysIsLoggedWithWhoDidItUnlessItWasRefused() {
    Credential admin = issue(Role.ADMINISTER, "logged", Instant.MAX);
    try (var client = new ClusterClient(cluster.addresses, admin, PATIENCE)) {
      client.startRun("r", new RunStart(null, List.of("h"), List.of(HostFixture.SPLIT)));
      client.removeWatch("r", "split");
      assertThatThrownBy(() -> client.removeWatch("r", "split")).hasMessageContaining("no watch");
      client.abandon("r", new Abandon(Abandon.Kind.HOST, "h"));
      cluster.client.revoke("0123456789abcdef");
      cluster.client.deleteRun("r");

      assertThat(client.acts())
          .map(act -> act.who() + " " + act.what())
          .containsExactly(
              admin.bearer() + " run r: removed watch split",
              admin.bearer() + " run r: abandoned host h",
              "the cluster's credential run r: deleted it");
      assertThat(cluster.client.acts()).map(Act::what).contains("revoked 0123456789abcdef");
    }
  }

  private static Map<String, List<String>> routes() {
    Map<String, List<String>> routes = new TreeMap<>();
    RULES.forEach(
        (group, bearers) -> {
          String[] words = group.split(" ", -1);
          Stream.of(words)
              .skip(1)
              .forEach(path -> routes.put(words[0] + " " + path, List.of(bearers.split(" ", -1))));
        });
    return routes;
  }

  private static Credential issue(Role role, String project, Instant expiry) {
    return CredentialGenerator.issue(
        root.resolve(UUID.randomUUID() + ".p12"), OWN, project + "-" + role, role, project, expiry);
  }

  private static int status(SSLSocketFactory tls, String request) throws IOException {
    HttpsURLConnection http = open(tls, request);
    try (InputStream body =
        http.getResponseCode() < 400 ? http.getInputStream() : http.getErrorStream()) {
      body.transferTo(OutputStream.nullOutputStream());
      return http.getResponseCode();
    }
  }

  private static HttpsURLConnection open(SSLSocketFactory tls, String request) throws IOException {
    String[] words = request.split(" ", -1);
    var http =
        (HttpsURLConnection)
            URI.create("https://" + node + words[1]).toURL().openConnection(Proxy.NO_PROXY);
    http.setSSLSocketFactory(tls);
    http.setHostnameVerifier((host, session) -> true);
    http.setRequestMethod(words[0]);
    return http;
  }

  private static Message pagesOf(String run) {
    return new Message.Pages(List.of(new Stretch(new StreamId(run, 0, 1), 0, 0, List.of())));
  }

  /** The refusal, or "taken" if the link still answers after these messages. */
  private static String storeSays(Credential credential, Message... messages)
      throws InterruptedException {
    BlockingQueue<String> said = new LinkedBlockingQueue<>();
    try (Transport unused = send(credential, said, messages)) {
      return said.take();
    }
  }

  private static Transport send(
      Credential credential, BlockingQueue<String> said, Message... messages) {
    var handler =
        new Link.Handler() {
          @Override
          public void received(Message message) {
            if (message instanceof Message.Refusal refusal) {
              said.add(refusal.cause());
            } else if (message instanceof Message.Reply) {
              said.add("taken");
            }
          }

          @Override
          public void closed() {
            said.add("closed");
          }
        };
    var transport = new Transport("test", credential);
    transport.execute(
        () -> {
          Link link = transport.dial(node.store(), handler);
          Stream.of(messages).forEach(link::send);
          link.send(new Message.Request(2, new HostRequest.ConfirmView()));
        });
    return transport;
  }
}
