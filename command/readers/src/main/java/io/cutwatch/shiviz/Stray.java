package io.cutwatch.shiviz;

import org.jspecify.annotations.Nullable;

/**
 * What unread text would do to one flag, if it were part of the text of an event near it.
 *
 * @param effect null if the text cannot be tried, or rules out what the event itself does
 * @param sentence names the text's place, should it turn out to change the flag
 */
record Stray(CompiledFlag flag, CompiledFlag.@Nullable Effect effect, String sentence) {}
