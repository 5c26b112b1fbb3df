package io.cutwatch.curator;

import java.lang.reflect.Field;
import java.util.List;
import org.apache.curator.framework.recipes.locks.InterProcessMultiLock;
import org.apache.curator.framework.recipes.locks.InterProcessMutex;

/** Tells which threads may release a lock. */
final class LockThreads {
  private LockThreads() {}

  /** Whether the lock is known to refuse every thread but its holder. */
  static boolean refusesOthers(Object lock) {
    if (!(lock instanceof InterProcessMultiLock)) {
      return lock instanceof InterProcessMutex;
    }
    try {
      // A multi-lock has no call that shows its parts.
      Field field = InterProcessMultiLock.class.getDeclaredField("locks");
      return field.trySetAccessible()
          && field.get(lock) instanceof List<?> parts
          && parts.stream().allMatch(LockThreads::refusesOthers);
    } catch (ReflectiveOperationException changed) {
      return false;
    }
  }
}
