package io.cutwatch.agent.flags;

import org.jspecify.annotations.Nullable;

/**
 * What a rule can see as it acts.
 *
 * @param outcome the result, what was thrown, or the field's new value
 */
record Scene(@Nullable Object self, Object[] arguments, @Nullable Object outcome) {}
