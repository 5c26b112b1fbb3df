/**
 * Joins a store, checkers and a ledger, with no Raft or HTTP server. {@code EmbeddedNode} assembles
 * them inside one process, and the server module assembles the same parts as a member of a cluster.
 */
package io.cutwatch.node;
