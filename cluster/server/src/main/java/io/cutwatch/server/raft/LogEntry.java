package io.cutwatch.server.raft;

import io.cutwatch.ledger.Command;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What the Raft log stores.
 *
 * @param command null for a barrier
 */
record LogEntry(UUID request, @Nullable Command command) {
  static final int MAX_BYTES = 15 << 20;
}
