package io.cutwatch.shiviz;

import io.cutwatch.model.BadInputException;
import io.cutwatch.trace.Script;
import io.cutwatch.trace.Trace;
import io.cutwatch.watch.Watch;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;

/**
 * Writes events as a trace. Each receives, then changes its flags, then sends. So its changes
 * follow all that its clock names, and precede every event whose clock names it.
 */
final class Playback {
  private final Script script;
  private final boolean severalFiles;
  private final List<Host> hosts = new ArrayList<>();
  private final Set<String> gaps = new LinkedHashSet<>();

  private static final class Host {
    final HostFlags flags;
    final ChangeOrder order;
    final Set<String> unsure = new HashSet<>();
    boolean inGap;
    int line;
    long micros = Script.NO_TIME;

    Host(HostFlags flags, ChangeOrder order) {
      this.flags = flags;
      this.order = order;
    }
  }

  Playback(
      List<LogText> files,
      List<String> roster,
      IntFunction<HostFlags> flagsOf,
      List<Watch> watches) {
    script = new Script(files.get(0).file(), roster);
    severalFiles = files.size() > 1;
    for (String host : roster) {
      hosts.add(new Host(flagsOf.apply(hosts.size()), new ChangeOrder(host, watches)));
    }
  }

  void play(Event event) {
    Host host = hosts.get(event.host);
    host.line = event.line;
    Effects effects = event.effects;
    if (effects == null) {
      script.at(event.host, host.line, host.micros);
      beginGap(host);
      host.flags.forget().forEach(change -> script.set(change.flag(), change.value(), null));
      send(event);
    } else {
      boolean isFirstTime = host.micros == Script.NO_TIME && event.micros != Script.NO_TIME;
      host.micros = Math.max(host.micros, event.micros);
      script.at(event.host, host.line, host.micros);
      if (isFirstTime) {
        script.alive();
      }
      // What a probe hears in a gap is not recorded, so leave it first if that is sound.
      leaveGapIfKnown(host);
      event.senders.forEach(sender -> script.receive(sender.message));
      try {
        change(host, event, effects);
      } catch (BadInputException e) {
        throw event.refusal(e.getMessage());
      }
      leaveGapIfKnown(host);
      send(event);
    }
  }

  /** A sentence for each piece of unread text that would have changed a flag. */
  Collection<String> gaps() {
    return gaps;
  }

  /** Nothing in a log says that a history is whole, so each is taken to be. */
  Trace finish(List<String> markers) {
    for (int i = 0; i < hosts.size(); i++) {
      script.at(i, hosts.get(i).line, hosts.get(i).micros);
      script.end();
    }
    return script.build(markers);
  }

  private void change(Host host, Event event, Effects effects) {
    for (String flag : host.flags.perhapsLowered()) {
      if (host.unsure.add(flag)) {
        script.mayBeFalse(flag);
      }
    }
    Set<Change> changes = host.flags.apply(effects);
    boolean hasGap = false;
    for (Stray stray : event.strays) {
      if (host.flags.forget(stray, changes)) {
        gaps.add(stray.sentence());
        hasGap = true;
      }
    }
    if (!host.flags.areTrustworthy()) {
      beginGap(host);
    }
    // No term holds in a gap, so any order is safe there.
    for (Change change : host.inGap ? changes : host.order.sort(List.copyOf(changes))) {
      String note = origin(event) + effects.text();
      if (change.repeats()) {
        script.mark(change.flag(), note);
      } else if (!host.inGap && host.flags.mayContinueAHold(change)) {
        // What begins in a gap is true after it, but is not counted as a hold.
        script.beginGap();
        script.set(change.flag(), true, note);
        script.endGap();
      } else {
        script.set(change.flag(), change.value(), note);
      }
    }
    if (hasGap) {
      beginGap(host); // An empty one hides no receive, so later matches stay provable.
    }
  }

  private void beginGap(Host host) {
    script.beginGap();
    host.inGap = true;
  }

  private void send(Event event) {
    if (event.sends) {
      event.message = script.send();
    }
  }

  private void leaveGapIfKnown(Host host) {
    if (host.inGap && host.flags.areTrustworthy()) {
      script.endGap();
      host.inGap = false;
    }
  }

  private String origin(Event event) {
    return (severalFiles ? event.place() : "line " + event.line) + ": ";
  }
}
