package io.cutwatch.server.http;

import static io.cutwatch.server.http.Routes.answer;
import static io.cutwatch.server.http.Routes.body;
import static io.cutwatch.server.http.Routes.count;
import static io.cutwatch.server.http.Routes.number;
import static io.cutwatch.server.http.Routes.run;
import static io.cutwatch.server.http.Routes.text;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutwatch.api.Abandon;
import io.cutwatch.api.Debugger;
import io.cutwatch.api.HttpNode;
import io.cutwatch.api.Incidents;
import io.cutwatch.api.Ready;
import io.cutwatch.api.RunFinish;
import io.cutwatch.api.RunInfo;
import io.cutwatch.api.RunStart;
import io.cutwatch.api.Settled;
import io.cutwatch.api.Shortage;
import io.cutwatch.ledger.LedgerView;
import io.cutwatch.ledger.Member;
import io.cutwatch.ledger.RecordedDetection;
import io.cutwatch.model.Act;
import io.cutwatch.model.BadInputException;
import io.cutwatch.model.Projects;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.node.incidents.IncidentCache;
import io.cutwatch.node.peers.Question;
import io.cutwatch.node.requests.Inputs;
import io.cutwatch.node.requests.LocalDebugger;
import io.cutwatch.node.waiting.UnavailableException;
import io.cutwatch.report.Outline;
import io.cutwatch.report.ShivizExport;
import io.cutwatch.report.TextReport;
import io.cutwatch.watch.Names;
import io.cutwatch.wire.Address;
import io.cutwatch.wire.Clock;
import io.javalin.config.RoutesConfig;
import io.javalin.http.ContentType;
import io.javalin.http.Context;
import io.javalin.http.Handler;
import io.javalin.http.Header;
import io.javalin.http.HttpStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** {@link Debugger} over HTTP. {@link io.cutwatch.api.ClusterClient} is the other end. */
public final class ApiRoutes implements Routes {
  private static final int DEFAULT_LIMIT = 100;
  private static final long MAX_WAIT_MS = 20_000;
  private static final int MAX_WAITERS = 1_024;
  private static final int EXPORT_BYTES = 8 << 20;
  private static final int EXPLANATION_COPIES = 2;

  /** As bytes, as objects, and as an entry of the ledger. */
  private static final int HEAP_PER_BODY_BYTE = 6;

  private final LocalDebugger debugger;
  private final RequestMemory memory;
  private final BooleanSupplier serving;
  private final Semaphore waiters = new Semaphore(MAX_WAITERS);

  private interface Query {
    Object answer(Context request);
  }

  private interface Change {
    void make(LocalDebugger debugger, Context request) throws IOException;
  }

  public ApiRoutes(LocalDebugger debugger, RequestMemory memory, BooleanSupplier serving) {
    this.memory = memory;
    this.debugger = debugger;
    this.serving = serving;
  }

  @Override
  public void addTo(RoutesConfig routes) {
    addQueries(routes);
    addChanges(routes);
  }

  public Routes withoutChanges() {
    return this::addQueries;
  }

  private void addQueries(RoutesConfig routes) {
    routes.get("/api/status", request -> answer(request, inProject(request).status()));
    routes.get("/api/ready", query(r -> ready()));
    routes.get("/api/runs", query(this::runs));
    routes.get("/api/acts", query(r -> inProject(r).acts()));
    routes.get("/api/watches", query(r -> debugger.watches(run(r))));
    routes.get(
        "/api/report",
        granted(
            r -> pageBytes(r, limit(r)),
            r ->
                answer(
                    r,
                    debugger.lazyReport(run(r), limit(r), count(r, "gaps", Integer.MAX_VALUE)))));
    routes.get("/api/detections", onceServing(this::detections));
    routes.get(
        "/api/headlines",
        granted(
            r -> pageBytes(r, limit(r)),
            r ->
                answer(
                    r,
                    debugger.headlines(
                        run(r), Routes.optionalText(r, "watch"), number(r, "skip", 0), limit(r)))));
    routes.get("/api/explain", granted(r -> pageBytes(r, EXPLANATION_COPIES), this::explain));
    routes.get(
        "/api/search",
        granted(r -> pageBytes(r, DetectionSearch.MAX_BATCH), r -> answer(r, search(r))));
    routes.get(
        "/api/incidents",
        granted(
            r -> pageBytes(r, IncidentCache.PAGE),
            r -> answer(r, debugger.incidents(run(r), number(r, "after", 0), limit(r)))));
    routes.get("/api/settled", onceServing(this::awaitSettled));
    routes.get("/api/shortage", query(r -> debugger.shortage(address(r))));
    routes.get("/api/timings", query(r -> debugger.timings(run(r))));
    routes.get("/api/preludes", query(r -> debugger.preludes(run(r))));
    routes.get("/api/rechecks", query(r -> debugger.rechecks(run(r), number(r, "after", 0))));
    routes.get(
        "/api/export",
        granted(
            r -> EXPORT_BYTES,
            r ->
                debugger.export(
                    run(r), AccessGuard.bodyOf(r.contentType(ContentType.OCTET_STREAM)))));
    routes.get("/api/histories", query(r -> debugger.histories(run(r))));
    routes.get("/api/processes", query(r -> debugger.processes(run(r))));
    routes.get("/api/seen-roster", query(r -> debugger.seenRoster(run(r))));
    routes.get(
        "/api/history",
        granted(r -> number(r, "length"), r -> Routes.answerWithHistory(r, debugger::readHistory)));
  }

  private Ready ready() {
    LedgerView ledger = debugger.caughtUp();
    return new Ready(ledger.version(), ledger.members().stream().map(Member::name).toList());
  }

  private void addChanges(RoutesConfig routes) {
    routes.post("/api/runs", change((d, r) -> d.startRun(run(r), body(r, RunStart.class))));
    routes.delete("/api/runs", change((d, r) -> logged(d, r, "deleted it").deleteRun(run(r))));
    routes.post("/api/finish", change((d, r) -> d.finishRun(run(r), body(r, RunFinish.class))));
    routes.post("/api/abandon", change(ApiRoutes::abandon));
    routes.post(
        "/api/watches",
        change((d, r) -> d.addWatches(run(r), List.of(body(r, WatchSpec[].class)))));
    routes.delete(
        "/api/watches",
        change(
            (d, r) ->
                logged(d, r, "removed watch " + text(r, "watch"))
                    .removeWatch(run(r), text(r, "watch"))));
    routes.post(
        "/api/rearm",
        change(
            (d, r) ->
                d.rearmWatch(run(r), text(r, "watch"), Routes.optionalNumber(r, "since_micros"))));
    routes.delete("/api/hosts", change(ApiRoutes::forget));
    routes.delete(
        "/api/members",
        change(
            (d, r) ->
                logged(d, r, Projects.NONE, "told node " + address(r) + " to leave")
                    .removeMember(address(r))));
    routes.post(
        "/api/shortage",
        change(
            (d, r) ->
                logged(d, r, Projects.NONE, "agreed to lose what only " + address(r) + " has")
                    .acceptLoss(address(r), body(r, Shortage.class))));
    routes.delete(
        "/api/credentials",
        change(
            (d, r) ->
                logged(d, r, Projects.NONE, "revoked " + text(r, "id")).revoke(text(r, "id"))));
  }

  private static void abandon(LocalDebugger debugger, Context request) throws IOException {
    Abandon what = body(request, Abandon.class);
    String kind = String.valueOf(what.kind()).toLowerCase(Locale.ROOT);
    logged(debugger, request, "abandoned " + kind + " " + what.name()).abandon(run(request), what);
  }

  private static void forget(LocalDebugger debugger, Context request) {
    String host = Projects.hostName(ProjectGuard.project(request), text(request, "host"));
    logged(debugger, request, debugger.caughtUp().projectOfHost(host), "forgot host " + host)
        .forgetHost(host);
  }

  /** For an act on the request's run. */
  private static Debugger logged(LocalDebugger debugger, Context request, String what) {
    String project = Projects.noneIfNull(debugger.caughtUp().projectOfRun(run(request)));
    return logged(debugger, request, project, "run " + run(request) + ": " + what);
  }

  private static Debugger logged(
      LocalDebugger debugger, Context request, String project, String what) {
    return debugger.logging(
        new Act(
            Clock.SYSTEM.wallMicros(),
            AccessGuard.bearer(request).toString(),
            request.ip(),
            Projects.nullIfNone(project),
            what));
  }

  private LocalDebugger inProject(Context request) {
    return debugger.inProject(ProjectGuard.project(request));
  }

  private static Address address(Context request) {
    return Address.parse(text(request, "address"));
  }

  private void detections(Context request) throws IOException {
    try (RequestMemory.Grant grant = memory.grant(pageBytes(request, limit(request)))) {
      List<RecordedDetection> page =
          debugger.storedDetections(
              run(request),
              Routes.optionalText(request, "watch"),
              number(request, "after", 0),
              limit(request));
      grant.shrinkTo(RequestMemory.ofPage(page));
      new DetectionWriter(request).writePage(page);
    }
  }

  private long pageBytes(Context request, int limit) {
    return RequestMemory.ofPage(debugger.extent(run(request)), 0, limit);
  }

  private static long bodyBytes(Context request) {
    boolean chunked = request.header(Header.TRANSFER_ENCODING) != null;
    return chunked
        ? HttpServer.MAX_BODY_BYTES
        : Math.min(request.req().getContentLengthLong(), HttpServer.MAX_BODY_BYTES);
  }

  private List<RunInfo> runs(Context request) {
    List<RunInfo> runs = inProject(request).runsAsStored();
    return "false".equals(Routes.optionalText(request, "rosters"))
        ? runs.stream().map(RunInfo::withoutRoster).toList()
        : runs;
  }

  private DetectionSearch.Step search(Context request) {
    Long incident = Routes.optionalNumber(request, "incident");
    String key = Routes.optionalText(request, "key");
    var filter =
        new DetectionSearch.Filter(
            name(request, "watch"),
            key == null ? null : Names.normalizeKey(key, "the key"),
            name(request, "process"),
            incident == null ? null : Incidents.having(debugger, run(request), incident));
    long after = number(request, "after", 0);
    long through = number(request, "through", Long.MAX_VALUE);
    int limit = limit(request);
    Inputs.checkRange("after", after, 0, Long.MAX_VALUE);
    Inputs.checkRange("through", through, 0, Long.MAX_VALUE);
    Inputs.checkRange("the limit", limit, 1, Debugger.MAX_PAGE);
    return new DetectionSearch(debugger.caughtUp(), run(request), filter)
        .step(after, through, limit);
  }

  private static @Nullable String name(Context request, String parameter) {
    String name = Routes.optionalText(request, parameter);
    return name == null ? null : Names.normalize(name, "the " + parameter);
  }

  private void explain(Context request) throws IOException {
    Question question = Routes.question(request);
    switch (Objects.requireNonNullElse(Routes.optionalText(request, "format"), "json")) {
      case "json" -> answer(request, debugger.explain(question));
      case "outline" -> answer(request, Outline.of(debugger.explain(question)));
      case "text" -> answerWithText(request, TextReport.of(debugger.explain(question)));
      case "shiviz" -> answerWithText(request, ShivizExport.of(debugger.explain(question)));
      default -> throw new BadInputException("format is json, outline, text or shiviz");
    }
  }

  private static void answerWithText(Context request, String text) throws IOException {
    AccessGuard.bodyOf(request.contentType("text/plain; charset=utf-8"))
        .write(text.getBytes(UTF_8));
  }

  /** On a thread of its own, since waiters would take all of those that serve the port. */
  private void awaitSettled(Context request) {
    long waitMs = number(request, "wait_ms", 0);
    Inputs.checkRange("wait_ms", waitMs, 0, MAX_WAIT_MS);
    String run = run(request);
    request.async(() -> answer(request, settled(run, Duration.ofMillis(waitMs))));
  }

  private Settled settled(String run, Duration wait) {
    if (!waiters.tryAcquire()) {
      throw new UnavailableException(MAX_WAITERS + " requests wait for verdicts already");
    }
    try {
      return new Settled(debugger.awaitVerdicts(run, wait));
    } finally {
      waiters.release();
    }
  }

  private Handler query(Query query) {
    return onceServing(request -> answer(request, query.answer(request)));
  }

  private Handler change(Change change) {
    return granted(
        request -> HEAP_PER_BODY_BYTE * bodyBytes(request),
        request -> {
          AccessGuard.admitBody(request, debugger);
          String key = request.header(HttpNode.IDEMPOTENCY_KEY);
          change.make(
              key == null
                  ? inProject(request)
                  : inProject(request).forRequest(requestId(key, request)),
              request);
          request.status(HttpStatus.NO_CONTENT);
        });
  }

  /** Two teams may well choose the same key, and one may use it again for another request. */
  private static UUID requestId(String key, Context request) {
    return UUID.nameUUIDFromBytes((Routes.target(request) + '\n' + key).getBytes(UTF_8));
  }

  private Handler granted(ToLongFunction<Context> heapBytes, Handler handler) {
    return onceServing(
        request -> {
          try (RequestMemory.Grant unused =
              memory.grant(Math.max(0, heapBytes.applyAsLong(request)))) {
            handler.handle(request);
          }
        });
  }

  private Handler onceServing(Handler handler) {
    return request -> {
      if (!serving.getAsBoolean()) {
        throw new UnavailableException("it has not caught up with a majority of its cluster");
      }
      handler.handle(request);
    };
  }

  private static int limit(Context request) {
    return count(request, "limit", DEFAULT_LIMIT);
  }
}
