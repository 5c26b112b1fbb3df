package io.cutwatch.shiviz;

import io.cutwatch.model.BadInputException;
import io.cutwatch.watch.InputFiles;
import io.cutwatch.watch.Names;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tries the unread text of one section as a part of each event that it may belong to: those on both
 * sides of it, and since processes share consoles, the nearest of each other host. A message's
 * second line and a console's echo can have the same bytes, so only the user may excuse any.
 */
final class StrayText {
  private static final String NO_PART = ": this text is no part of an event, ";
  private static final String ADVICE =
      "; give a --regex whose group `event` takes it, or --ignore it";

  record Neighbour(Event event, EventLines lines) {}

  /**
   * Text that some pattern heeds.
   *
   * @param strays lets the hosts share what it would do
   */
  private record Heeded(String text, int line, Map<Stray, Stray> strays) {}

  private record Latest(Neighbour event, int heededBefore) {}

  private final Map<CompiledFlag, CompiledFlag> copies;
  private final IntFunction<HostFlags> flagsOf;
  private final Predicate<String> ignored;
  private final boolean textIsFirst;
  private final List<Heeded> heeded = new ArrayList<>();
  private final Map<Integer, Latest> latestByHost = new HashMap<>();
  private @Nullable Neighbour previous;
  private @Nullable Neighbour next;

  /**
   * @param copies one for each watched flag, since a pattern remembers its matches and its work,
   *     and those of unread text must not count against the events
   */
  StrayText(
      Regex events,
      Map<CompiledFlag, CompiledFlag> copies,
      IntFunction<HostFlags> flagsOf,
      Predicate<String> ignored) {
    this.copies = copies;
    this.flagsOf = flagsOf;
    this.ignored = ignored;
    textIsFirst = events.groups().indexOf("event") < events.groups().indexOf("clock");
  }

  /** The text to come lies before this event, or with null after the last. */
  void approach(@Nullable Neighbour event) {
    if (next != null) {
      Latest earlier = latestByHost.put(next.event().host, new Latest(next, heeded.size()));
      if (textIsFirst) {
        tryFromAfar(next, earlier == null ? 0 : earlier.heededBefore());
      } else if (earlier != null) {
        tryFromAfar(earlier.event(), earlier.heededBefore());
      }
    }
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
          tryOn(previous, text, previous.lines().textWithRest(start, text), line)
              .forEach(previous.event()::add);
        }
        if (next != null) {
          tryOn(next, text, next.lines().textWithPrefix(end, text), line)
              .forEach(next.event()::add);
        }
        if (isHeeded(text)) {
          heeded.add(new Heeded(text, line, new HashMap<>(2)));
        }
      }
      start = end + 1;
    }
  }

  /** Call it after the last text. */
  void finish() {
    if (!textIsFirst) {
      latestByHost.values().forEach(last -> tryFromAfar(last.event(), last.heededBefore()));
    }
  }

  private boolean isHeeded(String text) {
    try {
      return Stream.of(text, text.strip())
          .distinct()
          .map(reading -> new Regex.Match(0, 0, null).with("event", reading))
          .anyMatch(event -> copies.values().stream().anyMatch(flag -> flag.heeds(event)));
    } catch (BadInputException e) {
      return false; // It would take as long again for each host, and is a gap beside its line.
    }
  }

  private void tryFromAfar(Neighbour owner, int firstHeeded) {
    for (Heeded text : heeded.subList(firstHeeded, heeded.size())) {
      for (Stray stray : tryOn(owner, text.text(), text.text(), text.line())) {
        if (!undoes(stray, owner.event())) {
          owner.event().add(text.strays().computeIfAbsent(stray, same -> same));
        }
      }
    }
  }

  /** No event may both raise and lower a flag, so one holder's echo hides no other's start. */
  private static boolean undoes(Stray stray, Event event) {
    var own = Objects.requireNonNull(event.effects).byFlag().get(stray.flag());
    return own != null && stray.effect() != null && stray.effect().lowersAnyOf(own.raised());
  }

  /**
   * @param joined the event's text with this one, where the expression has cut a line in two
   */
  private Set<Stray> tryOn(Neighbour owner, String text, String joined, int line) {
    Regex.Match match = owner.lines().match();
    String place = InputFiles.place(owner.event().file, line) + NO_PART;
    HostFlags flags = flagsOf.apply(owner.event().host);
    Set<Stray> strays = new LinkedHashSet<>();
    for (CompiledFlag flag : flags.watched()) {
      CompiledFlag copy = Objects.requireNonNull(copies.get(flag));
      try {
        for (String reading : new LinkedHashSet<>(List.of(text, text.strip(), joined))) {
          Regex.Match further = match.with("event", reading);
          var effect = copy.effectOfFurtherText(further, flags.host());
          boolean rulesOut = copy.isRuledOutBy(further, match, flags.host());
          if (rulesOut || !effect.isEmpty()) {
            String cause = "but would change " + Names.spell(flag.rule().name());
            strays.add(new Stray(flag, rulesOut ? null : effect, place + cause + ADVICE));
          }
        }
      } catch (BadInputException e) {
        // Noise, such as binary output, is no reason to refuse a log.
        strays.add(new Stray(flag, null, place + "nor can it be tried: " + e.getMessage()));
      }
    }
    return strays;
  }
}
