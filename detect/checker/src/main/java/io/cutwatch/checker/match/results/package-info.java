/** {@code Proof} writes out a match, and {@code Gaps} names what is missing. */
package io.cutwatch.checker.match.results;
