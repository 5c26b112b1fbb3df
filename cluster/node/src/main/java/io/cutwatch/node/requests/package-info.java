/** Answers a user's requests, from the ledger and from any node. */
package io.cutwatch.node.requests;
