/**
 * A {@code Mirror} gives a checker all of a run, wherever it is stored. What other stores send it
 * stays for a while in its {@code MirrorCache}.
 */
package io.cutwatch.store.mirror;
