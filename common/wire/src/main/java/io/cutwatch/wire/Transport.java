package io.cutwatch.wire;

import io.cutwatch.os.Daemons;
import java.net.InetSocketAddress;
import java.security.cert.CertificateException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Links over TCP, with TLS if there is a credential, and the one thread that handles them all. */
public final class Transport implements Link.Dialer, Loop, AutoCloseable {
  public static final int MAX_FRAME_BYTES = 8 << 20;

  private static final Logger LOG = LoggerFactory.getLogger(Transport.class);
  private static final int LIVENESS_MILLIS = 1_000;
  private static final int LATEST_LIVENESS_MILLIS = 1_100;

  private final EventLoop loop;
  private final ExecutorService lookups;
  private final ExecutorService handshakeWork;
  private final TcpLink.Shared shared;
  private final List<TcpLink> links = new ArrayList<>();
  private final Set<Address> refused = new HashSet<>();

  public Transport(String threadName, @Nullable Credential credential) {
    loop = new EventLoop(threadName);
    lookups = Executors.newCachedThreadPool(Daemons.named("lookup"));
    handshakeWork = Executors.newSingleThreadExecutor(Daemons.named("tls"));
    shared = new TcpLink.Shared(loop, new Buffers(credential != null), credential, handshakeWork);
    loop.execute(this::checkLiveness);
  }

  /** One timer for all links, since each link's own would wake the thread. */
  private void checkLiveness() {
    loop.between(LIVENESS_MILLIS, LATEST_LIVENESS_MILLIS, this::checkLiveness);
    links.removeIf(TcpLink::isClosed);
    links.forEach(TcpLink::checkLiveness);
  }

  /**
   * Returns the address that it listens on. A handler must hold each link to its {@link
   * Link#bearer}. Any thread may call it.
   */
  public Address listen(Address address, Function<Link, Link.Handler> accept) {
    Credential.requireBeyondLoopback(address, shared.credential());
    return new Listener(address, shared, accept, links::add).address;
  }

  /** Call it on the transport's thread. */
  @Override
  public Link dial(Address address, Link.Handler handler) {
    TcpLink link = new TcpLink(shared, failure -> settled(address, failure));
    link.handleBy(handler);
    links.add(link);
    // A slow name lookup for one dead node must not hold up the links to the others.
    lookups.execute(
        () -> {
          InetSocketAddress resolved = address.resolve();
          execute(() -> connect(link, address, resolved));
        });
    return link;
  }

  private void connect(TcpLink link, Address address, InetSocketAddress resolved) {
    if (resolved.isUnresolved()) {
      warnOnce(address, "no such host");
      link.close();
    } else if (shared.credential() == null && !resolved.getAddress().isLoopbackAddress()) {
      warnOnce(address, "only loopback needs no credential");
      link.close();
    } else {
      link.connect(resolved);
    }
  }

  private void settled(Address address, @Nullable Throwable failure) {
    if (failure == null) {
      refused.remove(address);
    } else if (failure.getCause() instanceof CertificateException cause) {
      warnOnce(address, "it seems to have another credential (" + cause.getMessage() + ")");
    }
  }

  private void warnOnce(Address address, String why) {
    if (refused.add(address)) {
      LOG.warn("Cannot connect to {}: {}", address, why);
    }
  }

  /** Runs a task on the transport's thread, unless it has been closed. */
  @Override
  public void execute(Runnable task) {
    loop.execute(task);
  }

  /** As {@link #execute}, after a delay. */
  @Override
  public void after(long millis, Runnable task) {
    loop.after(millis, task);
  }

  @Override
  public void doze(long millis, Runnable task) {
    loop.doze(millis, task);
  }

  /** Closes every link, and returns once the thread has ended. */
  @Override
  public void close() {
    loop.close();
    lookups.shutdown();
    handshakeWork.shutdownNow();
  }
}
