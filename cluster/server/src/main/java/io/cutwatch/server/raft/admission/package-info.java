/**
 * A node's way to a vote. {@code Candidacy} founds or joins a cluster, and a {@code Readmission}
 * returns with a disk. Until then an {@code Observer} copies the log.
 */
package io.cutwatch.server.raft.admission;
