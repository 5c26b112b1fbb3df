package io.cutwatch.shiviz;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/**
 * What one event does to the watched flags of its host. Most events do nothing, and their text is
 * not kept.
 *
 * @param text the start of the event's text, for the note of an interval
 */
record Effects(Map<CompiledFlag, CompiledFlag.Effect> byFlag, String text) {
  private static final Effects NONE = new Effects(Map.of(), "");
  private static final int MAX_TEXT_CHARS = 160;

  static Effects of(Regex.Match event, String host, Collection<CompiledFlag> flags) {
    Map<CompiledFlag, CompiledFlag.Effect> byFlag = new HashMap<>();
    for (CompiledFlag flag : flags) {
      CompiledFlag.Effect effect = flag.effectOf(event, host);
      if (!effect.isEmpty()) {
        byFlag.put(flag, effect);
      }
    }
    return byFlag.isEmpty() ? NONE : new Effects(Map.copyOf(byFlag), shorten(event.group("event")));
  }

  private static String shorten(String whole) {
    String text = TerminalText.overtyped(TerminalText.plain(whole)).strip();
    return text.codePointCount(0, text.length()) > MAX_TEXT_CHARS
        ? text.substring(0, text.offsetByCodePoints(0, MAX_TEXT_CHARS)) + "..."
        : text;
  }
}
