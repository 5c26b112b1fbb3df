/**
 * The values that checkers, nodes and commands exchange, such as a {@code WatchSpec}, a {@code
 * Detection}, a {@code Gap} and a {@code Conclusion}.
 */
package io.cutwatch.model;
