package io.cutwatch.checker.base;

/** A term of an instance, without its process. The key is empty for a flag without one. */
public record GroundTerm(boolean negated, String flag, boolean keyed, String key) {}
