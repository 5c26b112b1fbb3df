/**
 * A condition with its names turned into numbers. A {@code Pattern} has terms that are each an
 * {@code Atom}, and a {@code Binding} of its variables gives an {@code Instance}.
 */
package io.cutwatch.checker.match.pattern;
