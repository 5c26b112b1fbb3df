package io.cutwatch.watch;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A parsed condition: every term holds at once. */
public record Condition(List<Term> terms, @Nullable Long withinMicros) {}
