package io.cutwatch.server.raft.log;

import java.util.List;
import java.util.UUID;

/**
 * Who a voter is.
 *
 * @param founders the first configuration, or none for a member that joined later
 */
public record Identity(UUID group, Seat seat, List<Seat> founders) {}
