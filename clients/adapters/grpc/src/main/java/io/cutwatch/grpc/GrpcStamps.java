package io.cutwatch.grpc;

import io.cutwatch.probe.Probe;
import io.grpc.BindableService;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.MethodDescriptor;
import io.grpc.ServerServiceDefinition;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * Stamps everything that one end of a gRPC call can tell the other: headers, each message, the
 * half-close, trailers, errors and cancellation.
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
  /** Runs on the timer's own thread, which the application's work cannot hold up. */
  private static final Executor AFTER_A_MOMENT =
      CompletableFuture.delayedExecutor(100, TimeUnit.MICROSECONDS, Runnable::run);

  private GrpcStamps() {}

  /** Give this to the channel before any other interceptor, so that it is next to the wire. */
  public static ClientInterceptor client(Probe probe) {
    return new ClientInterceptor() {
      @Override
      public <Q, R> ClientCall<Q, R> interceptCall(
          MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
        return probe.isEnabled()
            ? new StampedClientCall<>(probe, method, options, next, AFTER_A_MOMENT)
            : next.newCall(method, options);
      }
    };
  }

  public static ServerServiceDefinition service(Probe probe, BindableService service) {
    return service(probe, service.bindService());
  }

  /**
   * Stamps a service. Apply other interceptors to it first: one outside this adapter sees the
   * messages of streams in their envelopes, and what it answers by itself has no stamp.
   *
   * <p>This is not a plain {@code ServerInterceptor}, which could not change how messages are read.
   */
  public static ServerServiceDefinition service(Probe probe, ServerServiceDefinition service) {
    return probe.isEnabled() ? new StampedService(probe).wrap(service) : service;
  }
}
