package io.cutwatch.shiviz;

import org.jspecify.annotations.Nullable;

/** Finds an expression's matches in a {@link Section}, with only a {@link Window} of it in hand. */
final class Search {
  private final Section section;
  private final Regex regex;
  private Window window;
  private int from;

  Search(Section section, Regex regex, int from) {
    this.section = section;
    this.regex = regex;
    this.from = from;
    window = section.around(from);
  }

  /** The one that has the latest match. */
  Window window() {
    return window;
  }

  Regex.@Nullable Match next() {
    while (from <= section.end()) {
      if (from >= window.middleEnd && window.end() < section.end()) {
        window = section.around(from);
      }
      Regex.Match match = findInWindow();
      boolean isLast = window.end() == section.end();
      if (isLast || (match != null && match.start() < window.middleEnd)) {
        if (!isLast && match != null && match.end() == window.end()) {
          throw section
              .source()
              .refusal(match.start(), "a match has at most " + LogText.BLOCK_CHARS + " characters");
        }
        from = match == null ? Integer.MAX_VALUE : match.next();
        return match;
      }
      from = window.middleEnd;
    }
    return null;
  }

  private Regex.@Nullable Match findInWindow() {
    int offset = window.offset;
    try {
      Regex.Match match = regex.find(window.text, from - offset);
      return match == null
          ? null
          : new Regex.Match(offset + match.start(), offset + match.end(), match.groups());
    } catch (Regex.TooSlow e) {
      throw section.source().refusal(offset + e.index, e.getMessage());
    }
  }
}
