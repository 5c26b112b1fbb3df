/** The format of a history, which the probe writes and the checker and the verifier read. */
package io.cutwatch.history;
