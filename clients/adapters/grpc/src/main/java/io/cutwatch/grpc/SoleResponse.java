package io.cutwatch.grpc;

import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import java.net.InetSocketAddress;
import java.net.SocketAddress;

/**
 * The header by which a server says that its one response leaves only as the call closes. The
 * trailers' stamp is then the response's, so the client waits for them: they are right behind it.
 */
final class SoleResponse {
  private static final Metadata.Key<byte[]> KEY = Headers.binaryKey("cutwatch-at-close");

  /** Before this release of grpc-java 1, each response was flushed at once. */
  private static final int FIRST_RELEASE_THAT_WAITS = 48;

  private static final boolean GRPC_WAITS = release() >= FIRST_RELEASE_THAT_WAITS;

  private SoleResponse() {}

  static void announce(ServerCall<?, ?> call, Metadata headers) {
    headers.discardAll(KEY);
    if (GRPC_WAITS
        && call.getMethodDescriptor().getType().serverSendsOneMessage()
        && isOnASocket(call)) {
      headers.put(KEY, new byte[] {1});
    }
  }

  /** Removes the header, as {@link Headers#takeStamp} does its own. */
  static boolean leavesAtClose(Metadata headers) {
    return headers.removeAll(KEY) != null;
  }

  /** The in-process transport has no buffer to flush. */
  private static boolean isOnASocket(ServerCall<?, ?> call) {
    SocketAddress client = call.getAttributes().get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR);
    return client instanceof InetSocketAddress
        || (client != null && client.getClass().getName().endsWith("DomainSocketAddress"));
  }

  /** Only gRPC's core knows it, since a jar that bundles gRPC has a manifest of its own. */
  private static int release() {
    try {
      String agent =
          (String)
              Class.forName(ServerCall.class.getPackageName() + ".internal.GrpcUtil")
                  .getMethod("getGrpcUserAgent", String.class, String.class)
                  .invoke(null, "any", null);
      return Integer.parseInt(agent.replaceFirst(".*/1\\.(\\d+).*", "$1"));
    } catch (ReflectiveOperationException | NumberFormatException e) {
      return FIRST_RELEASE_THAT_WAITS; // Every release before it has the method.
    }
  }
}
