package io.cutwatch.probe;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.probe.scripted.ScriptedProbe;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Holds the compressed clocks to plain ones, over channels, stray stamps, gaps and restarts. */
class VectorExactnessTest {
  private static final int PROCESSES = 12;

  private record Message(byte[] stamp, Map<Long, Long> clock) {}

  private record Connection(int from, int to, Channel out, Channel in, Queue<Message> inFlight) {}

  private final List<ScriptedProbe> probes = new ArrayList<>();
  private final List<Map<Long, Long>> clocks = new ArrayList<>();
  private int events;

  static LongStream seeds() {
    return LongStream.range(0, 20);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void eachEventIsRecordedWithItsTrueClock(long seed) {
    Random random = new Random(seed);
    for (long id = 0; id < PROCESSES; id++) {
      probes.add(ScriptedProbe.open("run", "p", id, StampKind.VECTOR));
      clocks.add(new HashMap<>());
    }
    List<Connection> connections = new ArrayList<>();
    for (int i = 0; i < 30; i++) {
      int from = random.nextInt(PROCESSES);
      int to = random.nextInt(PROCESSES);
      connections.add(
          new Connection(from, to, probe(from).channel(), probe(to).channel(), new ArrayDeque<>()));
    }
    List<Message> stored = new ArrayList<>(List.of(new Message(probe(0).stamp(), Map.of())));
    for (int step = 0; step < 3000; step++) {
      Connection link = connections.get(random.nextInt(connections.size()));
      int process = random.nextInt(PROCESSES);
      switch (random.nextInt(8)) {
        case 0, 1 -> link.inFlight().add(message(link.out().stamp(), link.from()));
        case 2, 3, 4 -> receive(link.inFlight().poll(), link.in(), link.to());
        case 5 -> stored.add(message(probe(process).stamp(), process));
        case 6 -> receive(stored.get(random.nextInt(stored.size())), null, process);
        default -> event(process, random.nextInt(10));
      }
    }
  }

  private void event(int process, int variety) {
    ScriptedProbe script = probes.get(process);
    switch (variety) {
      case 0 -> script.restart();
      case 1 -> {
        script.seal();
        script.restart();
      }
      case 2 -> {
        script.beginGap();
        int other = (process + 1) % PROCESSES;
        receive(message(probe(other).stamp(), other), null, process);
        script.probe().keyedFlag("event").set(events++, true);
        script.endGap();
      }
      default -> script.probe().keyedFlag("event").set(events++, true);
    }
    DecodedHistory history = DecodedHistory.of(script);
    Map<Long, Long> clock = clocks.get(process);
    assertThat(clock.values()).allMatch(time -> time < history.time);
    clock.remove((long) process);
    assertThat(history.heard).isEqualTo(clock);
    assertThat(history.count("damage")).isZero();
    clock.put((long) process, history.time);
  }

  private void receive(Message message, Channel channel, int process) {
    if (message == null) {
      return;
    }
    if (channel == null) {
      probe(process).accept(message.stamp());
    } else {
      channel.accept(message.stamp());
    }
    message.clock().forEach((id, time) -> clocks.get(process).merge(id, time, Math::max));
  }

  private Message message(byte[] stamp, int sender) {
    return new Message(stamp, Map.copyOf(clocks.get(sender)));
  }

  private Probe probe(int process) {
    return probes.get(process).probe();
  }
}
