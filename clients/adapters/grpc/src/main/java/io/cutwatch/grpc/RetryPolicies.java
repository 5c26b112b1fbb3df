package io.cutwatch.grpc;

import io.grpc.CallOptions;
import java.lang.reflect.Field;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether gRPC may replay a call that a server has seen. Only a private option of each
 * attempt says so. If that cannot be read, it may.
 */
final class RetryPolicies {
  private static final @Nullable RetryPolicies READER = find();

  private final CallOptions.Key<?> option;
  private final Field retry;
  private final Field hedging;

  private RetryPolicies(Class<?> methodInfo) throws ReflectiveOperationException {
    option = (CallOptions.Key<?>) BlockingStubs.accessible(methodInfo, "KEY").get(null);
    retry = BlockingStubs.accessible(methodInfo, "retryPolicy");
    hedging = BlockingStubs.accessible(methodInfo, "hedgingPolicy");
  }

  private static @Nullable RetryPolicies find() {
    String core = CallOptions.class.getPackageName() + ".internal";
    try {
      return new RetryPolicies(Class.forName(core + ".ManagedChannelServiceConfig$MethodInfo"));
    } catch (ReflectiveOperationException | RuntimeException e) {
      return null;
    }
  }

  static boolean anyIn(CallOptions ofAttempt) {
    if (READER == null) {
      return true;
    }
    Object method = ofAttempt.getOption(READER.option);
    try {
      return method != null
          && (READER.retry.get(method) != null || READER.hedging.get(method) != null);
    } catch (IllegalAccessException e) {
      return true;
    }
  }
}
