package io.cutwatch.grpc;

import io.grpc.ServerCall;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Whether a handler is sure to ask for one more request than its client sends. That shows in how it
 * asks as it starts. Thread-safe.
 */
final class Demand {
  private static final String STUB_PACKAGE = ServerCall.class.getPackageName() + ".stub";

  /** Asks for a first request only if it will ask again after each. */
  private static final String AUTOMATIC = STUB_PACKAGE + ".ServerCalls$StreamingServerCallHandler";

  /** Half of the time that a notice may take. */
  private static final long PATIENCE_MILLIS = 1000;

  private final CompletableFuture<Boolean> endless = new CompletableFuture<>();

  void asked(int requests) {
    if (!endless.isDone() && (requests == Integer.MAX_VALUE || isAutomatic())) {
      endless.complete(true);
    }
  }

  void handlerStarted() {
    endless.complete(false);
  }

  /** Completes soon, even if the handler is slow to start. */
  CompletableFuture<Boolean> isEndless() {
    return endless.completeOnTimeout(false, PATIENCE_MILLIS, TimeUnit.MILLISECONDS);
  }

  private static boolean isAutomatic() {
    return StackWalker.getInstance()
        .walk(
            frames ->
                frames
                    .map(StackWalker.StackFrame::getClassName)
                    .filter(
                        type ->
                            type.startsWith(STUB_PACKAGE)
                                || type.equals(StampedService.class.getName()))
                    .findFirst())
        .filter(AUTOMATIC::equals)
        .isPresent();
  }
}
