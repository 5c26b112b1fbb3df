/** A {@code Mirror} gives a checker all of a run, wherever it is stored. */
package io.cutwatch.store.mirror;
