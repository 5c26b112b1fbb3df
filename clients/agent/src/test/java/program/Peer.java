package program;

import java.io.EOFException;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Random;

/**
 * Takes and drops tokens, and talks on named lines. Each byte tells its place in the stream, which
 * the reader checks.
 */
public final class Peer {
  private static final int PERIOD = 251;

  private final Map<String, Line.Listener> listeners = new HashMap<>();
  private final Map<String, Line> lines = new HashMap<>();
  private final Map<Line, Long> sent = new IdentityHashMap<>();
  private final Map<Line, Long> received = new IdentityHashMap<>();

  public static void main(String[] arguments) throws IOException {
    Orders.serve(new Peer()::obey);
  }

  static void take(String token) {}

  static void drop(String token) {}

  private void obey(String[] words) throws Exception {
    String subject = words[1];
    Line line = lines.get(subject);
    switch (words[0]) {
      case "take" -> take(subject);
      case "drop" -> drop(subject);
      case "listen" -> listeners.put(subject, listen(words[2], address(subject)));
      case "accept" -> lines.put(subject, listeners.get(words[2]).accept());
      case "connect" -> lines.put(subject, connect(words[3], address(words[2])));
      case "send" -> line.write(next(line, Integer.parseInt(words[2])));
      case "offer" -> sent.put(line, (long) line.offer(next(line, Integer.parseInt(words[2]))));
      case "fill" -> line.write(next(line, (int) (Long.parseLong(words[2]) - sent.get(line))));
      case "ping", "pong" -> volley(line, words[0].equals("ping"), Integer.parseInt(words[2]));
      case "scatter" -> scatter(line, Integer.parseInt(words[2]));
      case "poll" -> {
        while (line.available() != Integer.parseInt(words[2])) {
          Thread.sleep(1);
        }
      }
      case "trickle" -> trickle(line, Integer.parseInt(words[2]));
      case "sendfile" -> sendFile(line, Integer.parseInt(words[2]));
      case "receive" -> receive(line, Integer.parseInt(words[2]));
      case "shutdown" -> line.shutdownOutput();
      case "close" -> line.close();
      case "reset" -> {
        line.socket().setSoLinger(true, 0);
        line.close();
      }
      case "inline" -> line.socket().setOOBInline(true);
      case "urge" -> line.socket().sendUrgentData(next(line, 1)[0]);
      case "udp" -> new DatagramSocket(address(subject)).close();
      default -> throw new IllegalArgumentException(words[0]);
    }
  }

  private static InetSocketAddress address(String port) {
    return new InetSocketAddress("127.0.0.1", Integer.parseInt(port));
  }

  private static Line.Listener listen(String transport, InetSocketAddress at) throws Exception {
    return transport.startsWith("netty")
        ? NettyLine.listen(transport, at)
        : JdkLines.listen(transport, at);
  }

  private static Line connect(String transport, InetSocketAddress to) throws Exception {
    return transport.startsWith("netty")
        ? NettyLine.connect(transport, to)
        : JdkLines.connect(transport, to);
  }

  private byte[] next(Line line, int count) {
    long start = sent.merge(line, (long) count, Long::sum) - count;
    byte[] bytes = new byte[count];
    for (int i = 0; i < count; i++) {
      bytes[i] = (byte) ((start + i) % PERIOD);
    }
    return bytes;
  }

  private void trickle(Line line, int count) throws Exception {
    for (int i = 0; i < count; i++) {
      line.write(next(line, 1));
    }
  }

  private void volley(Line line, boolean begins, int rounds) throws Exception {
    for (int turn = 0; turn < 2 * rounds; turn++) {
      if (turn % 2 == 0 == begins) {
        line.write(next(line, 3));
      } else {
        receive(line, 3);
      }
    }
  }

  /** Sends so many bytes, in writes of every order of size. */
  private void scatter(Line line, int count) throws Exception {
    var random = new Random(count);
    for (int left = count; left > 0; ) {
      int size = Math.min(left, size(random));
      line.write(next(line, size));
      left -= size;
    }
  }

  private static int size(Random random) {
    return 1 + random.nextInt(1 << random.nextInt(18));
  }

  private void sendFile(Line line, int count) throws Exception {
    Path file = Files.write(Files.createTempFile("peer-", ""), next(line, count));
    try {
      line.sendFile(file);
    } finally {
      Files.delete(file);
    }
  }

  private void receive(Line line, int count) throws Exception {
    var random = new Random(count);
    long at = received.getOrDefault(line, 0L);
    for (long end = at + count; at < end; ) {
      byte[] bytes = new byte[(int) Math.min(end - at, size(random))];
      int read = line.read(bytes);
      if (read < 0) {
        throw new EOFException();
      }
      for (int i = 0; i < read; i++, at++) {
        if (bytes[i] != (byte) (at % PERIOD)) {
          throw new IllegalStateException("a wrong byte at " + at);
        }
      }
    }
    received.put(line, at);
  }
}
