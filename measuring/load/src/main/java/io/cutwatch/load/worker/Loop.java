package io.cutwatch.load.worker;

import io.cutwatch.load.tidewater.Layout;
import io.cutwatch.load.tidewater.Mark;
import io.cutwatch.load.tidewater.Tally;
import io.cutwatch.load.tidewater.Workload;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.locks.LockSupport;

/** One thread that steps many processes. Each millisecond, it runs those whose tick has come. */
final class Loop {
  private static final long STEP_MICROS = 1_000;

  private final List<Integer> own;
  private final LoopProcess.Shared shared;
  private final BatchQueue arrivals = new BatchQueue();
  private final Map<BatchQueue, Outbox> outboxes = new HashMap<>();
  private final Outbox[] outboxOf;
  private final LoopProcess[] byNumber;
  private final LoopProcess[] processes;
  private final long[] nextTickMicros;
  private volatile boolean stopping;

  Loop(Workload workload, Layout layout, List<Integer> own, Probes probes, Queue<Mark> marks) {
    this.own = own;
    outboxOf = new Outbox[layout.processes()];
    byNumber = new LoopProcess[layout.processes()];
    processes = new LoopProcess[own.size()];
    nextTickMicros = new long[own.size()];
    shared =
        new LoopProcess.Shared(workload, layout, probes, new Tally(), marks, to -> outboxOf[to]);
  }

  int size() {
    return own.size();
  }

  BatchQueue arrivals() {
    return arrivals;
  }

  Tally tally() {
    return shared.tally();
  }

  /** Opens the processes, given where the messages for each process of the service go. */
  void open(BatchQueue[] queueOf) {
    for (int process = 0; process < queueOf.length; process++) {
      outboxOf[process] = outboxes.computeIfAbsent(queueOf[process], Outbox::new);
    }
    for (int at = 0; at < processes.length; at++) {
      processes[at] = new LoopProcess(own.get(at), shared);
      byNumber[own.get(at)] = processes[at];
    }
  }

  /** Works from {@code beginNanos} until {@link #stop}, then closes the probes. */
  void run(long beginNanos) {
    while (!stopping) {
      long sinceStep = Math.floorMod((System.nanoTime() - beginNanos) / 1000, STEP_MICROS);
      LockSupport.parkNanos((STEP_MICROS - sinceStep) * 1000);
      long nowMicros = (System.nanoTime() - beginNanos) / 1000;
      if (nowMicros >= 0) {
        step(nowMicros);
      }
    }
    for (LoopProcess process : processes) {
      process.instruments().close();
    }
  }

  private void step(long nowMicros) {
    arrivals.takeAll().forEach(this::sort);
    for (int at = 0; at < processes.length; at++) {
      if (nextTickMicros[at] <= nowMicros) {
        nextTickMicros[at] = processes[at].tick(nowMicros);
      }
    }
    outboxes.values().forEach(Outbox::flush);
    shared.tally().publish();
  }

  private void sort(byte[] bytes) {
    ByteBuffer batch = Frames.wrap(bytes);
    for (int at = 0; at < bytes.length; at += Frames.frameBytes(batch, at)) {
      byNumber[Frames.receiver(batch, at)].arrive(batch, at);
    }
  }

  /** May be called from any thread. */
  void stop() {
    stopping = true;
  }
}
