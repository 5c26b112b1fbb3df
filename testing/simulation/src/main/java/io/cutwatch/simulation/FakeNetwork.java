package io.cutwatch.simulation;

import io.cutwatch.wire.Address;
import io.cutwatch.wire.Encoder;
import io.cutwatch.wire.Link;
import io.cutwatch.wire.Message;
import io.cutwatch.wire.MessageReader;
import io.cutwatch.wire.MessageWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Connections as TCP gives them, carrying the real encoding. Frames are delayed; they wait while
 * their direction is cut or their reader is paused; and those in flight are lost when a link is
 * reset. Each end learns of a close or a death on its own, and at worst only from the silence.
 */
final class FakeNetwork {
  interface Tap {
    void isDue(String from, String to, Message message);
  }

  private record Listener(Life life, Function<Link, Link.Handler> accept) {}

  private record Route(String from, String to) {}

  private static final long WATCH_MILLIS = 250;

  private final Timeline time;
  private final Random random;
  private final int maxDelayMillis;
  private final int windowBytes;
  private final long silenceMillis;
  private final Map<Address, Listener> listeners = new HashMap<>();
  private final Set<Route> cuts = new HashSet<>();
  private final Set<String> cannotDial = new HashSet<>();
  private final List<End> ends = new ArrayList<>();

  /** Hears of each frame just before it is delivered, and may still prevent that. */
  Tap tap = (from, to, message) -> {};

  FakeNetwork(Timeline time, Random random) {
    this.time = time;
    this.random = random;
    maxDelayMillis = 1 << random.nextInt(6);
    windowBytes = 16 << random.nextInt(10);
    silenceMillis = 500L + random.nextInt(4_500);
    watch();
  }

  void listen(Address address, Life life, Function<Link, Link.Handler> accept) {
    listeners.put(address, new Listener(life, accept));
  }

  Link.Dialer dialerOf(Life life) {
    return (address, handler) -> {
      End end = new End(life);
      end.handler = handler;
      time.after(delay(), () -> connect(end, listeners.get(address)));
      return end;
    };
  }

  private void connect(End client, @Nullable Listener listener) {
    if (listener == null
        || !listener.life().isAlive()
        || cannotDial.contains(client.life.machine)) {
      client.close();
    } else if (!client.closed && connects(client.life.machine, listener.life().machine)) {
      End server = new End(listener.life());
      server.other = client;
      client.other = server;
      server.handler = listener.accept().apply(server);
      client.transmit();
    }
  }

  void cut(String from, String to) {
    cuts.add(new Route(from, to));
  }

  void mend(String from, String to) {
    cuts.remove(new Route(from, to));
  }

  /** A store that cannot dial fetches nothing, but still takes new pages and follows the ledger. */
  void setCanDial(String machine, boolean can) {
    if (can) {
      cannotDial.remove(machine);
    } else {
      cannotDial.add(machine);
    }
  }

  void mendAll() {
    cannotDial.clear();
    cuts.clear();
  }

  boolean connects(String one, String other) {
    return carries(one, other) && carries(other, one);
  }

  void resetSomeLink() {
    if (!ends.isEmpty()) {
      ends.get(random.nextInt(ends.size())).close();
    }
  }

  /** The system closes the sockets of a killed program. After a power loss, nothing does. */
  void closeLinksOf(Life life) {
    ends.stream().filter(end -> end.life == life).forEach(End::close);
  }

  private boolean carries(String from, String to) {
    return cuts.isEmpty() || !cuts.contains(new Route(from, to));
  }

  private long delay() {
    return random.nextInt(maxDelayMillis + 1);
  }

  private void watch() {
    ends.removeIf(end -> end.closed || !end.life.isAlive());
    ends.forEach(End::watch);
    time.after(WATCH_MILLIS, this::watch);
  }

  private final class End implements Link {
    private final Life life;
    private final Queue<byte[]> outgoing = new ArrayDeque<>();
    private Link.@Nullable Handler handler;
    private @Nullable End other;
    private int outgoingBytes;
    private long heardAtMillis = time.millis();
    private boolean transmitting;
    private boolean reading = true;
    private boolean closed;

    End(Life life) {
      this.life = life;
      ends.add(this);
    }

    @Override
    public void send(Message message) {
      if (!closed) {
        Encoder frame = new Encoder();
        MessageWriter.write(message, frame);
        outgoing.add(frame.toBytes());
        outgoingBytes += frame.size();
        transmit();
      }
    }

    private void transmit() {
      if (!transmitting && !outgoing.isEmpty()) {
        transmitting = true;
        time.after(delay(), this::deliver);
      }
    }

    private void deliver() {
      transmitting = false;
      End to = other;
      for (int count = 1 + random.nextInt(8); count > 0 && !outgoing.isEmpty(); count--) {
        if (to == null || !to.takesFrom(this) || to.handler == null) {
          return;
        }
        // Nothing is caught: between sound programs, a malformed message is a bug.
        Message message = MessageReader.read(outgoing.element());
        tap.isDue(life.machine, to.life.machine, message);
        if (!to.takesFrom(this)) {
          return;
        }
        outgoingBytes -= outgoing.remove().length;
        Link.Handler receiver = to.handler;
        to.life.runNow(() -> receiver.received(message));
      }
      transmit();
    }

    private boolean takesFrom(End from) {
      return !closed && reading && life.isRunning() && carries(from.life.machine, life.machine);
    }

    private void watch() {
      transmit();
      if (!reading
          || (other != null
              && !other.closed
              && other.life.isRunning()
              && carries(other.life.machine, life.machine))) {
        heardAtMillis = time.millis();
      } else if (time.millis() - heardAtMillis > silenceMillis) {
        close();
      }
    }

    @Override
    public boolean isWritable() {
      return !closed && other != null && outgoingBytes < windowBytes;
    }

    @Override
    public void setReading(boolean read) {
      reading = read;
      if (read && other != null) {
        other.transmit();
      }
    }

    @Override
    public void close() {
      if (closed) {
        return;
      }
      closed = true;
      if (handler != null) {
        life.execute(handler::closed);
      }
      if (other != null && carries(life.machine, other.life.machine)) {
        time.after(delay(), other::close);
      }
    }
  }
}
