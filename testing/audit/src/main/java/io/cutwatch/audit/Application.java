package io.cutwatch.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutwatch.probe.Flag;
import io.cutwatch.probe.KeyedFlag;
import io.cutwatch.probe.Probe;
import java.io.BufferedReader;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.locks.LockSupport;

/**
 * One process of the watched program. It chatters with its peers over UDP and passes tokens, whose
 * holder raises a flag. A {@code lock} token is sometimes passed on before its flag is lowered; the
 * others never are, so each of their handoffs is a near miss.
 *
 * <p>Its diary has a line for each probe call: {@code MICROS WHAT... NANOS_TAKEN}. The last field
 * is written after the call, so a diary that ends with a whole line leaves nothing in doubt.
 */
public final class Application {
  private static final long TICK_NANOS = 1_000_000;
  private static final long SILENCE_NANOS = 300_000_000;
  private static final int TICKS_PER_TOKEN = 100;
  private static final int HOPS = 8;

  private record Token(String flag, String key, int hops) {}

  private final Probe probe;
  private final String life;
  private final OutputStream diary;
  private final Random random;
  private final DatagramChannel socket = DatagramChannel.open();
  private final ByteBuffer datagram = ByteBuffer.allocate(8192);
  private final Map<SocketAddress, Long> lastHeard = new LinkedHashMap<>();
  private final Map<String, Flag> flags = new HashMap<>();
  private final Map<String, KeyedFlag> keyedFlags = new HashMap<>();
  private final Queue<Token> tokens = new ArrayDeque<>();
  private long lines;
  private boolean usurps;
  private long garblesUntilMicros;

  private Application(Probe probe, String life, String diaryFile, long seed) throws IOException {
    this.probe = probe;
    this.life = life;
    diary = new FileOutputStream(diaryFile);
    random = new Random(seed);
    List.of("busy", "baton", "lead").forEach(flag -> flags.put(flag, probe.flag(flag)));
    List.of("lock", "safe", Watches.OWNS)
        .forEach(flag -> keyedFlags.put(flag, probe.keyedFlag(flag)));
    socket.bind(loopback(0)).configureBlocking(false);
  }

  /**
   * Takes a name, a life, a diary, a seed, the seconds to wait before it declares its flags, and
   * peers' ports. Prints its port, and obeys stdin.
   */
  public static void main(String[] args) throws IOException, InterruptedException {
    Probe probe = Probe.open(args[0]);
    Time.pass(Integer.parseInt(args[4]));
    Application application = new Application(probe, args[1], args[2], Long.parseLong(args[3]));
    for (int i = 5; i < args.length; i++) {
      application.lastHeard.put(loopback(Integer.parseInt(args[i])), System.nanoTime());
    }
    System.out.println(application.socket.socket().getLocalPort());
    application.run(new BufferedReader(new InputStreamReader(System.in, UTF_8)));
  }

  private void run(BufferedReader orders) throws IOException {
    ProcessHandle parent = ProcessHandle.current().parent().orElseThrow();
    for (long tick = 0; !orders.ready() || obey(orders.readLine()); tick++) {
      receiveAll();
      send(new ArrayList<>(lastHeard.keySet()), "chat - 0");
      if (random.nextInt(5) == 0) {
        set("busy", "-", random.nextBoolean());
      }
      if (tick % TICKS_PER_TOKEN == 0) {
        tokens.add(new Token("lock", life + "." + tick, HOPS));
        tokens.add(new Token("safe", life + "." + tick, HOPS));
        if (!parent.isAlive()) {
          break;
        }
      }
      for (int held = tokens.size(); held > 0; held--) {
        use(tokens.remove());
      }
      LockSupport.parkNanos(TICK_NANOS);
    }
    probe.close();
  }

  private boolean obey(String order) throws IOException {
    String[] words = order.split(" ", -1);
    if (order.equals("baton")) {
      tokens.add(new Token("baton", "-", Integer.MAX_VALUE));
      tokens.add(new Token("lead", "-", Integer.MAX_VALUE));
    } else if (order.equals("usurp")) {
      usurps = true;
      set("lead", "-", true);
    } else if (order.equals("stamp")) {
      StringBuilder stamp = new StringBuilder();
      call("send " + nextLine(), () -> stamp.append(probe.stampText()));
      System.out.println(stamp);
    } else if (words[0].equals("claim")) {
      set(words[1], words[2], true);
      set(words[1], words[2], false);
    } else if (words[0].equals("own")) {
      set(Watches.OWNS, words[1], Boolean.parseBoolean(words[2]));
      System.out.println();
    } else if (words[0].equals("garble")) {
      garblesUntilMicros = Time.micros() + Long.parseLong(words[1]);
    } else if (words[0].equals("accept-foreign")) {
      call("alive", () -> probe.acceptText(words[1]));
    }
    return !order.equals("exit");
  }

  private void use(Token token) throws IOException {
    // A process that only relays a token still orders its holders.
    boolean holds = random.nextInt(4) > 0 && !(usurps && token.flag().equals("lead"));
    boolean cheats = token.flag().equals("lock") && random.nextInt(8) == 0;
    if (holds) {
      set(token.flag(), token.key(), true);
    }
    if (cheats) {
      pass(token);
    }
    if (holds) {
      set(token.flag(), token.key(), false);
    }
    if (!cheats) {
      pass(token);
    }
  }

  private void pass(Token token) throws IOException {
    long now = System.nanoTime();
    List<SocketAddress> awake = new ArrayList<>(lastHeard.keySet());
    awake.removeIf(peer -> now - lastHeard.getOrDefault(peer, now) > SILENCE_NANOS);
    if (token.hops() > 0) {
      send(awake, token.flag() + " " + token.key() + " " + (token.hops() - 1));
    }
  }

  private void send(List<SocketAddress> candidates, String body) throws IOException {
    if (candidates.isEmpty()) {
      return;
    }
    String id = nextLine();
    byte[] text = (id + " " + body).getBytes(UTF_8);
    datagram.clear().put((byte) text.length).put(text);
    call("send " + id, () -> probe.stamp(datagram));
    socket.send(datagram.flip(), candidates.get(random.nextInt(candidates.size())));
  }

  private void receiveAll() throws IOException {
    SocketAddress sender;
    while ((sender = socket.receive(datagram.clear())) != null) {
      lastHeard.put(sender, System.nanoTime());
      byte[] text = new byte[datagram.flip().get()];
      datagram.get(text);
      String[] words = new String(text, UTF_8).split(" ", -1);
      boolean garbled = Time.micros() < garblesUntilMicros;
      if (garbled) {
        int at = datagram.position() + random.nextInt(datagram.remaining());
        datagram.put(at, (byte) (datagram.get(at) ^ (1 << random.nextInt(Byte.SIZE))));
      }
      call((garbled ? "garbled " : "recv ") + words[0], () -> probe.accept(datagram));
      if (!words[1].equals("chat")) {
        tokens.add(new Token(words[1], words[2], Integer.parseInt(words[3])));
      }
    }
  }

  /** The note names the diary's line, so that a reported interval can be traced to it. */
  private void set(String flag, String key, boolean value) throws IOException {
    String note = nextLine();
    Flag plain = flags.get(flag);
    KeyedFlag keyed = keyedFlags.get(flag);
    String what = "set " + flag + " " + key + " " + value;
    if (plain != null) {
      call(what, () -> plain.set(value, note));
    } else if (keyed != null) {
      call(what, () -> keyed.set(key, value, note));
    }
  }

  private String nextLine() {
    return life + ":" + lines;
  }

  private void call(String what, Runnable call) throws IOException {
    lines++;
    diary.write((Time.micros() + " " + what).getBytes(UTF_8));
    long start = System.nanoTime();
    call.run();
    long taken = System.nanoTime() - start;
    diary.write((" " + taken + "\n").getBytes(UTF_8));
  }

  private static SocketAddress loopback(int port) {
    return new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
  }
}
