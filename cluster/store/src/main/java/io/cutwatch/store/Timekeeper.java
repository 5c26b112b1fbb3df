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
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Compares the clocks of each run's hosts, by way of its own monotonic clock. So it does not matter
 * how this node's wall clock is set. It keeps nothing on disk, and has a new id at each start.
 */
public final class Timekeeper {
  /** A host whose latest reading is older has gone, and those that saw it go have been compared. */
  private static final long PRESENT_MICROS = 3_000_000;

  private final Clock clock;
  private final long id;
  private final Map<String, HostReadings> readingsByRun = new HashMap<>();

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

    /** For the runs of the last question, the time of the reading that was last compared. */
    private final Map<String, Long> comparedAtMicros = new HashMap<>();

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
        var host = new HostReadings.Host(question.host(), question.clock());
        for (String run : question.runs()) {
          ClockDifference difference = compare(run, host, reading);
          if (difference != null) {
            differences.add(difference);
          }
        }
        comparedAtMicros.keySet().retainAll(Set.copyOf(question.runs()));
      }
      link.send(new Message.ClockAnswer(id, clock.micros(), clock.wallMicros(), differences));
    }

    private @Nullable ClockDifference compare(
        String run, HostReadings.Host host, ClockReading reading) {
      long present = reading.atMicros() - PRESENT_MICROS;
      long last = comparedAtMicros.getOrDefault(run, Long.MIN_VALUE);
      // A host that was away has yet to meet all that have come or gone meanwhile.
      ClockDifference difference =
          readingsByRun
              .computeIfAbsent(run, HostReadings::new)
              .compare(host, reading, Math.min(last, present), last < present);
      if (difference != null) {
        comparedAtMicros.put(run, reading.atMicros());
      }
      return difference;
    }

    @Override
    public void closed() {}
  }
}
