import io.cutwatch.benchmarks.CrowdedCalls;
import io.cutwatch.benchmarks.CrowdedCalls.Calls;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Runs the crowded benchmark with a guard around each call, so that the probe's own lock is never
 * contended. Arguments: the guard, threads, seconds.
 */
public final class Race {
  private Race() {}

  public static void main(String[] arguments) throws IOException, InterruptedException {
    CrowdedCalls.report(
        Integer.parseInt(arguments[1]),
        Integer.parseInt(arguments[2]),
        calls -> guarded(calls, guard(arguments[0])));
  }

  private static Guard guard(String name) {
    return switch (name) {
      case "sleeping" -> Guard.sleeping();
      case "yielding" -> Guard.yielding();
      case "monitor" -> Guard.monitor();
      case "fair" -> Guard.of(new ReentrantLock(true));
      case "deferring" -> Guard.deferring(8192); // As much as the spool's slots, at 32 bytes each.
      default -> throw new IllegalArgumentException("no guard is called " + name);
    };
  }

  private static Calls guarded(Calls calls, Guard guard) {
    return new Calls(
        stamp -> {
          ByteBuffer copy = ByteBuffer.allocate(stamp.remaining()).put(stamp).flip();
          guard.run(() -> calls.receive().accept(copy));
        },
        key -> guard.run(() -> calls.raise().accept(key)),
        key -> guard.run(() -> calls.lower().accept(key)),
        value -> guard.run(() -> calls.busy().accept(value)));
  }
}
