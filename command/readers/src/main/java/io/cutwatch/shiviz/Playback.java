package io.cutwatch.shiviz;

import io.cutwatch.model.BadInputException;
import io.cutwatch.trace.Script;
import io.cutwatch.trace.Trace;
import io.cutwatch.watch.Watch;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * Writes events as a trace. Each receives, then changes its flags, then sends. So its changes
 * follow all that its clock names, and precede every event whose clock names it.
 */
final class Playback {
  private final Script script;
  private final boolean severalFiles;
  private final List<Host> hosts = new ArrayList<>();

  private static final class Host {
    final HostFlags flags;
    final ChangeOrder order;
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
      Function<String, HostFlags> flagsOf,
      List<Watch> watches) {
    script = new Script(files.get(0).file(), roster);
    severalFiles = files.size() > 1;
    for (String host : roster) {
      hosts.add(new Host(flagsOf.apply(host), new ChangeOrder(host, watches)));
    }
  }

  void play(Event event) {
    Host host = hosts.get(event.host);
    host.line = event.line;
    Effects effects = event.effects;
    if (effects == null) {
      script.at(event.host, host.line, host.micros);
      script.beginGap();
      host.inGap = true;
      host.flags.forget().forEach(change -> script.set(change.flag(), change.value(), null));
      send(event);
    } else {
      host.micros = Math.max(host.micros, event.micros);
      script.at(event.host, host.line, host.micros);
      // What a probe hears in a gap is not recorded, so leave it first if that is sound.
      leaveGapIfKnown(host);
      event.senders.forEach(sender -> script.receive(sender.message));
      for (Change change : changes(host, event, effects)) {
        script.set(change.flag(), change.value(), origin(event) + effects.text());
      }
      leaveGapIfKnown(host);
      send(event);
    }
  }

  /** Nothing in a log says that a history is whole, so each is taken to be. */
  Trace finish() {
    for (int i = 0; i < hosts.size(); i++) {
      script.at(i, hosts.get(i).line, hosts.get(i).micros);
      script.end();
    }
    return script.build();
  }

  private static List<Change> changes(Host host, Event event, Effects effects) {
    try {
      return host.order.sort(host.flags.apply(effects));
    } catch (BadInputException e) {
      throw event.refusal(e.getMessage());
    }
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
