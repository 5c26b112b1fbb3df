package io.cutwatch.shiviz;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * How a log's clocks count. Events are numbered from 1, so a host that counts from 0 is shifted.
 *
 * @param fromZero the hosts that have an event whose own entry is 0
 * @param omitsUnheard a clock leaves out a host that it has not heard of, so a 0 names an event
 */
record Numbering(Set<String> fromZero, boolean omitsUnheard) {
  static final Numbering FROM_ONE = new Numbering(Set.of(), false);

  /** The log must be read again with its {@link #of own} numbering. */
  static final class StartsAtZero extends RuntimeException {
    private static final long serialVersionUID = 1L;
  }

  static Numbering of(List<Section> sections) {
    Set<String> fromZero = new HashSet<>();
    boolean omitsUnheard = false;
    for (Section section : sections) {
      Search search = new Search(section, section.events(), section.start());
      for (Regex.Match match = search.next(); match != null; match = search.next()) {
        if (isEventZero(match)) {
          fromZero.add(EventReader.hostOf(match));
        }
        omitsUnheard |= entriesOf(match).size() == 1;
      }
    }
    return new Numbering(fromZero, omitsUnheard);
  }

  static boolean isEventZero(Regex.Match event) {
    return entriesOf(event).getOrDefault(EventReader.hostOf(event), 1) == 0;
  }

  private static Map<String, Integer> entriesOf(Regex.Match event) {
    String text = event.group("clock");
    ClockText clock = ClockText.find(text, 0, text.length());
    return clock == null ? Map.of() : clock.entries();
  }

  /** How many of a host's events an entry stands for, in a clock of {@code owner}. */
  int count(String host, int written, String owner) {
    boolean namesEvent = written > 0 || omitsUnheard || host.equals(owner);
    return namesEvent && written < Integer.MAX_VALUE && fromZero.contains(host)
        ? written + 1
        : written;
  }
}
