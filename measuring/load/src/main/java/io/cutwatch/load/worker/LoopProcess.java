package io.cutwatch.load.worker;

import io.cutwatch.load.tidewater.Counter;
import io.cutwatch.load.tidewater.Endpoint;
import io.cutwatch.load.tidewater.Instruments;
import io.cutwatch.load.tidewater.Layout;
import io.cutwatch.load.tidewater.Mark;
import io.cutwatch.load.tidewater.Message;
import io.cutwatch.load.tidewater.Phases;
import io.cutwatch.load.tidewater.Program;
import io.cutwatch.load.tidewater.Tally;
import io.cutwatch.load.tidewater.Workload;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/**
 * One process of a {@link Loop}, with its own probe. As on sockets, it reads its messages at its
 * ticks, and bulk waits up to 30 ms to travel with the rest for the same peer.
 */
final class LoopProcess implements Endpoint {
  private static final long LEAST_DELAY_MICROS = 100;
  private static final long MOST_DELAY_MICROS = 1_000;
  private static final long LINGER_MICROS = 30_000;
  private static final int MAX_DEFERRED = 100_000;

  /** What the processes of one loop have in common. */
  record Shared(
      Workload workload,
      Layout layout,
      Probes probes,
      Tally tally,
      Queue<Mark> marks,
      IntFunction<Outbox> outboxOf) {}

  private record Deferred(int to, Message message) {}

  private final int self;
  private final Shared shared;
  private final SplittableRandom random;
  private final Inbox inbox = new Inbox();
  private final Consumer<ByteBuffer> reader = this::read;
  private final ArrayDeque<Deferred> deferred = new ArrayDeque<>();
  private final Program program;
  private final long tickMicros;
  private final long phaseMicros;
  private Instruments instruments;
  private boolean hushed;
  private long nowMicros;

  LoopProcess(int self, Shared shared) {
    this.self = self;
    this.shared = shared;
    random = shared.workload().randomOf(self);
    instruments = open(shared, self, shared.layout().name(self));
    program = shared.layout().program(this);
    tickMicros = program.tickMicros();
    phaseMicros = random.nextLong(tickMicros);
  }

  private static Instruments open(Shared shared, int self, String name) {
    return new Instruments(shared.probes().open(self, name), shared.tally());
  }

  void arrive(ByteBuffer batch, int at) {
    long tick = (Frames.dueMicros(batch, at) + phaseMicros) / tickMicros + 1;
    inbox.add(tick, batch, at, Frames.frameBytes(batch, at));
  }

  /** Returns the time of its next tick. */
  long tick(long micros) {
    nowMicros = micros;
    instruments.setInUse(usesLibrary(micros));
    long tick = (micros + phaseMicros) / tickMicros;
    inbox.readThrough(tick, reader);
    program.tick(micros);
    return (tick + 1) * tickMicros - phaseMicros;
  }

  private void read(ByteBuffer frames) {
    int end = frames.limit();
    for (int at = 0; at < end; ) {
      int next = at + Frames.frameBytes(frames, at);
      instruments.accept(frames.limit(next).position(at + Frames.HEADER_BYTES));
      frames.limit(end);
      tally().add(Counter.DELIVERED, 1);
      tally().add(Counter.PAYLOAD_BYTES, Frames.payloadBytes(frames, at));
      tally().add(Counter.STAMP_BYTES, next - at - Frames.HEADER_BYTES);
      program.receive(Frames.message(frames, at));
      at = next;
    }
  }

  @Override
  public void send(int to, Message message) {
    Outbox outbox = shared.outboxOf().apply(to);
    boolean bulk = message.kind().bulk;
    if (bulk && (outbox.isBackedUp() || (hushed && deferred.size() > MAX_DEFERRED))) {
      tally().add(Counter.SHED, 1);
    } else if (hushed) {
      deferred.add(new Deferred(to, message));
    } else {
      long dueMicros = dueMicros(to, bulk);
      ByteBuffer frames = outbox.withRoom(Frames.HEADER_BYTES + instruments.maxStampBytes());
      int at = frames.position();
      Frames.begin(frames, to, dueMicros, shared.workload().payload().nextSize(random), message);
      // By the receiver's phase, since accepting a stamp costs far more than making one.
      if (usesLibrary(dueMicros)) {
        instruments.stamp(frames);
      }
      Frames.end(frames, at);
    }
  }

  /** Each pair of processes has a delay of its own, and its own moments for bulk to leave. */
  private long dueMicros(int to, boolean bulk) {
    long pair = (((long) self << Integer.SIZE | to) * 0x9e37_79b9_7f4a_7c15L) >>> Integer.SIZE;
    long linger = bulk ? LINGER_MICROS - 1 - (nowMicros + pair) % LINGER_MICROS : 0;
    long delay = LEAST_DELAY_MICROS + pair % (MOST_DELAY_MICROS - LEAST_DELAY_MICROS);
    return nowMicros + linger + delay + shared.layout().lagMicros(self, to);
  }

  private boolean usesLibrary(long micros) {
    return !shared.workload().alternating() || Phases.usesLibrary(micros);
  }

  @Override
  public void hush() {
    hushed = true;
  }

  @Override
  public void speak() {
    hushed = false;
    while (!deferred.isEmpty()) {
      Deferred next = deferred.remove();
      send(next.to(), next.message());
    }
  }

  /** A phase without the library keeps the probe, since opening one is part of the cost. */
  @Override
  public void replaceBy(String name) {
    if (usesLibrary(nowMicros)) {
      instruments.close();
      instruments = open(shared, self, name);
      record(new Mark(Mark.STARTED, name, 0, Mark.nowMicros()));
    }
  }

  @Override
  public void record(Mark mark) {
    shared.marks().add(mark);
  }

  @Override
  public int self() {
    return self;
  }

  @Override
  public Instruments instruments() {
    return instruments;
  }

  @Override
  public Tally tally() {
    return shared.tally();
  }

  @Override
  public SplittableRandom random() {
    return random;
  }
}
