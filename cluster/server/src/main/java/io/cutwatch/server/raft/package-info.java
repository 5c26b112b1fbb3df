/**
 * The ledger of a cluster. {@link io.cutwatch.server.raft.RaftLedger} is the way in. The {@code
 * Supervisor} runs a voter whenever its disk is admitted, the {@code RequestHandler} answers other
 * nodes, and a {@code Removal} takes one out.
 */
package io.cutwatch.server.raft;
