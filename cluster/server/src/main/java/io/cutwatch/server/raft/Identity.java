package io.cutwatch.server.raft;

import java.util.List;
import java.util.UUID;

/**
 * Who a voter is.
 *
 * @param founders the first configuration, or none for a member that joined later
 */
record Identity(UUID group, Seat seat, List<Seat> founders) {}
