package io.cutwatch.oracle;

/** A term with nothing left open: this flag of this process has this value. */
public record Fact(String process, FlagId flag, boolean value) {}
