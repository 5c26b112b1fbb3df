package io.cutwatch.grpc;

import io.cutwatch.probe.Probe;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerMethodDefinition;
import io.grpc.ServerServiceDefinition;
import io.grpc.ServiceDescriptor;
import io.grpc.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Stamps each method of one service, and adds the method that receives {@link Notice}s. */
final class StampedService {
  private final Probe probe;
  private final Map<Long, StampedServerCall<?, ?>> openCalls = new ConcurrentHashMap<>();

  StampedService(Probe probe) {
    this.probe = probe;
  }

  ServerServiceDefinition wrap(ServerServiceDefinition service) {
    ServiceDescriptor original = service.getServiceDescriptor();
    List<ServerMethodDefinition<?, ?>> methods = new ArrayList<>();
    service.getMethods().forEach(method -> methods.add(wrap(method)));
    methods.add(
        ServerMethodDefinition.create(
            Notice.methodOf(original.getName()), (call, headers) -> receiveNotice(call)));

    ServiceDescriptor.Builder descriptor =
        ServiceDescriptor.newBuilder(original.getName())
            .setSchemaDescriptor(original.getSchemaDescriptor());
    methods.forEach(method -> descriptor.addMethod(method.getMethodDescriptor()));
    ServerServiceDefinition.Builder stamped = ServerServiceDefinition.builder(descriptor.build());
    methods.forEach(stamped::addMethod);
    return stamped.build();
  }

  private <Q, R> ServerMethodDefinition<Object, Object> wrap(ServerMethodDefinition<Q, R> method) {
    MethodDescriptor<Q, R> descriptor = method.getMethodDescriptor();
    return ServerMethodDefinition.create(
        EnvelopeMarshaller.around(descriptor),
        (wire, headers) -> {
          CallTag tag = CallTag.takeFrom(headers, descriptor);
          return new StampedServerCall<>(probe, descriptor, wire, tag, openCalls)
              .start(method.getServerCallHandler(), headers);
        });
  }

  private ServerCall.Listener<Notice> receiveNotice(ServerCall<Notice, Notice> reply) {
    reply.request(1);
    return new ServerCall.Listener<>() {
      @Override
      public void onMessage(Notice notice) {
        StampedServerCall<?, ?> call = openCalls.get(notice.call());
        if (call == null) {
          reply.close(Status.NOT_FOUND, new Metadata());
          return;
        }
        call.take(notice);
        reply.sendHeaders(new Metadata());
        reply.sendMessage(notice);
        reply.close(Status.OK, new Metadata());
      }
    };
  }
}
