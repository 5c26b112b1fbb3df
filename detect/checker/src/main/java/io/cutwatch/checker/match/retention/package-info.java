/**
 * Watches under a retention. {@code TrimBounds} say what a watch still needs, and {@code Origin}
 * applies a base.
 */
package io.cutwatch.checker.match.retention;
