package io.cutwatch.grpc;

import io.cutwatch.probe.Probe;
import io.cutwatch.probe.StampBoard;
import io.grpc.BindableService;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.MethodDescriptor;
import io.grpc.ServerMethodDefinition;
import io.grpc.ServerServiceDefinition;
import io.grpc.ServiceDescriptor;
import java.util.ArrayList;
import java.util.List;

/**
 * Stamps gRPC calls: their headers, messages and trailers. A signal that has no room for a stamp,
 * such as a cancellation, has it on the host's {@link StampBoard}, and across hosts is a doubt.
 *
 * <pre>{@code
 * channelBuilder.intercept(GrpcStamps.client(probe));
 * serverBuilder.addService(GrpcStamps.service(probe, new Accounts()));
 * }</pre>
 *
 * <p>A peer without this adapter sees ordinary calls. If no run is configured, calls pass
 * untouched.
 */
public final class GrpcStamps {
  private GrpcStamps() {}

  /** Give this to the channel before any other interceptor, so that it is next to the wire. */
  public static ClientInterceptor client(Probe probe) {
    return client(probe, Envelopes.WHERE_SAFE);
  }

  /** As {@link #client(Probe)}, with a choice of which messages get envelopes. */
  public static ClientInterceptor client(Probe probe, Envelopes envelopes) {
    probe.board(); // So that no call has to create it.
    Connections connections = new Connections();
    return new ClientInterceptor() {
      @Override
      public <Q, R> ClientCall<Q, R> interceptCall(
          MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
        if (!probe.isEnabled()) {
          return next.newCall(method, options);
        }
        var call = new StampedClientCall<>(probe, envelopes, connections, method, options, next);
        return method.getType().clientSendsOneMessage() ? new SingleRequestCall<>(call) : call;
      }
    };
  }

  public static ServerServiceDefinition service(Probe probe, BindableService service) {
    return service(probe, service.bindService());
  }

  /**
   * Stamps a service. Apply other interceptors to it first: one outside this adapter hears a call
   * before its stamp is accepted, and what it answers by itself has no stamp.
   *
   * <p>This is not a plain {@code ServerInterceptor}, which could not change how messages are read.
   */
  public static ServerServiceDefinition service(Probe probe, ServerServiceDefinition service) {
    if (!probe.isEnabled()) {
      return service;
    }
    probe.board(); // So that no call has to create it.
    ServiceDescriptor original = service.getServiceDescriptor();
    boolean takesStreams =
        original.getMethods().stream().anyMatch(each -> !each.getType().clientSendsOneMessage());
    List<ServerMethodDefinition<?, ?>> methods = new ArrayList<>();
    service.getMethods().forEach(method -> methods.add(stamped(probe, method, takesStreams)));

    ServiceDescriptor.Builder descriptor =
        ServiceDescriptor.newBuilder(original.getName())
            .setSchemaDescriptor(original.getSchemaDescriptor());
    methods.forEach(method -> descriptor.addMethod(method.getMethodDescriptor()));
    ServerServiceDefinition.Builder stamped = ServerServiceDefinition.builder(descriptor.build());
    methods.forEach(stamped::addMethod);
    return stamped.build();
  }

  private static <Q, R> ServerMethodDefinition<Object, Object> stamped(
      Probe probe, ServerMethodDefinition<Q, R> method, boolean tellsOfConnection) {
    MethodDescriptor<Q, R> descriptor = method.getMethodDescriptor();
    return ServerMethodDefinition.create(
        EnvelopeMarshaller.around(descriptor, probe),
        (wire, headers) -> {
          long connection =
              tellsOfConnection
                  ? Connections.idAtServer(wire.getAttributes())
                  : Connections.UNKNOWN;
          return new StampedRequests<>(probe, method, wire, headers, connection);
        });
  }
}
