package io.cutwatch.server.http;

import io.cutwatch.ledger.RecordedDetection;
import io.cutwatch.model.BadInputException;
import io.cutwatch.node.requests.LocalDebugger;
import io.cutwatch.node.waiting.UnavailableException;
import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;

/** A run's detections as server-sent events, whose ids are their sequence numbers, or packed. */
public final class DetectionStream implements Routes {
  /** Each stream keeps one of the server's threads. */
  static final int MAX_STREAMS = 128;

  private static final Duration HEARTBEAT = Duration.ofSeconds(1);

  private final LocalDebugger debugger;
  private final RequestMemory memory;
  private final BooleanSupplier inTouch;
  private final Semaphore places = new Semaphore(MAX_STREAMS);

  public DetectionStream(LocalDebugger debugger, RequestMemory memory, BooleanSupplier inTouch) {
    this.memory = memory;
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
    debugger.awaitDetections(run, after, Duration.ZERO);
    if (!places.tryAcquire()) {
      throw new UnavailableException("it serves " + MAX_STREAMS + " streams already");
    }
    try {
      stream(run, after, request);
    } catch (IOException | BadInputException | UnavailableException ended) {
      // The client has gone, the run is deleted, or the node is stopping. A client that comes back
      // is told why.
    } finally {
      places.release();
    }
  }

  private void stream(String run, long after, Context request) throws IOException {
    var out = new DetectionWriter(request);
    out.beginStream();
    long sent = after;
    while (AccessGuard.isStillValid(request)) {
      if (debugger.awaitDetections(run, sent, HEARTBEAT)) {
        sent = sendPage(run, sent, out);
      } else if (inTouch.getAsBoolean()) {
        out.writeEvents(List.of());
      } else {
        return; // Cut off, it would look alive and never have news. The client moves on.
      }
    }
  }

  /** Returns the last sequence number that has now been sent. */
  private long sendPage(String run, long after, DetectionWriter out) throws IOException {
    long bytes = RequestMemory.ofPage(debugger.extent(run), after, LocalDebugger.STREAM_PAGE);
    try (RequestMemory.Grant grant = memory.grantToStream(bytes)) {
      List<RecordedDetection> page = debugger.nextDetections(run, after);
      grant.shrinkTo(RequestMemory.ofPage(page));
      out.writeEvents(page);
      return after + page.size();
    }
  }
}
