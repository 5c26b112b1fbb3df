/** Turns the comparisons of gauges in a watch into flags, for the matchers and the bases alike. */
package io.cutwatch.checker.derived;
