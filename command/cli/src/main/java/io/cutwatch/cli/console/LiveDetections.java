package io.cutwatch.cli.console;

import io.cutwatch.api.Bookmark;
import io.cutwatch.api.Debugger;
import io.cutwatch.api.Reported;
import io.cutwatch.api.Subscription;
import io.cutwatch.model.Detection;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Hands a run's detections to a printer as they come, each once and in order. */
public final class LiveDetections implements AutoCloseable {
  private static final int PAGE = 1_000;

  private final Debugger debugger;
  private final String run;
  private final Predicate<Detection> isLast;
  private final Consumer<Reported> printer;
  private final Subscription subscription;
  private volatile Bookmark printed;
  private volatile boolean hasEnough;

  public LiveDetections(
      Debugger debugger, String run, long after, boolean stopAtFirst, Consumer<Reported> printer) {
    this.debugger = debugger;
    this.run = run;
    isLast = stopAtFirst ? FirstDetection.test(debugger, run) : any -> false;
    this.printer = printer;
    printed = Bookmark.startingAfter(after);
    subscription = debugger.follow(run, after, this::print);
  }

  /** Whether no more will be printed. Throws what broke the flow, if something did. */
  public boolean hasEnded() {
    try {
      subscription.ended().getNow(null);
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
    return hasEnough;
  }

  /** Prints what is committed but has not arrived yet, and then no more. */
  public void drain() {
    subscription.close();
    long after = subscription.lastSequence();
    Bookmark.Pages<RuntimeException> pages =
        (from, limit) -> debugger.detections(run, null, from, limit);
    while (!hasEnough) {
      List<Reported> page = pages.read(after, PAGE);
      if (page.isEmpty()) {
        printed.requireAllKept(run, pages);
        return;
      }
      printed.requireLastKept(run, pages);
      page.forEach(this::print);
      after = page.get(page.size() - 1).sequence();
    }
  }

  private void print(Reported detection) {
    if (!hasEnough) {
      printer.accept(detection);
      printed = printed.then(detection);
      hasEnough = isLast.test(detection.detection());
    }
  }

  @Override
  public void close() {
    subscription.close();
  }
}
