/**
 * Paged memory for whatever grows with a run, so that a checker's heap stays bounded.
 *
 * <p>A {@code Scratch} is an array of words. A {@code Pager} moves its pages between a {@code
 * PageCache} and a file, under a copy-on-write {@code PageTable}, so a {@code Snapshot} writes only
 * what has changed. {@code Lists}, {@code Stacks}, {@code HashIndex} and {@code SemiSpaces} are
 * structures within a scratch.
 */
package io.cutwatch.checker.scratch;
