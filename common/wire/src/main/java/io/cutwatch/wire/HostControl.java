package io.cutwatch.wire;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The ledger, as shippers reach it through a store. */
@FunctionalInterface
public interface HostControl {
  /**
   * Must not block. The result completes once the request is committed, or is moot because its run
   * was deleted. For {@link HostRequest.ConfirmView} it completes once the store has been given the
   * view. After a failure or a few seconds of silence, the shipper asks another node.
   *
   * @return as {@link Message.Reply#takenIds}
   */
  CompletableFuture<List<Long>> submit(HostRequest request);
}
