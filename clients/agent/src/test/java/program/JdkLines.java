package program;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.AsynchronousServerSocketChannel;
import java.nio.channels.AsynchronousSocketChannel;
import java.nio.channels.FileChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import javax.net.ssl.SSLServerSocketFactory;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;

/** The JDK's transports: socket, tls, nio and async. */
final class JdkLines {
  private JdkLines() {}

  static Line.Listener listen(String transport, InetSocketAddress address) throws IOException {
    switch (transport) {
      case "nio" -> {
        var server = ServerSocketChannel.open().bind(address);
        return () -> new Selecting(server.accept());
      }
      case "async" -> {
        var server = AsynchronousServerSocketChannel.open().bind(address);
        return () -> new Asynchronous(server.accept().get());
      }
      default -> {
        ServerSocket server =
            transport.equals("tls")
                ? SSLServerSocketFactory.getDefault().createServerSocket()
                : new ServerSocket();
        server.bind(address);
        return () -> Blocking.of(server.accept());
      }
    }
  }

  static Line connect(String transport, InetSocketAddress address) throws Exception {
    switch (transport) {
      case "nio" -> {
        return new Selecting(SocketChannel.open(address));
      }
      case "async" -> {
        var channel = AsynchronousSocketChannel.open();
        channel.connect(address).get();
        return new Asynchronous(channel);
      }
      default -> {
        Socket socket =
            transport.equals("tls") ? SSLSocketFactory.getDefault().createSocket() : new Socket();
        socket.connect(address);
        return Blocking.of(socket);
      }
    }
  }

  private record Blocking(Socket socket) implements Line {
    static Blocking of(Socket socket) throws IOException {
      socket.setTcpNoDelay(true);
      if (socket instanceof SSLSocket secure) {
        secure.startHandshake();
      }
      return new Blocking(socket);
    }

    @Override
    public void write(byte[] bytes) throws IOException {
      socket.getOutputStream().write(bytes);
    }

    @Override
    public int read(byte[] into) throws IOException {
      return socket.getInputStream().read(into);
    }

    @Override
    public void close() throws IOException {
      socket.close();
    }

    @Override
    public void shutdownOutput() throws IOException {
      socket.shutdownOutput();
    }

    @Override
    public int available() throws IOException {
      return socket.getInputStream().available();
    }
  }

  /** It never blocks in a read or a write, and gathers and scatters. */
  private record Selecting(SocketChannel channel) implements Line {
    Selecting(SocketChannel channel) {
      this.channel = channel;
      try {
        channel.configureBlocking(false);
      } catch (IOException e) {
        throw new IllegalStateException(e);
      }
    }

    private static ByteBuffer[] halves(byte[] bytes) {
      int half = bytes.length / 2;
      return new ByteBuffer[] {
        ByteBuffer.wrap(bytes, 0, half), ByteBuffer.wrap(bytes, half, bytes.length - half)
      };
    }

    private void await(int operation) throws IOException {
      try (Selector selector = Selector.open()) {
        channel.register(selector, operation);
        selector.select();
      }
    }

    @Override
    public void write(byte[] bytes) throws IOException {
      ByteBuffer[] halves = halves(bytes);
      while (halves[1].hasRemaining()) {
        await(SelectionKey.OP_WRITE);
        channel.write(halves);
      }
    }

    @Override
    public int available() throws IOException {
      return channel.socket().getInputStream().available();
    }

    @Override
    public int offer(byte[] bytes) throws IOException {
      return channel.write(ByteBuffer.wrap(bytes));
    }

    @Override
    public void sendFile(Path path) throws IOException {
      try (FileChannel file = FileChannel.open(path)) {
        for (long sent = 0; sent < file.size(); ) {
          await(SelectionKey.OP_WRITE);
          sent += file.transferTo(sent, file.size() - sent, channel);
        }
      }
    }

    @Override
    public int read(byte[] into) throws IOException {
      await(SelectionKey.OP_READ);
      return (int) channel.read(halves(into));
    }

    @Override
    public void close() throws IOException {
      channel.close();
    }

    @Override
    public void shutdownOutput() throws IOException {
      channel.shutdownOutput();
    }
  }

  private record Asynchronous(AsynchronousSocketChannel channel) implements Line {
    @Override
    public void write(byte[] bytes) throws Exception {
      for (ByteBuffer rest = ByteBuffer.wrap(bytes); rest.hasRemaining(); ) {
        channel.write(rest).get();
      }
    }

    @Override
    public int read(byte[] into) throws Exception {
      return channel.read(ByteBuffer.wrap(into)).get();
    }

    @Override
    public void close() throws IOException {
      channel.close();
    }

    @Override
    public void shutdownOutput() throws IOException {
      channel.shutdownOutput();
    }
  }
}
