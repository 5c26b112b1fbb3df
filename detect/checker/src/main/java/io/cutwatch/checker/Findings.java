package io.cutwatch.checker;

import io.cutwatch.model.Arming;
import io.cutwatch.model.Conclusion;
import io.cutwatch.model.Detection;
import io.cutwatch.model.Gap;
import java.util.List;

/**
 * Where a checker's results go. Those of one watch must be committed in the order given. A watch is
 * known here by the {@link Arming#key} of each of its armings.
 */
public interface Findings {
  Findings IGNORED =
      new Findings() {
        @Override
        public boolean hasRoom() {
          return true;
        }

        @Override
        public void detected(Detection detection) {}

        @Override
        public void concluded(Conclusion conclusion) {}
      };

  /** While this is false, matches wait on disk. */
  boolean hasRoom();

  /** As {@link #hasRoom()}, for a receiver that keeps one watch from crowding out the others. */
  default boolean hasRoom(String watch) {
    return hasRoom();
  }

  /** Whether a detection of the instance is known to be committed, by any checker. Thread-safe. */
  default boolean isCommitted(String watch, String instance) {
    return false;
  }

  /** The gaps that the instance's committed detection names. Thread-safe. */
  default List<Gap> gapsOfCommitted(String watch, String instance) {
    return List.of();
  }

  /**
   * Whether the receiver can store a detection of this size. It must say the same on every node.
   */
  default boolean fits(Detection detection) {
    return true;
  }

  void detected(Detection detection);

  /** For a receiver that tells a watch's armings apart: the detection has only its name. */
  default void detected(String watch, Detection detection) {
    detected(detection);
  }

  void concluded(Conclusion conclusion);
}
