/** One running Ratis server: a {@code Voter}, whose {@code Leadership} chooses the other voters. */
package io.cutwatch.server.raft.voting;
