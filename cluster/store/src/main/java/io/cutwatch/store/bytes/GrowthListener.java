package io.cutwatch.store.bytes;

import io.cutwatch.model.Pieces;
import io.cutwatch.wire.Page;

/**
 * Hears of the confirmed bytes of mirrored runs. It is called on the store's thread, and must not
 * block.
 */
@FunctionalInterface
public interface GrowthListener {
  /**
   * The first {@code length} bytes of a history are confirmed and can be read here. This tells of
   * bytes that came in no page, as after an outage.
   *
   * @param aliveMicros a wall time at which the process was alive with a history no longer than
   *     this, or 0 if none is known
   */
  void historyGrew(String run, long history, long length, long aliveMicros);

  /**
   * A page is confirmed. Each history can be read here up to the end of its piece, which may repeat
   * bytes that were told of before. The pages of a stream come in their order.
   */
  default void pageConfirmed(String run, Pieces page, Page.Transit transit) {
    for (int i = 0; i < page.count(); i++) {
      historyGrew(
          run, page.histories()[i], page.offsets()[i] + page.lengths()[i], page.aliveMicros()[i]);
    }
  }
}
