package io.cutwatch.shiviz;

import io.cutwatch.model.BadInputException;
import io.cutwatch.trace.Script;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Recovers messages from clocks, and refuses clocks that no execution has. An event receives from
 * the fewest events that explain its news, so the messages give exactly the log's happened-before.
 */
final class Causality {
  private final Hosts hosts;

  /** Each host's events in order, with a stand-in for each stretch that is missing. */
  private final List<List<Event>> timelines = new ArrayList<>();

  private final List<String> gaps = new ArrayList<>();

  /** Fills in the senders of these events. Of several faults, the first in this order is named. */
  Causality(Hosts hosts, List<Event> events, List<Unread> unread) {
    this.hosts = hosts;
    hosts.names().forEach(name -> timelines.add(new ArrayList<>()));
    Event[] furthestWitness = new Event[timelines.size()];
    for (Event event : events) {
      timelines.get(event.host).add(event);
      for (int i = 0; i < event.clock.size(); i++) {
        int host = event.clock.hostAt(i);
        Event witness = furthestWitness[host];
        if (witness == null || event.clock.countAt(i) > witness.clock.get(host)) {
          furthestWitness[host] = event;
        }
      }
    }
    for (int host = 0; host < timelines.size(); host++) {
      timelines.set(host, withStandIns(host, furthestWitness[host]));
    }
    events.forEach(this::requireNoFall);
    events.forEach(this::findSenders);
    // These come first, as they are often the cause of the other gaps.
    gaps.addAll(0, addStandInsFor(unread, furthestWitness));
  }

  /** Returns a sentence for each line that shows a loss. */
  private List<String> addStandInsFor(List<Unread> lines, Event[] furthestWitness) {
    List<String> sentences = new ArrayList<>();
    Map<Integer, Unread> lostAtEnd = new HashMap<>();
    for (Unread unread : lines) {
      boolean namesMissing = false;
      for (Map.Entry<Integer, Integer> entry : unread.counts().entrySet()) {
        int host = entry.getKey();
        Event witness = furthestWitness[host];
        if (witness == null || entry.getValue() > witness.clock.get(host)) {
          lostAtEnd.putIfAbsent(host, unread);
          namesMissing = true;
        } else {
          namesMissing |= Objects.requireNonNull(at(host, entry.getValue())).isMissing();
        }
      }
      for (int host : unread.suspects()) {
        if (!namesMissing || timelines.get(host).isEmpty()) {
          lostAtEnd.putIfAbsent(host, unread);
        }
      }
      if (namesMissing || !unread.suspects().isEmpty()) {
        sentences.add(unread.sentence());
      }
    }
    lostAtEnd.forEach(
        (host, unread) -> {
          List<Event> timeline = timelines.get(host);
          Event last = timeline.isEmpty() ? null : timeline.get(timeline.size() - 1);
          if (last == null || !last.isMissing()) {
            Clock clock = (last == null ? Clock.ZERO : last.clock).ticked(host);
            timeline.add(
                new Event(host, clock, unread.file(), unread.line(), Script.NO_TIME, null));
          }
        });
    return sentences;
  }

  /** Every event and stand-in, each after its causes. */
  List<Event> order() {
    return timelines.stream()
        .flatMap(List::stream)
        .sorted(Comparator.comparingLong(event -> event.clock.sum()))
        .toList();
  }

  /** A sentence for each line that was not read, and each stretch of missing events. */
  List<String> gaps() {
    return gaps;
  }

  private List<Event> withStandIns(int host, @Nullable Event furthestWitness) {
    List<Event> present = timelines.get(host);
    present.sort(Comparator.comparingInt(event -> event.number));
    List<Event> timeline = new ArrayList<>(present.size());
    Event previous = null;
    for (Event event : present) {
      if (previous != null && previous.number == event.number) {
        throw event.refusal(
            describe(event)
                + " is given twice, first at "
                + previous.place()
                + (previous.place().equals(event.place())
                    ? "; the file is named twice"
                    : "; two processes have the same name, or one restarted with a new clock, or the log has several executions and needs a --delimiter"));
      }
      addStandIn(timeline, host, event.number - 1, event);
      timeline.add(event);
      previous = event;
    }
    if (furthestWitness != null) {
      addStandIn(timeline, host, furthestWitness.clock.get(host), furthestWitness);
    }
    return timeline;
  }

  /** Its clock is the least that the first missing event can have had. */
  private void addStandIn(List<Event> timeline, int host, int through, Event witness) {
    Clock before = timeline.isEmpty() ? Clock.ZERO : timeline.get(timeline.size() - 1).clock;
    if (before.get(host) < through) {
      Event standIn =
          new Event(host, before.ticked(host), witness.file, witness.line, Script.NO_TIME, null);
      timeline.add(standIn);
      gaps.add(
          witness.place()
              + ": this clock shows that the log lacks "
              + (standIn.number == through
                  ? "event "
                  : "events " + hosts.written(host, standIn.number) + " to ")
              + hosts.written(host, through)
              + " of "
              + hosts.spell(host));
    }
  }

  private void requireNoFall(Event event) {
    Event previous = latestPresent(event.host, event.number - 1);
    int host = previous == null ? -1 : previous.clock.hostAheadOf(event.clock);
    if (previous != null && host >= 0) {
      throw notVectorClock(event, previous, host);
    }
  }

  private void findSenders(Event event) {
    Event previous = at(event.host, event.number - 1);
    List<Event> news = new ArrayList<>();
    for (int i = 0; i < event.clock.size(); i++) {
      int host = event.clock.hostAt(i);
      int count = event.clock.countAt(i);
      if (host != event.host && (previous == null || count > previous.clock.get(host))) {
        news.add(Objects.requireNonNull(at(host, count)));
      }
    }
    // Latest first, so that a sender comes before all that it passed on.
    news.sort(Comparator.comparingLong(source -> -source.clock.sum()));
    List<Event> senders = new ArrayList<>();
    for (Event source : news) {
      if (senders.stream().noneMatch(sender -> sender.clock.get(source.host) >= source.number)) {
        requireInPast(source, event);
        source.sends = true;
        senders.add(source);
      }
    }
    event.senders = List.copyOf(senders);
  }

  private void requireInPast(Event source, Event event) {
    Event known = latestPresent(source.host, source.number);
    if (known == null) {
      return;
    }
    if (known.clock.get(event.host) >= event.number) {
      throw event.refusal(
          "not a vector clock: this event and "
              + describe(known)
              + " ("
              + known.place()
              + ") each follow the other");
    }
    int host = known.clock.hostAheadOf(event.clock);
    if (host >= 0) {
      throw notVectorClock(event, known, host);
    }
  }

  private BadInputException notVectorClock(Event event, Event cause, int host) {
    return event.refusal(
        "not a vector clock: the entry for "
            + hosts.spell(host)
            + " goes back to "
            + hosts.written(host, event.clock.get(host))
            + ", from "
            + hosts.written(host, cause.clock.get(host))
            + " in the earlier "
            + describe(cause)
            + " ("
            + cause.place()
            + ")");
  }

  private String describe(Event event) {
    return "event " + hosts.written(event.host, event.number) + " of " + hosts.spell(event.host);
  }

  private @Nullable Event latestPresent(int host, int number) {
    Event event = at(host, number);
    return event != null && event.isMissing() ? at(host, event.number - 1) : event;
  }

  /** The event of this number, or its stand-in. There is none for 0. */
  private @Nullable Event at(int host, int number) {
    List<Event> timeline = timelines.get(host);
    int high = Math.min(number, timeline.size());
    if (high > 0 && timeline.get(high - 1).number == number) {
      return timeline.get(high - 1);
    }
    int low = 0;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (timeline.get(middle).number <= number) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low == 0 ? null : timeline.get(low - 1);
  }
}
