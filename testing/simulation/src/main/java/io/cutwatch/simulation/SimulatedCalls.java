package io.cutwatch.simulation;

import io.cutwatch.node.checking.JobSnapshots;
import io.cutwatch.node.peers.Job;
import io.cutwatch.node.peers.Peer;
import io.cutwatch.node.peers.SnapshotSource;
import io.cutwatch.node.snapshots.Offer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import org.jspecify.annotations.Nullable;

/** Carries one node's calls to another, in no time, while that can be reached. */
final class SimulatedCalls {
  private final SimulatedNode caller;
  private final SimulatedNode callee;

  private SimulatedCalls(SimulatedNode caller, SimulatedNode callee) {
    this.caller = caller;
    this.callee = callee;
  }

  static Peer between(SimulatedNode caller, SimulatedNode callee) {
    var calls = new SimulatedCalls(caller, callee);
    return proxy(Peer.class, (self, method, arguments) -> calls.toPeer(method, arguments));
  }

  private static <T> T proxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }

  private @Nullable Object toPeer(Method method, Object[] arguments) throws Throwable {
    return switch (method.getName()) {
      case "snapshots" ->
          proxy(
              SnapshotSource.class,
              (self, inner, more) -> call(reach().snapshots.real, inner, more));
      case "offer" -> offer((Job) arguments[0]);
      case "survey" ->
          reach().snapshots.hasReadAllFlags((Job) arguments[0])
              ? call(reach().local, method, arguments)
              : null;
      default -> call(reach().local, method, arguments);
    };
  }

  /** A checker's step cannot wait, so it gets the stored snapshot, as from a node that is slow. */
  private Offer offer(Job job) {
    JobSnapshots lender = reach().snapshots.real;
    lender.offer(job).cancel(false);
    return lender.offerAfter(job, 0);
  }

  private @Nullable Object call(Object target, Method method, Object[] arguments) throws Throwable {
    try {
      Object answer = method.invoke(target, arguments);
      reach();
      return answer;
    } catch (InvocationTargetException e) {
      throw e.getCause();
    }
  }

  private SimulatedChecking reach() {
    SimulatedChecking checking = callee.checking;
    if (checking == null || !(caller.equals(callee) || caller.reaches(callee))) {
      throw new UncheckedIOException(new IOException(callee.name + " does not answer"));
    }
    return checking;
  }
}
