/**
 * The Raft log as every node sees it. The {@code Submitter}, {@code Forwarder} and {@code Barriers}
 * bring entries to the leader over {@code Rpc}, and the {@code Replica} applies them.
 */
package io.cutwatch.server.raft.log;
