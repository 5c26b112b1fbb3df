/**
 * Calls between ledgers, over blocking sockets, and Ratis's transport on top of them. A ledger is
 * mostly idle, so what a message costs is the number of threads that it wakes.
 */
package io.cutwatch.server.transport;
