package io.cutwatch.shiviz;

import org.jspecify.annotations.Nullable;

/** The text of one execution in one file, which starts at index {@code offset} of that file. */
record Section(LogText source, String label, int offset, String text, Regex events) {
  /** The next match of an expression in this text. */
  Regex.@Nullable Match find(Regex regex, int from) {
    try {
      return regex.find(text, from);
    } catch (Regex.TooSlow e) {
      throw source.refusal(offset + e.index, e.getMessage());
    }
  }

  Section part(String partLabel, int start, int end) {
    return new Section(source, partLabel, offset + start, text.substring(start, end), events);
  }
}
