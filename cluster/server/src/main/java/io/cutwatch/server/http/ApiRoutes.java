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
import io.cutwatch.api.RunFinish;
import io.cutwatch.api.RunStart;
import io.cutwatch.api.Settled;
import io.cutwatch.model.BadInputException;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.node.peers.Question;
import io.cutwatch.node.requests.Inputs;
import io.cutwatch.node.requests.LocalDebugger;
import io.cutwatch.node.waiting.UnavailableException;
import io.cutwatch.report.Outline;
import io.cutwatch.report.ShivizExport;
import io.cutwatch.report.TextReport;
import io.cutwatch.wire.Address;
import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import io.javalin.http.Handler;
import io.javalin.http.HttpStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.BooleanSupplier;

/** {@link Debugger} over HTTP. {@link io.cutwatch.api.ClusterClient} is the other end. */
public final class ApiRoutes implements Routes {
  private static final int DEFAULT_LIMIT = 100;
  private static final long MAX_WAIT_MS = 20_000;

  private final LocalDebugger debugger;
  private final BooleanSupplier serving;

  private interface Query {
    Object answer(Context request);
  }

  private interface Change {
    void make(Debugger debugger, Context request) throws IOException;
  }

  public ApiRoutes(LocalDebugger debugger, BooleanSupplier serving) {
    this.debugger = debugger;
    this.serving = serving;
  }

  @Override
  public void addTo(RoutesConfig routes) {
    routes.get("/api/status", request -> answer(request, debugger.status()));
    routes.get("/api/ready", query(r -> Map.of("version", debugger.caughtUp().version())));

    routes.get("/api/runs", query(r -> debugger.runs()));
    routes.post("/api/runs", change((d, r) -> d.startRun(run(r), body(r, RunStart.class))));
    routes.delete("/api/runs", change((d, r) -> d.deleteRun(run(r))));
    routes.post("/api/finish", change((d, r) -> d.finishRun(run(r), body(r, RunFinish.class))));
    routes.post("/api/abandon", change((d, r) -> d.abandon(run(r), body(r, Abandon.class))));

    routes.get("/api/watches", query(r -> debugger.watches(run(r))));
    routes.post(
        "/api/watches",
        change((d, r) -> d.addWatches(run(r), List.of(body(r, WatchSpec[].class)))));
    routes.delete("/api/watches", change((d, r) -> d.removeWatch(run(r), text(r, "watch"))));
    routes.post(
        "/api/rearm",
        change(
            (d, r) ->
                d.rearmWatch(run(r), text(r, "watch"), Routes.optionalNumber(r, "since_micros"))));

    routes.get(
        "/api/report",
        query(
            r ->
                debugger
                    .report(run(r), limit(r))
                    .withGapsUpTo(count(r, "gaps", Integer.MAX_VALUE))));
    routes.get(
        "/api/detections",
        query(
            r ->
                debugger.detections(
                    run(r), r.queryParam("watch"), number(r, "after", 0), limit(r))));
    routes.get(
        "/api/headlines",
        query(
            r ->
                debugger.headlines(run(r), r.queryParam("watch"), number(r, "skip", 0), limit(r))));
    routes.get("/api/explain", onceServing(this::explain));
    routes.get("/api/settled", query(this::settled));

    routes.get("/api/preludes", query(r -> debugger.preludes(run(r))));
    routes.get("/api/histories", query(r -> debugger.histories(run(r))));
    routes.get(
        "/api/history", onceServing(r -> Routes.answerWithHistory(r, debugger::readHistory)));
    routes.delete("/api/hosts", change((d, r) -> d.forgetHost(text(r, "host"))));
    routes.delete(
        "/api/members", change((d, r) -> d.removeMember(Address.parse(text(r, "address")))));
  }

  private void explain(Context request) {
    Question question = Routes.question(request);
    switch (Objects.requireNonNullElse(request.queryParam("format"), "json")) {
      case "json" -> answer(request, debugger.explain(question));
      case "outline" -> answer(request, Outline.of(debugger.explain(question)));
      case "text" -> answerWithText(request, TextReport.of(debugger.explain(question)));
      case "shiviz" -> answerWithText(request, ShivizExport.of(debugger.explain(question)));
      default -> throw new BadInputException("format is json, outline, text or shiviz");
    }
  }

  private static void answerWithText(Context request, String text) {
    request.contentType("text/plain; charset=utf-8").result(text.getBytes(UTF_8));
  }

  private Settled settled(Context request) {
    long waitMs = number(request, "wait_ms", 0);
    Inputs.checkRange("wait_ms", waitMs, 0, MAX_WAIT_MS);
    return new Settled(debugger.awaitVerdicts(run(request), Duration.ofMillis(waitMs)));
  }

  private Handler query(Query query) {
    return onceServing(request -> answer(request, query.answer(request)));
  }

  private Handler change(Change change) {
    return onceServing(
        request -> {
          String key = request.header(HttpNode.IDEMPOTENCY_KEY);
          change.make(
              key == null
                  ? debugger
                  : debugger.forRequest(UUID.nameUUIDFromBytes(key.getBytes(UTF_8))),
              request);
          request.status(HttpStatus.NO_CONTENT);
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
