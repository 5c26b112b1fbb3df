/**
 * The protocol of shippers and stores: each {@code Message}, the {@code Page} that carries
 * histories, and the {@code Placement} of their copies. A {@code Transport} gives real links, and a
 * simulation supplies its own {@code Link}, {@code Loop} and {@code Clock}.
 */
package io.cutwatch.wire;
