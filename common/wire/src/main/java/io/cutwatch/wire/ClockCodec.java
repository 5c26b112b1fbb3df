package io.cutwatch.wire;

import io.cutwatch.model.ClockAccount;
import io.cutwatch.model.ClockOffset;
import io.cutwatch.model.ClockSettings;
import io.cutwatch.model.ClockSettings.Sighting;
import io.cutwatch.model.Clocks;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The fields of the messages about clocks, for {@link MessageWriter} and {@link MessageReader}. */
final class ClockCodec {
  private ClockCodec() {}

  static void write(Message.ClockQuestion question, Encoder out) {
    ClockReading reading = question.reading();
    out.text(question.host()).signed(question.clock()).flag(reading != null);
    if (reading != null) {
      out.signed(reading.atMicros()).signed(reading.lowMicros());
      out.signed(reading.highMicros()).signed(reading.jumpedMicros());
    }
    out.list(question.runs(), out::text);
  }

  static Message question(Decoder in) {
    return new Message.ClockQuestion(
        in.text(),
        in.signed(),
        in.flag() ? new ClockReading(in.signed(), in.signed(), in.signed(), in.signed()) : null,
        in.list(in::text));
  }

  static void write(Message.ClockAnswer answer, Encoder out) {
    out.signed(answer.timekeeper()).signed(answer.micros()).signed(answer.wallMicros());
    out.list(
        answer.differences(),
        d -> out.text(d.run()).text(d.otherHost()).signed(d.leastMicros()).signed(d.mostMicros()));
  }

  static Message answer(Decoder in) {
    return new Message.ClockAnswer(
        in.signed(),
        in.signed(),
        in.signed(),
        in.list(() -> new ClockDifference(in.text(), in.text(), in.signed(), in.signed())));
  }

  static void write(HostRequest.ReportClock report, Encoder out) {
    Clocks.Breach breach = report.breach();
    out.text(report.run()).text(report.host()).list(report.references(), out::signed);
    out.flag(breach != null);
    if (breach != null) {
      write(breach, out);
    }
    write(report.account(), out.signed(report.breachId()));
  }

  private static void write(ClockAccount account, Encoder out) {
    out.signed(account.spool()).list(account.keys(), out::signed);
    out.list(
        account.settings().sightings(),
        s ->
            out.signed(s.uptimeMicros())
                .signed(s.wallMicros())
                .signed(s.bootMicros())
                .flag(s.justSet()));
    out.signed(account.marginMicros()).flag(account.calm());
    out.signed(Objects.requireNonNull(account.uncoveredSinceMicros()));
    out.flag(account.strayClock() != null);
    if (account.strayClock() != null) {
      out.text(account.strayClock());
    }
    out.list(account.offsets(), offset -> writeOffset(offset, out));
    out.flag(account.meetsNobody());
  }

  private static ClockAccount account(Decoder in) {
    return new ClockAccount(
        in.signed(),
        in.list(in::signed),
        new ClockSettings(
            in.list(() -> new Sighting(in.signed(), in.signed(), in.signed(), in.flag()))),
        in.signed(),
        in.flag(),
        in.signed(),
        in.flag() ? in.text() : null,
        in.list(() -> readOffset(in)),
        in.flag());
  }

  private static void write(Clocks.Breach breach, Encoder out) {
    out.signed(breach.fromMicros()).signed(breach.toMicros()).text(breach.cause());
  }

  private static Clocks.Breach breach(Decoder in) {
    return new Clocks.Breach(in.signed(), in.signed(), in.text());
  }

  static HostRequest report(Decoder in) {
    return new HostRequest.ReportClock(
        in.text(),
        in.text(),
        in.list(in::signed),
        in.flag() ? breach(in) : null,
        in.signed(),
        account(in));
  }

  static void write(@Nullable ClockOffset offset, Encoder out) {
    out.flag(offset != null);
    if (offset != null) {
      writeOffset(offset, out);
    }
  }

  private static void writeOffset(ClockOffset offset, Encoder out) {
    out.text(offset.node()).signed(offset.micros()).signed(offset.errorMicros());
  }

  private static ClockOffset readOffset(Decoder in) {
    return new ClockOffset(in.text(), in.signed(), in.signed());
  }

  static @Nullable ClockOffset offset(Decoder in) {
    return in.flag() ? readOffset(in) : null;
  }
}
