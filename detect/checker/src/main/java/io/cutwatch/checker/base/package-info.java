/**
 * Makes and reads bases: consistent cuts at which checking can start, so that older history can be
 * trimmed.
 *
 * <p>Checkers state their {@code Needs}. From those the {@code BaseMaker} chooses a {@code Cut},
 * and writes a {@code Prelude} for each history and the {@code Counts} of its intervals. {@code
 * Base} reads the result. Since a base replaces history, its {@code Contents} are a stored format
 * that every later release must open.
 */
package io.cutwatch.checker.base;
