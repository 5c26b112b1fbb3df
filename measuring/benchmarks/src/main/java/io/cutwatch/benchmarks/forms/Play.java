package io.cutwatch.benchmarks.forms;

import io.cutwatch.benchmarks.forms.Service.Node;
import io.cutwatch.checker.Checker;
import io.cutwatch.checker.Findings;
import io.cutwatch.checker.MemoryPageFile;
import io.cutwatch.checker.TaskRunner;
import io.cutwatch.checker.base.Base;
import io.cutwatch.model.Conclusion;
import io.cutwatch.model.Detection;
import io.cutwatch.model.Pieces;
import io.cutwatch.model.RunFacts;
import io.cutwatch.model.WatchSpec;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;

/** A checker that follows a {@link Service} on the caller's thread. */
final class Play implements Findings, TaskRunner {
  private static final long MEMORY_BYTES = 256 << 20;

  /** A shipper sees its processes alive so often. */
  private static final long SIGHTING_MICROS = 100_000;

  /** What matching took for each change, in counted effort and in the thread's CPU time. */
  record Cost(double effort, double nanos) {}

  /** The checker has used up its {@link #mostNanos}. */
  static final class TooCostlyException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  final Service service;
  final Checker checker;
  final List<Detection> detections = new ArrayList<>();
  final List<Conclusion> conclusions = new ArrayList<>();

  long mostNanos = Long.MAX_VALUE;

  /** The most effort that one step has taken. */
  long longestStep;

  private final List<String> roster;
  private final int[] shipped;
  private long matchingNanos;

  /** The processes that the service has started are the roster. */
  Play(Service service, String watch) {
    this.service = service;
    roster = service.nodes.stream().map(node -> node.name).toList();
    shipped = new int[roster.size()];
    var resources = new Checker.Resources(this::read, new MemoryPageFile(), MEMORY_BYTES, this);
    checker = Checker.at(Base.START, resources, this);
    checker.factsChanged(new RunFacts(1, roster, false, List.of(), List.of(), List.of()));
    checker.addWatch(new WatchSpec("watch", watch, null));
  }

  private void read(long history, long offset, byte[] into, int length) {
    service.nodes.get((int) history - 1).history.read((int) offset, into, 0, length);
  }

  Cost next(long millis) {
    return next(millis, service.size.pageMillis());
  }

  Cost next(long millis, long pageMillis) {
    long effortBefore = checker.effort();
    long nanosBefore = matchingNanos;
    long changesBefore = service.changes;
    for (long left = millis; left > 0; left -= pageMillis) {
      service.run(Math.min(left, pageMillis));
      checker.offer(nextPage());
      catchUp();
    }
    double changes = Math.max(1, service.changes - changesBefore);
    return new Cost(
        (checker.effort() - effortBefore) / changes, (matchingNanos - nanosBefore) / changes);
  }

  /** Ends the run, and returns whether the watch got a verdict with no gap. */
  boolean finish() {
    service.stop();
    checker.offer(nextPage());
    List<RunFacts.Listed> listed =
        service.nodes.stream()
            .map(n -> new RunFacts.Listed(n.history.id(), n.name, n.history.length(), 0))
            .toList();
    checker.factsChanged(new RunFacts(2, roster, true, List.of(), listed, List.of()));
    catchUp();
    return conclusions.size() == 1 && conclusions.get(0).gaps().isEmpty();
  }

  private Pieces nextPage() {
    int count = shipped.length;
    int[] lengths = new int[count];
    int bytes = 0;
    for (int i = 0; i < count; bytes += lengths[i++]) {
      lengths[i] = (int) service.nodes.get(i).history.length() - shipped[i];
    }
    var page =
        new Pieces(
            count,
            new long[count],
            new long[count],
            new int[count],
            lengths,
            new long[count],
            new byte[bytes]);
    for (int i = 0, at = 0; i < count; at += lengths[i++]) {
      Node node = service.nodes.get(i);
      page.histories()[i] = node.history.id();
      page.offsets()[i] = shipped[i];
      page.starts()[i] = at;
      page.aliveMicros()[i] = service.micros() - service.micros() % SIGHTING_MICROS;
      node.history.read(shipped[i], page.bytes(), at, lengths[i]);
      shipped[i] += lengths[i];
    }
    return page;
  }

  private void catchUp() {
    for (boolean busy = true; busy; ) {
      long before = checker.effort();
      busy = checker.step(1_000 * service.micros());
      longestStep = Math.max(longestStep, checker.effort() - before);
      if (matchingNanos > mostNanos) {
        throw new TooCostlyException();
      }
    }
  }

  @Override
  public int parallelism() {
    return 1;
  }

  @Override
  public void runAll(List<? extends Runnable> tasks) {
    tasks.forEach(Runnable::run);
  }

  @Override
  public void runShards(List<? extends Runnable> tasks, List<Runnable> beside) {
    long before = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    runAll(tasks);
    matchingNanos += ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - before;
    runAll(beside);
  }

  @Override
  public boolean hasRoom() {
    return true;
  }

  @Override
  public void detected(Detection detection) {
    detections.add(detection);
  }

  @Override
  public void concluded(Conclusion conclusion) {
    conclusions.add(conclusion);
  }
}
