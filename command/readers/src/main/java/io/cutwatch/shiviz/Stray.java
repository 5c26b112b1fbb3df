package io.cutwatch.shiviz;

import org.jspecify.annotations.Nullable;

/**
 * What unread text would do to one flag, if it were part of the text of an event beside it.
 *
 * @param effect null if the text cannot be tried, and so may do anything
 * @param sentence names the text's place, should it turn out to change the flag
 */
record Stray(CompiledFlag flag, CompiledFlag.@Nullable Effect effect, String sentence) {}
