package io.cutwatch.load.shapes;

import io.cutwatch.load.tidewater.Counter;
import io.cutwatch.load.tidewater.Endpoint;
import io.cutwatch.load.tidewater.Instruments;
import io.cutwatch.load.tidewater.Kind;
import io.cutwatch.load.tidewater.Mark;
import io.cutwatch.load.tidewater.Message;
import io.cutwatch.load.tidewater.Program;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;

/** Takes the locks that it is granted, holds each for a while, and answers. A job also ends. */
final class Holder implements Program {
  /** Of 300 jobs, 30 end each second. */
  private static final double MEAN_JOB_MICROS = 10e6;

  private record Held(long untilMicros, Message grant) {}

  private record Key(int flag, long key) {}

  private final LockService service;
  private final Mail mail;
  private final Endpoint endpoint;
  private final ArrayDeque<Message> queuedGrants = new ArrayDeque<>();
  private final PriorityQueue<Held> held =
      new PriorityQueue<>(Comparator.comparingLong(Held::untilMicros));
  private final Map<Key, Long> intervals = new HashMap<>();
  private final Map<Key, Message> plants = new HashMap<>();
  private List<Instruments.KeyedSignal> flags;
  private int generation;
  private long endMicros = Long.MAX_VALUE;
  private long nowMicros;

  Holder(LockService service, Mail mail) {
    this.service = service;
    this.mail = mail;
    endpoint = mail.endpoint();
    flags = declare(service, endpoint);
    if (service.cells.isJob(mail.self())) {
      endMicros = lifeMicros();
    }
  }

  private static List<Instruments.KeyedSignal> declare(LockService service, Endpoint endpoint) {
    List<String> names = LockWatches.flags(service.workload.shape());
    return names.stream().map(endpoint.instruments()::keyedSignal).toList();
  }

  private long lifeMicros() {
    return (long) (MEAN_JOB_MICROS * mail.random().nextExponential());
  }

  @Override
  public void receive(Message message) {
    switch (message.kind()) {
      case LOCK, LOCK_AND_HOLD, LOCK_AND_HUSH -> {
        if (service.parameters.maxQueueMillis > 0) {
          queuedGrants.add(message);
        } else {
          take(message);
        }
      }
      case LET_GO -> letGo(Objects.requireNonNull(plants.remove(keyOf(message))));
      default -> {}
    }
  }

  @Override
  public void tick(long micros) {
    nowMicros = micros;
    boolean ending = micros >= endMicros && plants.isEmpty();
    while (!held.isEmpty() && (ending || held.element().untilMicros() <= micros)) {
      Message grant = held.remove().grant();
      change(grant, false);
      answer(grant, Kind.UNLOCKED);
    }
    while (!queuedGrants.isEmpty()) {
      take(queuedGrants.remove());
    }
    if (ending) {
      endpoint.replaceBy(service.cells.name(mail.self(), ++generation));
      flags = declare(service, endpoint);
      intervals.clear();
      endMicros += lifeMicros();
    }
  }

  private void take(Message grant) {
    long interval =
        LockWatches.isPlantable(grant.subject()) ? intervals.merge(keyOf(grant), 1L, Long::sum) : 0;
    if (grant.kind() == Kind.LOCK) {
      change(grant, true);
      held.add(new Held(service.releaseMicros(grant.flag(), nowMicros, mail.random()), grant));
      return;
    }
    Key key = keyOf(grant);
    plants.put(key, grant);
    long subject = LockWatches.subject(key.key(), grant.plant());
    String name = service.cells.name(mail.self(), generation);
    endpoint.record(new Mark(subject, grant.flag(), name, interval, Mark.nowMicros()));
    change(grant, true);
    answer(grant, Kind.LOCKED);
    if (grant.kind() == Kind.LOCK_AND_HUSH) {
      endpoint.hush();
      change(grant, false);
    }
  }

  private void letGo(Message grant) {
    if (grant.kind() == Kind.LOCK_AND_HUSH) {
      endpoint.speak();
    } else {
      change(grant, false);
    }
    answer(grant, Kind.UNLOCKED);
  }

  private void answer(Message grant, Kind kind) {
    mail.send(grant.origin(), kind, grant.subject());
  }

  private void change(Message grant, boolean value) {
    endpoint.tally().add(Counter.LOCK_CHANGES, 1);
    long key = LockWatches.key(grant.origin(), grant.subject());
    if (service.watches.hasLongKeys()) {
      flags.get(grant.flag()).change(service.watches.keyText(key), value);
    } else {
      flags.get(grant.flag()).change(service.watches.keyNumber(key), value);
    }
  }

  private static Key keyOf(Message message) {
    return new Key(message.flag(), LockWatches.key(message.origin(), message.subject()));
  }
}
