package io.cutwatch.grpc;

import io.grpc.Attributes;
import io.grpc.CallCredentials;
import io.grpc.CallOptions;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.SecurityLevel;
import io.grpc.Status;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/**
 * A token for a stream's notices, which leave from threads where the credentials may know no user.
 * It is fetched wherever gRPC fetches the call's own, which the server may take only once.
 */
final class SpareToken extends CallCredentials {
  private final CompletableFuture<Consumer<MetadataApplier>> fetched = new CompletableFuture<>();
  private final AtomicBoolean unused = new AtomicBoolean(true);

  private SpareToken() {}

  /** Credentials for a call, which give {@code onFetch} a spare each time that they are asked. */
  static CallCredentials beside(
      CallCredentials credentials, MethodDescriptor<?, ?> notices, Consumer<SpareToken> onFetch) {
    return new CallCredentials() {
      @Override
      public void applyRequestMetadata(RequestInfo call, Executor executor, MetadataApplier to) {
        SpareToken spare = new SpareToken();
        onFetch.accept(spare);
        credentials.applyRequestMetadata(call, executor, to);
        spare.fetch(credentials, new NoticeInfo(call, notices), executor);
      }
    };
  }

  /** True only once. */
  boolean claim() {
    return unused.getAndSet(false);
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored")
  public void applyRequestMetadata(RequestInfo notice, Executor executor, MetadataApplier to) {
    fetched.thenAccept(outcome -> outcome.accept(to));
  }

  private void fetch(CallCredentials credentials, RequestInfo notice, Executor executor) {
    MetadataApplier keeper =
        new MetadataApplier() {
          @Override
          public void apply(Metadata headers) {
            Metadata token = Headers.copy(headers);
            fetched.complete(to -> to.apply(token));
          }

          @Override
          public void fail(Status status) {
            fetched.complete(to -> to.fail(status));
          }
        };
    try {
      credentials.applyRequestMetadata(notice, executor, keeper);
    } catch (RuntimeException e) {
      keeper.fail(Status.UNAUTHENTICATED.withCause(e));
    }
  }

  private static final class NoticeInfo extends RequestInfo {
    private final RequestInfo call;
    private final MethodDescriptor<?, ?> method;

    NoticeInfo(RequestInfo call, MethodDescriptor<?, ?> method) {
      this.call = call;
      this.method = method;
    }

    @Override
    public MethodDescriptor<?, ?> getMethodDescriptor() {
      return method;
    }

    @Override
    public CallOptions getCallOptions() {
      return call.getCallOptions();
    }

    @Override
    public SecurityLevel getSecurityLevel() {
      return call.getSecurityLevel();
    }

    @Override
    public String getAuthority() {
      return call.getAuthority();
    }

    @Override
    public Attributes getTransportAttrs() {
      return call.getTransportAttrs();
    }
  }
}
