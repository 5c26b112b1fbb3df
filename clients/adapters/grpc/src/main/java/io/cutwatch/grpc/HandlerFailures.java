package io.cutwatch.grpc;

import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.StatusRuntimeException;
import java.util.Objects;
import java.util.function.Supplier;

/** An exception from a handler may be meant for an interceptor outside the adapter. */
final class HandlerFailures {
  private static final String API_PACKAGE = ServerCall.class.getPackageName();
  private static final StackWalker STACK =
      StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);

  private HandlerFailures() {}

  /** Whether an exception thrown now would meet no interceptor's code on its way to gRPC. */
  static boolean reachGrpcItself() {
    return STACK.walk(
        frames ->
            frames
                .map(frame -> frame.getDeclaringClass().getNestHost())
                .takeWhile(type -> !type.getPackageName().equals(API_PACKAGE + ".internal"))
                .allMatch(
                    type ->
                        type.getPackageName().equals(API_PACKAGE)
                            || type == HandlerFailures.class
                            || type == LostHalfClose.class
                            || type == StampedServerCall.class
                            || type == StampedService.class));
  }

  /** An interceptor that answers with an exception's status and trailers then sends the stamp. */
  static RuntimeException withStamp(RuntimeException failure, Supplier<byte[]> stamp) {
    if (failure.getClass() != StatusRuntimeException.class) {
      return failure;
    }
    StatusRuntimeException original = (StatusRuntimeException) failure;
    Metadata trailers = Objects.requireNonNullElseGet(original.getTrailers(), Metadata::new);
    RuntimeException stamped =
        new StatusRuntimeException(original.getStatus(), Headers.stamped(trailers, stamp.get()));
    stamped.setStackTrace(original.getStackTrace());
    return stamped;
  }
}
