package io.cutwatch.properties;

import static java.util.Objects.requireNonNull;

import io.cutwatch.oracle.Step;
import io.cutwatch.probe.Channel;
import io.cutwatch.probe.Probe;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Carries a scenario's messages over {@link Channel}s. Each receive gets a stamp of its own, on a
 * connection that delivers in order and that a restart at either end closes.
 */
final class Connections {
  private static final int MAX_BETWEEN_A_PAIR = 3;

  private static final class Connection {
    int lastSend = -1;
    @Nullable Channel near;
    @Nullable Channel far;
  }

  private record Life(String process, int restarts) {}

  private record Sent(Life sender, int step) {}

  private final Map<Integer, Connection> byReceive = new HashMap<>();
  private final Map<Integer, List<Integer>> receivesBySend = new HashMap<>();
  private final Map<Integer, byte[]> stamps = new HashMap<>();

  Connections(List<Step> steps) {
    Map<String, Integer> restarts = new HashMap<>();
    Map<String, Sent> sends = new HashMap<>();
    Map<List<Life>, List<Connection>> byPair = new HashMap<>();
    for (int i = 0; i < steps.size(); i++) {
      Step step = steps.get(i);
      Life life = new Life(step.process(), restarts.getOrDefault(step.process(), 0));
      if (step.op() instanceof Step.Restart) {
        restarts.put(life.process, life.restarts + 1);
      } else if (step.op() instanceof Step.Send send) {
        sends.put(send.message(), new Sent(life, i));
      } else if (step.op() instanceof Step.Receive receive) {
        Sent sent = requireNonNull(sends.get(receive.message()));
        route(sent.step, i, byPair.computeIfAbsent(List.of(sent.sender, life), any -> fresh()));
      }
    }
  }

  private static List<Connection> fresh() {
    List<Connection> connections = new ArrayList<>();
    while (connections.size() < MAX_BETWEEN_A_PAIR) {
      connections.add(new Connection());
    }
    return connections;
  }

  private void route(int send, int receive, List<Connection> connections) {
    for (Connection connection : connections) {
      if (connection.lastSend <= send) {
        connection.lastSend = send;
        byReceive.put(receive, connection);
        receivesBySend.computeIfAbsent(send, any -> new ArrayList<>()).add(receive);
        return;
      }
    }
  }

  /** Stamps the message of the step with this index, once for each receive. */
  void send(int step, Probe sender) {
    for (int receive : receivesBySend.getOrDefault(step, List.of())) {
      Connection connection = requireNonNull(byReceive.get(receive));
      connection.near = connection.near == null ? sender.channel() : connection.near;
      stamps.put(receive, connection.near.stamp());
    }
  }

  /** The stamp for this receive, unless it is too far out of order for any connection. */
  byte @Nullable [] stampFor(int step) {
    return stamps.remove(step);
  }

  void accept(int step, Probe receiver, byte[] stamp) {
    Connection connection = byReceive.get(step);
    if (connection == null) {
      receiver.accept(stamp);
    } else {
      connection.far = connection.far == null ? receiver.channel() : connection.far;
      connection.far.accept(stamp);
    }
  }
}
