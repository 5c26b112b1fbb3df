package io.cutwatch.opentelemetry;

import io.cutwatch.probe.Probe;
import io.grpc.CallOptions;
import io.grpc.ManagedChannel;
import io.grpc.Server;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.ClientCalls;
import io.opentelemetry.api.GlobalOpenTelemetry;
import io.opentelemetry.api.trace.Span;
import io.opentelemetry.api.trace.SpanKind;
import io.opentelemetry.context.Context;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.TopicPartition;

/** The processes of {@link AgentTest}: plain gRPC, which only the agent instruments. */
final class AgentProgram {
  private AgentProgram() {}

  public static void main(String[] arguments) throws Exception {
    try (Probe probe = Probe.open(arguments[0])) {
      switch (arguments[0]) {
        case "taker" -> take(probe);
        case "giver" -> give(probe, Integer.parseInt(arguments[1]));
        case "reader" -> readByIndex(probe, arguments[1]);
        case "copier" -> copy(probe, arguments[1], () -> AgentStamps.attach(probe), () -> {});
        case "late" ->
            copy(
                probe,
                arguments[1],
                () -> {},
                () -> AgentStamps.attach(probe, UnseenSignals.STAMPED));
        case "publisher" -> publish(probe);
        default -> new StampPropagator(probe);
      }
    }
  }

  /** Raises one flag for each call, the first of which arrives before the probe is attached. */
  private static void take(Probe probe) throws IOException {
    Iterator<Runnable> steps =
        List.<Runnable>of(
                () -> AgentStamps.attach(probe),
                () -> probe.flag("ordered").set(true),
                () -> probe.flag("overlapping").set(true),
                () -> probe.flag("end").set(true))
            .iterator();
    Server server = TracedService.serverBuilder(() -> steps.next().run()).build().start();
    System.out.println(server.getPort());
    System.in.readAllBytes();
    server.shutdownNow();
  }

  private static void give(Probe probe, int port) {
    AgentStamps.attach(probe);
    probe.flag("ordered").set(true);
    probe.flag("overlapping").set(true);
    probe.flag("ordered").set(false);
    call(port);
    call(port);
    probe.flag("overlapping").set(false);
  }

  private static void readByIndex(Probe probe, String stamp) {
    AgentStamps.attach(probe);
    TopicPartition partition = new TopicPartition("grants", 0);
    ConsumerRecord<String, String> grant = new ConsumerRecord<>("grants", 0, 0, "key", "yours");
    grant.headers().add(Probe.STAMP_HEADER, stamp.getBytes(StandardCharsets.UTF_8));
    var batch = new ConsumerRecords<>(Map.of(partition, List.of(grant)), Map.of());
    probe.flag("holds").set(batch.records(partition).get(0).value().equals("yours"));
  }

  /** Raises its flag for the record before the grant. */
  private static void copy(Probe probe, String stamp, Runnable before, Runnable after) {
    before.run();
    TopicPartition partition = new TopicPartition("grants", 0);
    var early = new ConsumerRecord<>("grants", 0, 0, "key", "not yet");
    var grant = new ConsumerRecord<>("grants", 0, 1, "key", "yours");
    grant.headers().add(Probe.STAMP_HEADER, stamp.getBytes(StandardCharsets.UTF_8));
    List<ConsumerRecord<String, String>> copy = new ArrayList<>();
    new ConsumerRecords<>(Map.of(partition, List.of(early, grant)), Map.of()).forEach(copy::add);
    after.run();
    probe.flag("holds").set(copy.get(0).value().equals("not yet"));
  }

  /** Raises its flag if the publication was stamped. */
  private static void publish(Probe probe) {
    System.setProperty("otel.instrumentation.kafka.enabled", "false");
    AgentStamps.attach(probe);
    Span span =
        GlobalOpenTelemetry.getTracer("test")
            .spanBuilder("send")
            .setSpanKind(SpanKind.PRODUCER)
            .startSpan();
    Map<String, String> carrier = new HashMap<>();
    GlobalOpenTelemetry.getPropagators()
        .getTextMapPropagator()
        .inject(Context.root().with(span), carrier, Map::put);
    probe.flag("holds").set(carrier.containsKey(Probe.STAMP_HEADER));
  }

  static void call(int port) {
    ManagedChannel channel =
        NettyChannelBuilder.forAddress("127.0.0.1", port).usePlaintext().build();
    ClientCalls.blockingUnaryCall(channel, TracedService.PING, CallOptions.DEFAULT, "");
    channel.shutdownNow();
  }
}
