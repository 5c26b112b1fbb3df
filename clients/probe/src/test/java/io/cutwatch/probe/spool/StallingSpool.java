package io.cutwatch.probe.spool;

import io.cutwatch.probe.StampKind;
import io.cutwatch.probe.internal.HistorySink;
import io.cutwatch.probe.internal.Proposal;
import io.cutwatch.probe.internal.RecordingProbe;
import io.cutwatch.probe.internal.SharedSink;
import io.cutwatch.probe.internal.WallClock;
import io.cutwatch.probe.internal.WriterState;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.concurrent.CompletableFuture;

/** A racing probe on a real spool, in which one call can be stopped as if it were descheduled. */
public final class StallingSpool {
  /** Where in a call its thread stops. */
  public enum Point {
    BEFORE_TAKING_THE_TURN,
    WITH_THE_TURN,
    ABOUT_TO_COPY,
    AFTER_COMMITTING
  }

  public final RecordingProbe probe;

  private final SpoolSink sink;
  private final CompletableFuture<Void> stalled = new CompletableFuture<>();
  private final CompletableFuture<Void> woken = new CompletableFuture<>();
  private volatile Thread victim;
  private volatile Point point;

  public StallingSpool(SpoolRun run, String process) throws IOException {
    SpoolEntry entry = SpoolEntry.of(run, process, 1);
    NameIndex.of(run).add(entry);
    WriterLock lock = new WriterLock(entry);
    if (!lock.tryTakeTurn() || !lock.tryShowAlive()) {
      throw new IOException("cannot lock " + entry);
    }
    sink = new SpoolSink(entry, SpoolFile.create(entry, process, StampKind.DIRECT), lock, 1L << 30);
    HistorySink stalling = proxy(HistorySink.class, (self, method, values) -> call(method, values));
    probe =
        RecordingProbe.create(
            run.name(), StampKind.DIRECT, 1, stalling, new WriterState(), WallClock.SYSTEM);
    probe.open(process, "h", null, 0);
    probe.startRacing();
  }

  /** Makes the call on a new thread, and returns once it has stopped there. */
  public void stall(Point where, Runnable call) {
    point = where;
    victim = new Thread(call);
    victim.start();
    stalled.join();
  }

  /** Returns once the stopped call has ended. */
  public void wake() throws InterruptedException {
    woken.complete(null);
    victim.join();
  }

  private Object call(Method method, Object[] values) throws ReflectiveOperationException {
    Object result = method.invoke(sink, values);
    return result instanceof SharedSink shared
        ? proxy(SharedSink.class, (self, inner, given) -> callShared(shared, inner, given))
        : result;
  }

  private Object callShared(SharedSink shared, Method method, Object[] values)
      throws ReflectiveOperationException {
    String step = point == Point.BEFORE_TAKING_THE_TURN ? "place" : "commit";
    if (!Thread.currentThread().equals(victim) || !method.getName().equals(step)) {
      return method.invoke(shared, values);
    }
    if (point == Point.ABOUT_TO_COPY) {
      commitLate((Proposal) values[0]);
      return null;
    }
    if (point == Point.WITH_THE_TURN) {
      stop();
    }
    Object result = method.invoke(shared, values);
    stop();
    return result;
  }

  /** What {@link SharedSpool#commit} does after it has found the record uncommitted. */
  private void commitLate(Proposal proposal) {
    proposal.copiers.incrementAndGet();
    stop();
    sink.put(proposal.address, proposal.bytes(), 0, proposal.length());
    proposal.copiers.decrementAndGet();
    long next = (proposal.commit ^ 1) + 2L * proposal.length();
    sink.commitRacing(proposal.commit, next, proposal.time, proposal.position, proposal.wall);
  }

  private void stop() {
    stalled.complete(null);
    woken.join();
  }

  private static <T> T proxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }
}
