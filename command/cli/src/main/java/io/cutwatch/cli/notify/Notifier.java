package io.cutwatch.cli.notify;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutwatch.api.Debugger;
import io.cutwatch.api.DebuggerException;
import io.cutwatch.api.Json;
import io.cutwatch.api.Reported;
import io.cutwatch.api.RunInfo;
import io.cutwatch.cli.console.Terminal;
import io.cutwatch.model.BadInputException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Delivers each detection at least once, and those of one run in order. */
public final class Notifier {
  private static final long POLL_MILLIS = 500;
  private static final long MAX_PAUSE_MILLIS = 60_000;

  /** Runs take turns, so that a flood in one does not hold up the others. */
  private static final int DETECTIONS_PER_TURN = 20;

  private final Debugger debugger;
  private final @Nullable String onlyRun;
  private final Hook hook;
  private final Cursors cursors;
  private final CountDownLatch stopped = new CountDownLatch(1);

  public Notifier(Debugger debugger, @Nullable String onlyRun, Hook hook, Cursors cursors) {
    this.debugger = debugger;
    this.onlyRun = onlyRun;
    this.hook = hook;
    this.cursors = cursors;
  }

  /** Any thread may call this. A delivery that is under way is completed. */
  public void stop() {
    stopped.countDown();
  }

  /** Returns once it is stopped, or the only run's verdicts are final and all is delivered. */
  public void run() throws InterruptedException {
    if (onlyRun != null) {
      debugger.watches(onlyRun); // Refuses an unknown run.
    } else if (cursors.isNew()) {
      debugger.runs().forEach(run -> cursors.advance(run.name(), run.detections()));
    }
    cursors.save();
    Terminal.tell("waiting for detections");
    long pauseMillis = 0;
    while (!stopped.await(pauseMillis, TimeUnit.MILLISECONDS)) {
      try {
        boolean isFinal = onlyRun != null && debugger.awaitVerdicts(onlyRun, Duration.ZERO);
        boolean hadAny = onlyRun == null ? deliverForEachRun() : deliver(next(onlyRun), onlyRun);
        if (isFinal && !hadAny) {
          return;
        }
        pauseMillis = hadAny ? 0 : POLL_MILLIS;
      } catch (IOException | DebuggerException e) {
        pauseMillis = Math.min(MAX_PAUSE_MILLIS, Math.max(POLL_MILLIS, 2 * pauseMillis));
        Terminal.tell(e.getMessage() + "; trying again");
      }
    }
  }

  /** A run whose detection the hook keeps refusing holds up no other. */
  private boolean deliverForEachRun() throws IOException, InterruptedException {
    List<RunInfo> runs = debugger.runs();
    cursors.keepOnly(runs.stream().map(RunInfo::name).collect(Collectors.toSet()));
    boolean hadAny = false;
    IOException failure = null;
    for (RunInfo run : runs) {
      try {
        hadAny |= run.detections() > cursors.of(run.name()) && deliver(next(run), run.name());
      } catch (IOException e) {
        failure = e;
      }
    }
    if (failure != null && !hadAny) {
      throw failure;
    }
    return hadAny;
  }

  private List<Reported> next(RunInfo run) {
    try {
      return next(run.name());
    } catch (BadInputException justDeleted) {
      return List.of();
    }
  }

  private List<Reported> next(String run) {
    return debugger.detections(run, null, cursors.of(run), DETECTIONS_PER_TURN);
  }

  private boolean deliver(List<Reported> page, String run)
      throws IOException, InterruptedException {
    for (Reported detection : page) {
      if (stopped.getCount() == 0) {
        break;
      }
      ObjectNode body = Json.MAPPER.createObjectNode().put("run", run);
      body.setAll(Json.MAPPER.<ObjectNode>valueToTree(detection));
      try {
        hook.deliver((Json.MAPPER.writeValueAsString(body) + "\n").getBytes(UTF_8));
      } catch (IOException e) {
        String which = "detection " + detection.sequence() + " of run " + run;
        throw new IOException(which + ": " + e.getMessage(), e);
      }
      cursors.advance(run, detection.sequence());
      cursors.save();
    }
    return !page.isEmpty();
  }
}
