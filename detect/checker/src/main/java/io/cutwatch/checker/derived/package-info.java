/** Turns ONCE and the comparisons of gauges into flags, for the matchers and the bases alike. */
package io.cutwatch.checker.derived;
