/** Derives flags from the changes of gauges, and compares the gauges of two processes. */
package io.cutwatch.checker.match.gauges;
