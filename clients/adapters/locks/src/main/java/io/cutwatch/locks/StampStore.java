package io.cutwatch.locks;

import java.util.List;

/** Keeps a small set of entries for each lock. */
public interface StampStore {
  /**
   * Adds one entry and removes others, in no transaction of the program's. It may block, and may be
   * repeated. Nobody may see the removals without the addition.
   *
   * @param lock hexadecimal digits and dashes
   * @param added printable ASCII, as all entries are. It is not among those removed
   * @return the lock's entries, with all that earlier calls left. It may lack this call's changes.
   *     A store that may have lost some adds a text without {@code ~}, until a call removes that
   */
  List<String> exchange(String lock, String added, List<String> removed) throws Exception;

  /**
   * Whether other threads may call this while the program goes on. If not, it is called only while
   * a thread waits in an acquire or a release, and a late call is interrupted.
   */
  default boolean isThreadSafe() {
    return true;
  }
}
