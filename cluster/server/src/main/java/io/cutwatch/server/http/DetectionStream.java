package io.cutwatch.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutwatch.api.Json;
import io.cutwatch.api.Reported;
import io.cutwatch.model.BadInputException;
import io.cutwatch.node.requests.LocalDebugger;
import io.cutwatch.node.waiting.UnavailableException;
import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;

/** A run's detections as server-sent events, whose ids are their sequence numbers. */
public final class DetectionStream implements Routes {
  /** Each stream keeps one of the server's threads. */
  static final int MAX_STREAMS = 128;

  private static final Duration HEARTBEAT = Duration.ofSeconds(1);

  private final LocalDebugger debugger;
  private final BooleanSupplier inTouch;
  private final Semaphore places = new Semaphore(MAX_STREAMS);

  public DetectionStream(LocalDebugger debugger, BooleanSupplier inTouch) {
    this.inTouch = inTouch;
    this.debugger = debugger;
  }

  @Override
  public void addTo(RoutesConfig routes) {
    routes.get("/api/stream", this::serve);
  }

  private void serve(Context request) {
    String run = Routes.run(request);
    String lastEventId = request.header("Last-Event-ID");
    long after =
        lastEventId == null
            ? Routes.number(request, "after", 0)
            : Routes.parseNumber("Last-Event-ID", lastEventId);
    // Until the first byte is sent, a refusal can still have its status.
    List<Reported> first = debugger.nextDetections(run, after, Duration.ZERO);
    if (!places.tryAcquire()) {
      throw new UnavailableException("it serves " + MAX_STREAMS + " streams already");
    }
    try {
      request.contentType("text/event-stream; charset=utf-8");
      stream(run, after, first, request.res().getOutputStream());
    } catch (IOException | BadInputException | UnavailableException ended) {
      // The client has gone, the run is deleted, or the node is stopping. A client that comes back
      // is told why.
    } finally {
      places.release();
    }
  }

  private void stream(String run, long after, List<Reported> first, OutputStream out)
      throws IOException {
    long sent = after;
    for (List<Reported> page = first; ; page = debugger.nextDetections(run, sent, HEARTBEAT)) {
      var events = new ByteArrayOutputStream();
      for (Reported detection : page) {
        sent = detection.sequence();
        events.writeBytes(("id: " + sent + "\ndata: ").getBytes(UTF_8));
        Json.MAPPER.writeValue(events, detection);
        events.writeBytes("\n\n".getBytes(UTF_8));
      }
      out.write(page.isEmpty() ? ":\n\n".getBytes(UTF_8) : events.toByteArray());
      out.flush();
      if (page.isEmpty() && !inTouch.getAsBoolean()) {
        return; // Cut off, it would look alive and never have news. The client moves on.
      }
    }
  }
}
