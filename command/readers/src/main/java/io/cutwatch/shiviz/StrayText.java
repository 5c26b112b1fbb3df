package io.cutwatch.shiviz;

import io.cutwatch.model.BadInputException;
import io.cutwatch.watch.InputFiles;
import io.cutwatch.watch.Names;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Tries the unread text of one section as a part of the events on both sides of it. A message's
 * second line and a console's echo can have the same bytes, so only the user may excuse any.
 */
final class StrayText {
  private static final String NO_PART = ": this text is no part of an event, ";
  private static final String ADVICE =
      "; give a --regex whose group `event` takes it, or --ignore it";

  record Neighbour(Event event, EventLines lines) {}

  private final Map<CompiledFlag, CompiledFlag> copies;
  private final IntFunction<HostFlags> flagsOf;
  private final Predicate<String> ignored;
  private @Nullable Neighbour previous;
  private @Nullable Neighbour next;

  /**
   * @param copies one for each watched flag, since a pattern remembers its matches and its work,
   *     and those of unread text must not count against the events
   */
  StrayText(
      Map<CompiledFlag, CompiledFlag> copies,
      IntFunction<HostFlags> flagsOf,
      Predicate<String> ignored) {
    this.copies = copies;
    this.flagsOf = flagsOf;
    this.ignored = ignored;
  }

  /** The text to come lies before this event, or with null after the last. */
  void approach(@Nullable Neighbour event) {
    previous = next;
    next = event;
  }

  /** Takes in each line, or part of one, that lies between these indexes and in neither event. */
  void scan(Window window, int from, int to) {
    int start = previous == null ? from : Math.max(from, previous.lines().shownEnd());
    int limit = next == null ? to : Math.min(to, next.lines().start());
    while (start < limit) {
      int end = Math.min(limit, window.lineEnd(start));
      String text = window.between(start, end);
      if (!TerminalText.isBlank(text) && !ignored.test(text)) {
        int line = window.lineAt(start);
        if (previous != null) {
          tryOn(previous, text, previous.lines().textWithRest(start, text), line);
        }
        if (next != null) {
          tryOn(next, text, next.lines().textWithPrefix(end, text), line);
        }
      }
      start = end + 1;
    }
  }

  /**
   * @param joined the event's text with this one, where the expression has cut a line in two
   */
  private void tryOn(Neighbour owner, String text, String joined, int line) {
    Regex.Match match = owner.lines().match();
    String place = InputFiles.place(owner.event().file, line) + NO_PART;
    HostFlags flags = flagsOf.apply(owner.event().host);
    for (CompiledFlag flag : flags.watched()) {
      CompiledFlag copy = Objects.requireNonNull(copies.get(flag));
      try {
        for (String reading : new LinkedHashSet<>(List.of(text, text.strip(), joined))) {
          var effect = copy.effectOfFurtherText(match.with("event", reading), flags.host());
          if (!effect.isEmpty()) {
            String cause = "but would change " + Names.spell(flag.rule().name());
            owner.event().add(new Stray(flag, effect, place + cause + ADVICE));
          }
        }
      } catch (BadInputException e) {
        // Noise, such as binary output, is no reason to refuse a log.
        owner.event().add(new Stray(flag, null, place + "nor can it be tried: " + e.getMessage()));
      }
    }
  }
}
