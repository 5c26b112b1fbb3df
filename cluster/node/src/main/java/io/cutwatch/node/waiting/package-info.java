/** Waiting for the ledger or a peer, and giving up. */
package io.cutwatch.node.waiting;
