/**
 * A voter's directory. {@code StoredLog} mends it before a start, the {@code SyncGate} completes
 * Ratis's writes and keeps the {@code MemoryMark}, and the {@code Scrubber} finds damage. {@code
 * VoteAdmission} has the rules for whether it may vote.
 */
package io.cutwatch.server.raft.disk;
