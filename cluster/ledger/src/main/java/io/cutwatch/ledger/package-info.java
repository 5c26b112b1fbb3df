/**
 * What the nodes must agree on, as a deterministic state machine with no Raft in it.
 *
 * <p>A {@code Ledger} takes a {@code Command}, {@code LedgerState} applies it, and a {@code
 * LedgerView} reads the result. Runs and watches are in the {@code Catalog}, in the heap;
 * detections and bases are in a {@code Table}. {@code LocalLedger} serves one process, and the
 * server's raft package a cluster.
 */
package io.cutwatch.ledger;
