package io.cutwatch.cli.notify;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutwatch.api.Bookmark;
import io.cutwatch.api.Debugger;
import io.cutwatch.api.DebuggerException;
import io.cutwatch.api.Incident;
import io.cutwatch.api.Json;
import io.cutwatch.api.Reported;
import io.cutwatch.api.RunInfo;
import io.cutwatch.cli.console.Finality;
import io.cutwatch.cli.console.Terminal;
import io.cutwatch.cli.console.WaitEnd;
import io.cutwatch.model.BadInputException;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Delivers each detection at least once, and those of one run in order; or else their incidents.
 */
public final class Notifier {
  private static final long POLL_MILLIS = 500;

  /** Runs take turns, so that a flood in one does not hold up the others. */
  private static final int DETECTIONS_PER_TURN = 20;

  /** Nothing tells of a restore, so all that was delivered is read again from time to time. */
  private static final Duration LEAST_REREAD_PAUSE = Duration.ofSeconds(5);

  /** The pause is at least so many times as long as that reading took. */
  private static final int REREAD_PAUSE_FACTOR = 20;

  /** How one of many runs stands. */
  private static final class Turn {
    /** The run as it was when it last had nothing to deliver. */
    @Nullable RunInfo levelWith;

    IncidentNews news = new IncidentNews();
    final RetryPause pause = new RetryPause();
    long failedNanos = System.nanoTime();

    boolean isDue(RunInfo run) {
      return !run.equals(levelWith)
          && System.nanoTime() - failedNanos >= TimeUnit.MILLISECONDS.toNanos(pause.millis());
    }
  }

  private final Map<String, Turn> turns = new HashMap<>();
  private final Debugger debugger;
  private final @Nullable String onlyRun;
  private final Hook hook;
  private final Cursors cursors;
  private final CountDownLatch stopped = new CountDownLatch(1);
  private boolean byIncident;
  private long rereadAtNanos = System.nanoTime();

  public Notifier(Debugger debugger, @Nullable String onlyRun, Hook hook, Cursors cursors) {
    this.debugger = debugger;
    this.onlyRun = onlyRun;
    this.hook = hook;
    this.cursors = cursors;
  }

  /** Makes it deliver incidents in place of detections. */
  public Notifier byIncident(boolean wanted) {
    byIncident = wanted;
    return this;
  }

  /** Any thread may call this. A delivery that is under way is completed. */
  public void stop() {
    stopped.countDown();
  }

  /**
   * Returns once it is stopped, or the only run's verdicts are final and all is delivered.
   *
   * @return false if it was stopped before that run's end, or while a delivery was failing
   * @throws DebuggerException after delivering what there is, if a watch of that run was given up
   */
  public boolean run() throws InterruptedException {
    if (onlyRun != null) {
      debugger.watches(onlyRun); // Refuses an unknown run.
    } else if (cursors.isNew()) {
      debugger.runs().forEach(run -> skipTo(run.name(), run.detections()));
    }
    cursors.save();
    Terminal.tell("waiting for detections");
    Finality finality = onlyRun == null ? null : new Finality(debugger, onlyRun);
    boolean done = deliverUntilTheEnd(finality);
    if (done && finality != null) {
      finality.requireAllChecked();
    }
    return done;
  }

  private boolean deliverUntilTheEnd(@Nullable Finality finality) throws InterruptedException {
    RetryPause pause = new RetryPause();
    long pauseMillis = 0;
    while (!stopped.await(pauseMillis, TimeUnit.MILLISECONDS)) {
      try {
        if (System.nanoTime() - rereadAtNanos >= 0) {
          rereadAll();
        }
        WaitEnd end = WaitEnd.of(() -> finality != null && finality.await(Duration.ZERO));
        boolean hadAny =
            onlyRun == null ? deliverForEachRun() : deliverSome(onlyRun, end.settled(), pause);
        if (onlyRun != null && !hadAny) {
          end.throwFailure();
          if (end.settled() && reread(onlyRun)) {
            return true;
          }
        }
        pause.succeeded();
        pauseMillis = hadAny ? 0 : POLL_MILLIS;
      } catch (IOException | DebuggerException e) {
        pause.failed(e);
        pauseMillis = pause.millis();
      }
    }
    return onlyRun == null && turns.values().stream().allMatch(turn -> turn.pause.millis() == 0);
  }

  private void skipTo(String run, long sequence) {
    if (sequence > 0) {
      unlessDeleted(() -> debugger.detections(run, null, sequence - 1, 1))
          .forEach(last -> cursors.moveTo(run, Bookmark.skippingTo(last)));
    }
  }

  /** A run whose detection the hook keeps refusing holds up no other. */
  private boolean deliverForEachRun() throws InterruptedException {
    List<RunInfo> runs = debugger.runs();
    Set<String> names = runs.stream().map(RunInfo::name).collect(Collectors.toSet());
    cursors.keepOnly(names);
    turns.keySet().retainAll(names);
    boolean hadAny = false;
    for (RunInfo run : runs) {
      Turn turn = turns.computeIfAbsent(run.name(), name -> new Turn());
      if (turn.isDue(run)) {
        try {
          boolean hadSome = deliverSome(run.name(), false, turn.pause);
          hadAny |= hadSome;
          turn.levelWith =
              hadSome || cursors.of(run.name()).sequence() < run.detections() ? null : run;
          turn.pause.succeeded();
        } catch (BadInputException e) {
          if (debugger.runs().stream().anyMatch(each -> each.name().equals(run.name()))) {
            throw e; // Its deletion is not the cause.
          }
        } catch (IOException e) {
          turn.pause.failed(e);
          turn.failedNanos = System.nanoTime();
        }
      }
    }
    return hadAny;
  }

  private static List<Reported> unlessDeleted(Supplier<List<Reported>> page) {
    try {
      return page.get();
    } catch (BadInputException justDeleted) {
      return List.of();
    }
  }

  private List<Reported> next(String run) {
    Bookmark.Pages<RuntimeException> pages = pagesOf(run);
    List<Reported> page = pages.read(cursors.of(run).sequence(), DETECTIONS_PER_TURN);
    if (!cursors.of(run).lastWasTakenBack(pages)) {
      return page;
    }
    startOver(run);
    return pages.read(0, DETECTIONS_PER_TURN);
  }

  private Bookmark.Pages<RuntimeException> pagesOf(String run) {
    return (after, limit) -> debugger.detections(run, null, after, limit);
  }

  private void rereadAll() {
    long began = System.nanoTime();
    List<String> runs =
        onlyRun == null ? debugger.runs().stream().map(RunInfo::name).toList() : List.of(onlyRun);
    for (String run : runs) {
      try {
        if (stopped.getCount() > 0) {
          reread(run);
        }
      } catch (BadInputException justDeleted) {
        // The next turn finds that out too.
      }
    }
    long now = System.nanoTime();
    rereadAtNanos =
        now + Math.max(LEAST_REREAD_PAUSE.toNanos(), (now - began) * REREAD_PAUSE_FACTOR);
  }

  /** Returns whether the run still has all that was delivered. If not, it is started over. */
  private boolean reread(String run) {
    Bookmark found = cursors.of(run).reread(pagesOf(run));
    if (found == null) {
      startOver(run);
    } else if (!found.equals(cursors.of(run))) {
      cursors.moveTo(run, found);
      cursors.save();
    }
    return found != null;
  }

  private void startOver(String run) {
    Terminal.tell(
        "run %s is not the one that was delivered from, as in a new or restored cluster; starting it over"
            .formatted(run));
    cursors.rewind(run);
    Turn turn = turns.computeIfAbsent(run, name -> new Turn());
    turn.levelWith = null;
    turn.news = new IncidentNews();
  }

  /** Returns whether there was anything to deliver. */
  private boolean deliverSome(String run, boolean isFinal, RetryPause pause)
      throws IOException, InterruptedException {
    return byIncident ? deliverIncidents(run, isFinal, pause) : deliver(next(run), run, pause);
  }

  private boolean deliverIncidents(String run, boolean isFinal, RetryPause pause)
      throws IOException, InterruptedException {
    if (cursors.of(run).lastWasTakenBack(pagesOf(run))) {
      startOver(run);
    }
    IncidentNews news = turns.computeIfAbsent(run, name -> new Turn()).news;
    List<Incident> due = news.due(debugger, run, cursors.of(run).sequence(), isFinal);
    for (int i = 0; i < due.size(); i++) {
      if (i == DETECTIONS_PER_TURN || stopped.getCount() == 0) {
        return true;
      }
      send(run, due.get(i), "incident " + due.get(i).first());
      news.told(due.get(i));
      pause.succeeded();
    }
    long through = news.endRound();
    if (through > 0) {
      skipTo(run, through);
      cursors.save();
    }
    return through > 0 || !due.isEmpty();
  }

  private void send(String run, Object news, String name) throws IOException, InterruptedException {
    ObjectNode body = Json.MAPPER.createObjectNode().put("run", run);
    body.setAll(Json.MAPPER.<ObjectNode>valueToTree(news));
    try {
      hook.deliver((Json.MAPPER.writeValueAsString(body) + "\n").getBytes(UTF_8));
    } catch (IOException e) {
      throw new IOException(name + " of run " + run + ": " + e.getMessage(), e);
    }
  }

  private boolean deliver(List<Reported> page, String run, RetryPause pause)
      throws IOException, InterruptedException {
    for (Reported detection : page) {
      if (stopped.getCount() == 0) {
        break;
      }
      send(run, detection, "detection " + detection.sequence());
      cursors.moveTo(run, cursors.of(run).then(detection));
      cursors.save();
      pause.succeeded();
    }
    return !page.isEmpty();
  }
}
