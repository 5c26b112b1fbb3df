package io.cutwatch.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutwatch.probe.Flag;
import io.cutwatch.probe.KeyedFlag;
import io.cutwatch.probe.Probe;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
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
import org.jspecify.annotations.Nullable;

/**
 * One process of the watched program. It chatters with its peers over UDP and passes tokens, whose
 * holder raises a flag. A {@code lock} token is sometimes passed on before its flag is lowered; the
 * others never are, so each of their handoffs is a near miss.
 */
public final class Application {
  private static final long TICK_NANOS = 1_000_000;
  private static final long SILENCE_NANOS = 300_000_000;
  private static final int TICKS_PER_TOKEN = 100;
  private static final int HOPS = 8;

  private record Token(String flag, String key, int hops) {}

  private final Probe probe;
  private final String life;
  private final DiaryWriter diary;
  private final Random random;
  private final DatagramChannel socket = DatagramChannel.open();
  private final ByteBuffer datagram = ByteBuffer.allocate(8192);
  private final Map<SocketAddress, Long> lastHeard = new LinkedHashMap<>();
  private final Map<String, Flag> flags = new HashMap<>();
  private final Map<String, KeyedFlag> keyedFlags = new HashMap<>();
  private final Queue<Token> tokens = new ArrayDeque<>();

  /** Null unless the scenario asks for them. An earlier release's probe lacks their calls. */
  private final @Nullable Payments payments;

  private boolean usurps;
  private long garblesUntilMicros;

  private Application(Probe probe, String life, String diaryFile, long seed, boolean pays)
      throws IOException {
    this.probe = probe;
    this.life = life;
    diary = new DiaryWriter(life, diaryFile);
    random = new Random(seed);
    List.of("busy", "baton", "lead").forEach(flag -> flags.put(flag, probe.flag(flag)));
    List.of("lock", "safe", Watches.OWNS)
        .forEach(flag -> keyedFlags.put(flag, probe.keyedFlag(flag)));
    payments = pays ? new Payments(probe, diary, random) : null;
    socket.bind(loopback(0)).configureBlocking(false);
  }

  /**
   * Takes a name, a life, a diary, a seed, the seconds to wait before it declares its flags,
   * whether it makes payments, and peers' ports. Prints its port, and obeys stdin.
   */
  public static void main(String[] args) throws IOException, InterruptedException {
    Probe probe = Probe.open(args[0]);
    Time.pass(Integer.parseInt(args[4]));
    Application application =
        new Application(
            probe, args[1], args[2], Long.parseLong(args[3]), Boolean.parseBoolean(args[5]));
    for (int i = 6; i < args.length; i++) {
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
      if (payments != null) {
        payments.tick(tick);
        if (tick % Payments.TICKS_PER_PAYMENT == 0) {
          tokens.add(new Token("pay", life + "." + tick, Payments.HOPS));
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
      diary.call("send " + diary.nextLine(), () -> stamp.append(probe.stampText()));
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
      diary.call("alive", () -> probe.acceptText(words[1]));
    }
    return !order.equals("exit");
  }

  private void use(Token token) throws IOException {
    if (payments != null && token.flag().equals("pay")) {
      payments.handle(token.key(), token.hops(), () -> pass(token));
      return;
    }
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
    String id = diary.nextLine();
    byte[] text = (id + " " + body).getBytes(UTF_8);
    datagram.clear().put((byte) text.length).put(text);
    diary.call("send " + id, () -> probe.stamp(datagram));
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
      diary.call((garbled ? "garbled " : "recv ") + words[0], () -> probe.accept(datagram));
      if (!words[1].equals("chat")) {
        tokens.add(new Token(words[1], words[2], Integer.parseInt(words[3])));
      }
    }
  }

  private void set(String flag, String key, boolean value) throws IOException {
    Flag plain = flags.get(flag);
    KeyedFlag keyed = keyedFlags.get(flag);
    String what = "set " + flag + " " + key + " " + value;
    if (plain != null) {
      diary.change(what, note -> plain.set(value, note));
    } else if (keyed != null) {
      diary.change(what, note -> keyed.set(key, value, note));
    }
  }

  private static SocketAddress loopback(int port) {
    return new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
  }
}
