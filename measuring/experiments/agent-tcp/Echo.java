import io.cutwatch.probe.Probe;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;

/**
 * A server that does nothing but read and write, and clients that saturate it.
 *
 * <p>Echo server PORT, or Echo client PORT and the arguments of {@link Slices}. With -Dframed=true,
 * both ends use {@link Framing}. With -Dshort=true, each request has a connection of its own.
 */
final class Echo {
  private static final int MESSAGE_BYTES = 100;
  private static final int CLIENT_THREADS = 4;
  private static final int CONNECTIONS_OF_EACH = 16;
  private static final boolean IS_SHORT = Boolean.getBoolean("short");
  private static final Probe PROBE =
      Boolean.getBoolean("framed") ? Probe.open("echo-" + ProcessHandle.current().pid()) : null;

  private final SocketChannel channel;
  private final Framing framing;

  private Echo(SocketChannel channel) throws IOException {
    this.channel = channel.setOption(StandardSocketOptions.TCP_NODELAY, true);
    framing = PROBE == null ? null : new Framing(PROBE, channel);
  }

  public static void main(String[] arguments) throws Exception {
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), Integer.parseInt(arguments[1]));
    if (arguments[0].equals("server")) {
      listen(address);
    } else {
      var slices = new Slices(arguments, 2);
      for (int i = 0; i < CLIENT_THREADS; i++) {
        new Thread(() -> load(address, slices)).start();
      }
      slices.report();
    }
  }

  private int read(ByteBuffer into) throws IOException {
    return framing == null ? channel.read(into) : framing.read(into);
  }

  private void write(ByteBuffer bytes) throws IOException {
    while (bytes.hasRemaining()) {
      int unused = framing == null ? channel.write(bytes) : framing.write(bytes);
    }
  }

  /** It has a thread for each of its cores. */
  private static void listen(InetSocketAddress address) throws IOException {
    ServerSocketChannel server = ServerSocketChannel.open().bind(address, 1000);
    Selector[] selectors = new Selector[Runtime.getRuntime().availableProcessors()];
    for (int i = 0; i < selectors.length; i++) {
      Selector selector = selectors[i] = Selector.open();
      new Thread(() -> serve(selector)).start();
    }
    for (int i = 0; ; i++) {
      SocketChannel client = server.accept();
      Selector selector = selectors[i % selectors.length];
      client.configureBlocking(false).register(selector, SelectionKey.OP_READ, new Echo(client));
      selector.wakeup();
    }
  }

  private static void serve(Selector selector) {
    ByteBuffer buffer = ByteBuffer.allocateDirect(4096);
    try {
      while (true) {
        selector.select();
        for (SelectionKey key : selector.selectedKeys()) {
          Echo client = (Echo) key.attachment();
          if (client.read(buffer.clear()) < 0) {
            client.channel.close();
            continue;
          }
          handle(client.channel.hashCode() & 63);
          client.write(buffer.flip());
        }
        selector.selectedKeys().clear();
      }
    } catch (IOException e) {
      throw new IllegalStateException(e);
    }
  }

  /** For a rule that acts on every request. */
  static void handle(int key) {}

  private static void load(InetSocketAddress address, Slices slices) {
    try {
      Echo[] lines = new Echo[CONNECTIONS_OF_EACH];
      for (int i = 0; i < lines.length; i++) {
        lines[i] = new Echo(SocketChannel.open(address));
      }
      ByteBuffer buffer = ByteBuffer.allocateDirect(MESSAGE_BYTES);
      for (Echo line : lines) {
        line.write(buffer.clear());
      }
      while (true) {
        slices.awaitTurn();
        for (int i = 0; i < lines.length; i++) {
          Echo line = lines[i];
          for (buffer.clear(); buffer.hasRemaining(); ) {
            line.read(buffer);
          }
          if (IS_SHORT) {
            line.channel.close();
            line = lines[i] = new Echo(SocketChannel.open(address));
          }
          line.write(buffer.flip());
        }
        slices.done.add(lines.length);
      }
    } catch (IOException e) {
      throw new IllegalStateException(e);
    }
  }
}
