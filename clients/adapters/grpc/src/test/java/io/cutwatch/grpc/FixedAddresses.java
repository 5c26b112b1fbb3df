package io.cutwatch.grpc;

import io.grpc.EquivalentAddressGroup;
import io.grpc.NameResolver;
import io.grpc.NameResolverProvider;
import io.grpc.Server;
import java.net.URI;
import java.util.List;

/** Resolves one scheme to the test's servers, so that a channel can balance over them. */
final class FixedAddresses extends NameResolverProvider {
  private final String scheme;
  private final List<EquivalentAddressGroup> addresses;

  FixedAddresses(String scheme, List<Server> servers) {
    this.scheme = scheme;
    this.addresses =
        servers.stream().map(s -> new EquivalentAddressGroup(s.getListenSockets().get(0))).toList();
  }

  @Override
  public NameResolver newNameResolver(URI target, NameResolver.Args arguments) {
    return new NameResolver() {
      @Override
      public String getServiceAuthority() {
        return "127.0.0.1";
      }

      @Override
      @SuppressWarnings("deprecation") // The oldest gRPC has no other way.
      public void start(Listener2 listener) {
        listener.onResult(ResolutionResult.newBuilder().setAddresses(addresses).build());
      }

      @Override
      public void shutdown() {}
    };
  }

  @Override
  public String getDefaultScheme() {
    return scheme;
  }

  @Override
  protected boolean isAvailable() {
    return true;
  }

  @Override
  protected int priority() {
    return 0;
  }
}
