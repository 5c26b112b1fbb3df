package io.cutwatch.checker.index;

import java.util.BitSet;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/** The changes of one flag that can matter to a watch. For one thread at a time. */
public final class Interest {
  private final int flag;
  private final @Nullable Predicate<String> processes;
  private final @Nullable IntHashSet keyRoutes;

  // By timeline.
  private final BitSet asked = new BitSet();
  private final BitSet admitted = new BitSet();

  /** Null stands for all processes, and for all keys. Keys go by their {@link Key#route}. */
  public Interest(int flag, @Nullable Predicate<String> processes, @Nullable IntHashSet keyRoutes) {
    this.flag = flag;
    this.processes = processes;
    this.keyRoutes = keyRoutes;
  }

  public int flag() {
    return flag;
  }

  public boolean isInEveryChange() {
    return processes == null && keyRoutes == null;
  }

  public boolean coversEveryKey() {
    return keyRoutes == null;
  }

  @Nullable IntHashSet keyRoutes() {
    return keyRoutes;
  }

  public boolean coversKey(int route) {
    return keyRoutes == null || keyRoutes.contains(route);
  }

  /** As the next, but it mostly has no need of the timeline, which would be a cache miss. */
  boolean covers(int number, IntFunction<Timeline> timelines) {
    return processes == null
        || (asked.get(number) ? admitted.get(number) : covers(timelines.apply(number)));
  }

  /** The timeline must have been opened. */
  public boolean covers(Timeline process) {
    if (processes == null) {
      return true;
    }
    if (!asked.get(process.number())) {
      asked.set(process.number());
      admitted.set(process.number(), processes.test(process.process()));
    }
    return admitted.get(process.number());
  }
}
