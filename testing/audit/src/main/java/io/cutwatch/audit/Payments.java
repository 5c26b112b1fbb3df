package io.cutwatch.audit;

import io.cutwatch.probe.Flag;
import io.cutwatch.probe.Gauge;
import io.cutwatch.probe.Hold;
import io.cutwatch.probe.Key;
import io.cutwatch.probe.KeyedFlag;
import io.cutwatch.probe.KeyedGauge;
import io.cutwatch.probe.Probe;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Random;

/**
 * The part of an {@link Application} that has holds, marks, gauges and keys with parts. A payment
 * goes from process to process, and each writes it under the next fencing token.
 */
final class Payments {
  static final int HOPS = 4;
  static final int TICKS_PER_PAYMENT = 1_000;
  private static final int TICKS_PER_CHANGE = 250;

  interface Handoff {
    void pass() throws IOException;
  }

  private record Write(String payment, int fence) {}

  private record Named(String name, KeyedFlag flag) {
    Named(Probe probe, String name) {
      this(name, probe.keyedFlag(name));
    }
  }

  private final DiaryWriter diary;
  private final Random random;
  private final Named permit;
  private final Named sealing;
  private final Named writing;
  private final Named wrote;
  private final Named booked;
  private final Named settled;
  private final Flag ready;
  private final Gauge quota;
  private final KeyedGauge term;
  private final Deque<Hold> holds = new ArrayDeque<>();
  private final List<Write> writes = new ArrayList<>();

  Payments(Probe probe, DiaryWriter diary, Random random) {
    this.diary = diary;
    this.random = random;
    permit = new Named(probe, "permit");
    sealing = new Named(probe, "sealing");
    writing = new Named(probe, "writing");
    wrote = new Named(probe, "wrote");
    booked = new Named(probe, "booked");
    settled = new Named(probe, "settled");
    ready = probe.flag("ready");
    quota = probe.gauge(PaymentWatches.QUOTA);
    term = probe.keyedGauge(PaymentWatches.TERM);
  }

  void tick(long tick) throws IOException {
    if (tick % TICKS_PER_CHANGE == 0) {
      boolean up = random.nextInt(3) == 0;
      diary.change("set ready - " + up, note -> ready.set(up, note));
      int value = random.nextInt(2 * HOPS);
      String what = "set " + PaymentWatches.QUOTA + " - true " + value;
      diary.change(what, note -> quota.set(value, note));
    }
    if (tick % TICKS_PER_PAYMENT == 0 && !writes.isEmpty()) {
      retry(writes.get(random.nextInt(writes.size())));
    }
  }

  /** Only {@code sealing} is always lowered before the payment is passed on. */
  void handle(String payment, int hopsLeft, Handoff next) throws IOException {
    var write = new Write(payment, HOPS - hopsLeft);
    writes.add(write);
    begin(write);
    if (write.fence() == 0) {
      mark(booked, payment);
    }
    if (hopsLeft == 0 || random.nextInt(16) == 0) {
      mark(settled, payment);
    }
    if (random.nextInt(4) == 0) {
      next.pass();
      end(write);
    } else {
      end(write);
      next.pass();
    }
  }

  private void begin(Write write) throws IOException {
    String key = write.payment();
    do {
      String what = "set permit " + key + " true " + (holds.size() + 1);
      diary.change(what, note -> holds.push(permit.flag().hold(key, note)));
    } while (random.nextInt(16) == 0);
    String what = "set " + PaymentWatches.TERM + " " + key + " true " + write.fence();
    diary.change(what, note -> term.set(key, write.fence(), note));
    set(writing, write, true);
    set(sealing, write, true);
    set(wrote, write, true);
    set(sealing, write, false);
  }

  private void end(Write write) throws IOException {
    String key = write.payment();
    set(writing, write, false);
    diary.call("set " + PaymentWatches.TERM + " " + key + " false", () -> term.clear(key));
    while (!holds.isEmpty()) {
      diary.call("set permit " + key + " false " + holds.size(), () -> holds.pop().close());
    }
  }

  /** It may be of any age, so that its matches reach into trimmed history. */
  private void retry(Write write) throws IOException {
    set(writing, write, true);
    mark(settled, write.payment());
    set(writing, write, false);
  }

  private void set(Named named, Write write, boolean value) throws IOException {
    String key = Key.of(write.payment(), write.fence());
    String what = "set " + named.name() + " " + key + " " + value;
    diary.change(what, note -> named.flag().set(key, value, note));
  }

  private void mark(Named named, String key) throws IOException {
    diary.change("mark " + named.name() + " " + key, note -> named.flag().mark(key, note));
  }
}
