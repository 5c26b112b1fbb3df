package io.cutwatch.store;

import io.cutwatch.wire.Clock;
import io.cutwatch.wire.ClockDifference;
import io.cutwatch.wire.ClockReading;
import io.cutwatch.wire.ClusterView;
import io.cutwatch.wire.Link;
import io.cutwatch.wire.MalformedException;
import io.cutwatch.wire.Message;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Compares the clocks of each run's hosts, by way of its own monotonic clock. So it does not matter
 * how this node's wall clock is set. It keeps nothing on disk, and has a new id at each start.
 */
public final class Timekeeper {
  /** A host whose latest reading is older has gone, and those that saw it go have been compared. */
  private static final long PRESENT_MICROS = 3_000_000;

  private record Host(String name, long machine) {}

  private final Clock clock;
  private final long id;
  private final Map<String, Map<Host, ClockReading>> readingsByRun = new HashMap<>();

  public Timekeeper(String member, Clock clock) {
    this.clock = clock;
    id = clock.wallMicros() ^ (long) member.hashCode() << Integer.SIZE;
  }

  /** Lets go of the runs for whose hosts nothing waits any more. */
  public void viewChanged(ClusterView view) {
    for (ClusterView.Run run : view.runs()) {
      if (run.state() != ClusterView.RunState.RUNNING && run.awaitedHosts().isEmpty()) {
        readingsByRun.remove(run.name());
      }
    }
  }

  /** Takes a link that has brought its first question. */
  public Link.Handler open(Link link, Message first) {
    var session = new Session(link);
    session.received(first);
    return session;
  }

  private final class Session implements Link.Handler {
    private final Link link;

    /** The runs of the last question, in which it has been compared with hosts that had gone. */
    private Set<String> compared = Set.of();

    Session(Link link) {
      this.link = link;
    }

    @Override
    public void received(Message message) {
      if (!(message instanceof Message.ClockQuestion question)) {
        throw new MalformedException(
            "a timekeeper does not take " + message.getClass().getSimpleName());
      }
      List<ClockDifference> differences = new ArrayList<>();
      ClockReading reading = question.reading();
      if (reading != null) {
        var host = new Host(question.host(), question.machine());
        question.runs().forEach(run -> differences.add(compare(run, host, reading)));
        compared = new HashSet<>(question.runs());
      }
      link.send(new Message.ClockAnswer(id, clock.micros(), clock.wallMicros(), differences));
    }

    private ClockDifference compare(String run, Host host, ClockReading reading) {
      Map<Host, ClockReading> readings = readingsByRun.computeIfAbsent(run, r -> new HashMap<>());
      readings.remove(host);
      long since = compared.contains(run) ? reading.atMicros() - PRESENT_MICROS : Long.MIN_VALUE;
      String furthest = "";
      long least = 0;
      long most = 0;
      for (Map.Entry<Host, ClockReading> other : readings.entrySet()) {
        ClockReading theirs = other.getValue();
        if (theirs.atMicros() >= since && reading.isComparableTo(theirs)) {
          most = Math.max(most, reading.mostDifference(theirs));
          if (reading.leastDifference(theirs) > least) {
            least = reading.leastDifference(theirs);
            furthest = other.getKey().name();
          }
        }
      }
      readings.put(host, reading);
      return new ClockDifference(run, furthest, least, most);
    }

    @Override
    public void closed() {}
  }
}
