package io.cutwatch.opentelemetry;

import io.cutwatch.probe.Probe;
import io.grpc.CallOptions;
import io.grpc.ManagedChannel;
import io.grpc.Server;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.ClientCalls;
import java.io.IOException;
import java.util.Iterator;
import java.util.List;

/** The processes of {@link AgentTest}: plain gRPC, which only the agent instruments. */
final class AgentProgram {
  private AgentProgram() {}

  public static void main(String[] arguments) throws Exception {
    try (Probe probe = Probe.open(arguments[0])) {
      switch (arguments[0]) {
        case "taker" -> take(probe);
        case "giver" -> give(probe, Integer.parseInt(arguments[1]));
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

  static void call(int port) {
    ManagedChannel channel =
        NettyChannelBuilder.forAddress("127.0.0.1", port).usePlaintext().build();
    ClientCalls.blockingUnaryCall(channel, TracedService.PING, CallOptions.DEFAULT, "");
    channel.shutdownNow();
  }
}
