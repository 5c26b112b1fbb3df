package io.cutwatch.load.shapes;

import io.cutwatch.load.tidewater.Endpoint;
import io.cutwatch.load.tidewater.Kind;
import io.cutwatch.load.tidewater.Message;
import io.cutwatch.load.tidewater.Sender;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.SplittableRandom;

/** Sends a process's messages by the way that the shape demands, and relays those of others. */
final class Mail implements Sender {
  private record Queued(long dueMicros, Message message) {}

  private final LockService service;
  private final Endpoint endpoint;
  private final PriorityQueue<Queued> queue =
      new PriorityQueue<>(Comparator.comparingLong(Queued::dueMicros));
  private long nowMicros;

  Mail(LockService service, Endpoint endpoint) {
    this.service = service;
    this.endpoint = endpoint;
  }

  Endpoint endpoint() {
    return endpoint;
  }

  int self() {
    return endpoint.self();
  }

  SplittableRandom random() {
    return endpoint.random();
  }

  /** Draws whether the next request or grant ignores cells and peers. */
  boolean goesAnywhere() {
    return random().nextInt(100) < service.parameters.anywherePercent;
  }

  int anyHolder() {
    Cells cells = service.cells;
    int cell = goesAnywhere() ? random().nextInt(cells.count) : cells.cell(self());
    return cells.holder(cell, random().nextInt(cells.holdersPerCell));
  }

  @Override
  public void send(int to, Kind kind, int subject) {
    send(to, kind, subject, 0, 0);
  }

  void send(int to, Kind kind, int subject, int flag, int plant) {
    pass(new Message(kind, subject, self(), to, service.relays(kind, random()), flag, plant));
  }

  /** A queued message leaves after whatever else arrives meanwhile, and is stamped only then. */
  void relay(Message message) {
    Message onward = message.withHops(message.hops() - 1);
    long maxMicros = service.parameters.maxQueueMillis * 1000L;
    if (maxMicros == 0) {
      pass(onward);
    } else {
      queue.add(new Queued(nowMicros + random().nextLong(maxMicros), onward));
    }
  }

  void tick(long micros) {
    nowMicros = micros;
    while (!queue.isEmpty() && queue.element().dueMicros() <= micros) {
      pass(queue.remove().message());
    }
  }

  private void pass(Message message) {
    Cells cells = service.cells;
    int next =
        message.hops() == 0
            ? message.target()
            : cells.anyRelay(cells.cell(message.target()), random());
    endpoint.send(next, message);
  }
}
