package io.cutwatch.cli.console;

import io.cutwatch.api.Bookmark;
import io.cutwatch.api.Debugger;
import io.cutwatch.api.Reported;
import io.cutwatch.api.Subscription;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;

/** Hands a run's detections to a printer as they come, each once and in order. */
public final class LiveDetections implements AutoCloseable {
  private static final int PAGE = 1_000;

  private final Debugger debugger;
  private final String run;
  private final boolean onlyTheFirst;
  private final Consumer<Reported> printer;
  private final Subscription subscription;
  private volatile Bookmark printed;

  public LiveDetections(
      Debugger debugger, String run, long after, boolean onlyTheFirst, Consumer<Reported> printer) {
    this.debugger = debugger;
    this.run = run;
    this.onlyTheFirst = onlyTheFirst;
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
    return hasEnough();
  }

  private boolean hasEnough() {
    return onlyTheFirst && printed.sequence() > printed.start();
  }

  /** Prints what is committed but has not arrived yet, and then no more. */
  public void drain() {
    subscription.close();
    long after = subscription.lastSequence();
    Bookmark.Pages<RuntimeException> pages =
        (from, limit) -> debugger.detections(run, null, from, limit);
    while (!hasEnough()) {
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
    if (!hasEnough()) {
      printer.accept(detection);
      printed = printed.then(detection);
    }
  }

  @Override
  public void close() {
    subscription.close();
  }
}
