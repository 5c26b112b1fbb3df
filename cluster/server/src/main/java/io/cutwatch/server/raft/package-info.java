/**
 * The ledger of a cluster. {@link io.cutwatch.server.raft.RaftLedger} is the way in.
 *
 * <ul>
 *   <li>A command's way to the leader: {@code Submitter}, {@code Forwarder}, {@code
 *       ReverseForwarder} and {@code Barriers}, over {@code Rpc}. The {@code RequestHandler} is the
 *       other end.
 *   <li>Its way back: {@code RatisStateMachine} or {@code Observer} feeds the {@code Replica}.
 *   <li>Voting: the {@code Supervisor} runs a {@code Voter}, whose {@code Leadership} chooses the
 *       other voters. A {@code Removal} takes one out.
 *   <li>Whether a disk may vote: {@code Candidacy} founds or joins a cluster. A {@code Readmission}
 *       reads the {@code VoterDisk}, asks its {@code KnownPeers}, and follows the rules of {@code
 *       VoteAdmission}.
 *   <li>Keeping the disk true: {@code StoredLog} mends it before a start, the {@code SyncGate}
 *       completes Ratis's writes and keeps the {@code MemoryMark}, and the {@code Scrubber} finds
 *       damage.
 * </ul>
 */
package io.cutwatch.server.raft;
