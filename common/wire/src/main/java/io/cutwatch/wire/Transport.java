package io.cutwatch.wire;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cutwatch.model.BadInputException;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import java.net.InetSocketAddress;
import java.security.cert.CertificateException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import javax.net.ssl.SSLEngine;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Links over TCP, with TLS if there is a credential, and the one thread that handles them all. When
 * many have been accepted, further threads may read, decrypt and decode for it.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Failures end in Handler.closed, or are logged.
public final class Transport implements Link.Dialer, Loop, AutoCloseable {
  public static final int MAX_FRAME_BYTES = 8 << 20;

  private static final Logger LOG = LoggerFactory.getLogger(Transport.class);
  private static final int LIVENESS_MILLIS = 1_000;
  private static final int CLOSE_MILLIS = 5_000;
  private static final int CONNECT_MILLIS = 2_000;

  /** About as many as one thread completes in a second, so that none is given up half done. */
  static final int MAX_HANDSHAKES = 64;

  private static final WriteBufferWaterMark QUEUED_BYTES =
      new WriteBufferWaterMark(128 << 10, 256 << 10);

  /** Netty's default allocator keeps freeing and allocating memory for frames of a page's size. */
  private static final ByteBufAllocator BUFFERS = PooledByteBufAllocator.DEFAULT;

  /** Up to so many links, reading them costs the transport's thread less than hand-offs would. */
  static final int MAX_OWN_LINKS = 64;

  /** Gives each accepted link a thread. Netty asks on the transport's own. */
  private final class Threads extends MultiThreadIoEventLoopGroup {
    Threads(int count, String name) {
      super(count, new DefaultThreadFactory(name, true), NioIoHandler.newFactory());
    }

    @Override
    public IoEventLoop next() {
      if (links.size() < MAX_OWN_LINKS || executorCount() == 1) {
        return (IoEventLoop) loop;
      }
      IoEventLoop next = super.next();
      return next.equals(loop) ? super.next() : next;
    }
  }

  private final @Nullable Credential credential;
  private final EventLoopGroup group;
  private final EventLoop loop;
  private final Map<EventExecutor, LinkThread> threads = new LinkedHashMap<>();
  private final LinkThread own;
  private final List<TcpLink> links = new ArrayList<>();
  private final ExecutorService lookups;
  private final ExecutorService handshakeWork;
  private final Set<InetSocketAddress> refused = new HashSet<>();
  private final AtomicInteger handshakes = new AtomicInteger();

  public Transport(String threadName, @Nullable Credential credential) {
    this(threadName, credential, 0);
  }

  /** Each of the further threads starts only when it is given a link. */
  public Transport(String threadName, @Nullable Credential credential, int furtherThreads) {
    this.credential = credential;
    group = new Threads(1 + furtherThreads, threadName);
    loop = (EventLoop) group.iterator().next();
    group.forEach(each -> threads.put(each, new LinkThread(this, each.equals(loop))));
    own = threadOf(loop);
    lookups = Executors.newCachedThreadPool(new DefaultThreadFactory(threadName + "-lookup", true));
    handshakeWork =
        Executors.newSingleThreadExecutor(new DefaultThreadFactory(threadName + "-tls", true));
    after(LIVENESS_MILLIS, this::checkLiveness);
  }

  private LinkThread threadOf(EventLoop eventLoop) {
    return Objects.requireNonNull(threads.get(eventLoop));
  }

  /**
   * One timer for all links, since each link's own would wake the thread, and follow each write.
   */
  private void checkLiveness() {
    links.removeIf(TcpLink::isClosed);
    links.forEach(TcpLink::checkLiveness);
    after(LIVENESS_MILLIS, this::checkLiveness);
  }

  /**
   * Returns the address that it listens on. A handler must hold each link to its {@link
   * Link#bearer}. Call it from any thread but the transport's.
   */
  public Address listen(Address address, Function<Link, Link.Handler> accept) {
    Credential.requireBeyondLoopback(address, credential);
    ChannelFuture bound =
        new ServerBootstrap()
            .group(loop, group)
            .channel(NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childHandler(
                new ChannelInitializer<Channel>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    if (credential == null) {
                      openForOwnUser(channel, accept);
                    } else if (handshakes.get() < MAX_HANDSHAKES) {
                      open(channel, accept);
                    } else {
                      // Turning a caller away costs next to nothing, and it will dial again.
                      channel.close();
                    }
                  }
                })
            .bind(address.resolve())
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new BadInputException("cannot listen on " + address + ": " + bound.cause());
    }
    return new Address(
        address.host(), ((InetSocketAddress) bound.channel().localAddress()).getPort());
  }

  private void openForOwnUser(Channel accepted, Function<Link, Link.Handler> accept) {
    accepted.config().setAutoRead(false);
    LocalCallers.identify(accepted.localAddress(), accepted.remoteAddress())
        .thenAcceptAsync(
            caller -> {
              if (caller == LocalCallers.Identity.TRUSTED && accepted.isOpen()) {
                accepted.config().setAutoRead(true);
                open(accepted, accept);
              } else {
                accepted.close();
              }
            },
            accepted.eventLoop())
        .exceptionally(
            failure -> {
              if (!group.isShuttingDown()) {
                LOG.error("Cannot open a link", failure);
                accepted.close();
              }
              return null;
            });
  }

  private void open(Channel accepted, Function<Link, Link.Handler> accept) {
    LinkThread thread = threadOf(accepted.eventLoop());
    TcpLink link = new TcpLink(own.codec, thread);
    configure(accepted, link, false);
    thread.toOwner(() -> attach(link, accepted, accept.apply(link)));
  }

  /** Call it on the transport's thread. */
  @Override
  public Link dial(Address address, Link.Handler handler) {
    TcpLink link = new TcpLink(own.codec, own);
    // A slow name lookup for one dead node must not hold up the links to the others.
    lookups.execute(
        () -> {
          InetSocketAddress resolved = address.resolve();
          execute(() -> connect(resolved, link, handler));
        });
    return link;
  }

  private void connect(InetSocketAddress address, TcpLink link, Link.Handler handler) {
    boolean allowed =
        !address.isUnresolved() && (credential != null || address.getAddress().isLoopbackAddress());
    if (!allowed) {
      String why = address.isUnresolved() ? "no such host" : "only loopback needs no credential";
      warnOnce(address, why);
    }
    if (allowed && !link.isClosed()) {
      Channel channel =
          new Bootstrap()
              .group(loop)
              .channel(NioSocketChannel.class)
              .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_MILLIS)
              .handler(
                  new ChannelInitializer<Channel>() {
                    @Override
                    protected void initChannel(Channel channel) {
                      configure(channel, link, true);
                      warnIfRefused(channel, address);
                    }
                  })
              .connect(address)
              .channel();
      if (channel.isRegistered()) {
        attach(link, channel, handler);
        return;
      }
    }
    link.close();
    handler.closed();
  }

  private void warnIfRefused(Channel channel, InetSocketAddress address) {
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    if (tls != null) {
      tls.handshakeFuture()
          .addListener(
              done -> {
                if (done.isSuccess()) {
                  refused.remove(address);
                } else if (done.cause().getCause() instanceof CertificateException cause) {
                  warnOnce(
                      address, "it seems to have another credential (" + cause.getMessage() + ")");
                }
              });
    }
  }

  private void warnOnce(InetSocketAddress address, String why) {
    if (refused.add(address)) {
      LOG.warn("Cannot connect to {}: {}", address, why);
    }
  }

  private void attach(TcpLink link, Channel channel, Link.Handler handler) {
    links.add(link);
    link.attach(channel, handler);
  }

  private void configure(Channel channel, TcpLink link, boolean client) {
    channel.config().setWriteBufferWaterMark(QUEUED_BYTES);
    channel.config().setRecvByteBufAllocator(threadOf(channel.eventLoop()).reads);
    channel.config().setAllocator(BUFFERS);

    if (credential != null) {
      SSLEngine engine = credential.sslContextForIssuedClients().createSSLEngine();
      link.identifyBy(engine, credential);
      engine.setUseClientMode(client);
      engine.setNeedClientAuth(true);
      engine.setEnabledProtocols(new String[] {Credential.PROTOCOL});
      // A handshake takes milliseconds of arithmetic, for which open links must not wait.
      SslHandler tls = new SslHandler(engine, handshakeWork);
      if (!client) {
        handshakes.incrementAndGet();
        tls.handshakeFuture().addListener(done -> handshakes.decrementAndGet());
      }
      channel.pipeline().addLast(tls);
    }
    int header = Integer.BYTES;
    channel
        .pipeline()
        .addLast(new LengthFieldBasedFrameDecoder(MAX_FRAME_BYTES, 0, header, 0, header), link);
  }

  /** Runs a task on the transport's thread, unless it has been closed. */
  @Override
  public void execute(Runnable task) {
    try {
      loop.execute(task);
    } catch (RejectedExecutionException e) {
      LOG.debug("Dropping a task, since the transport is closed");
    }
  }

  /** As {@link #execute}, after a delay. */
  @Override
  public void after(long millis, Runnable task) {
    if (!loop.isShuttingDown()) {
      loop.schedule(() -> runLogged(task), millis, MILLISECONDS);
    }
  }

  /** A scheduled task's failure would otherwise end unseen in its future. */
  private static void runLogged(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | Error e) {
      LOG.error("A task has failed", e);
    }
  }

  /** Closes every link, and returns once the thread has ended. */
  @Override
  public synchronized void close() {
    boolean first = !group.isShuttingDown();
    group.shutdownGracefully(0, CLOSE_MILLIS, MILLISECONDS).awaitUninterruptibly();
    if (first) {
      threads.values().forEach(LinkThread::close);
    }
    lookups.shutdown();
    handshakeWork.shutdownNow();
  }
}
