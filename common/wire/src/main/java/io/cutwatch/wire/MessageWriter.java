package io.cutwatch.wire;

import io.cutwatch.model.Pause;

/**
 * Encodes a message: its type, then its fields in order. Within a list, a wall time is the
 * difference from the one before.
 */
@SuppressWarnings("EnumOrdinal") // The order of these enums is part of the protocol.
public final class MessageWriter {
  /** Sent in the first message of a link. */
  static final int VERSION = 8;

  private final Encoder out;

  private long lastMicros;

  private MessageWriter(Encoder out) {
    this.out = out;
  }

  public static void write(Message message, Encoder out) {
    new MessageWriter(out).message(message);
  }

  private void message(Message message) {
    if (message instanceof Message.Pages m) {
      pages(m);
    } else if (message instanceof Message.Relayed m) {
      type(MessageType.RELAYED).list(m.stretches(), this::timedStretch).number(m.epoch());
    } else if (message instanceof Message.Lull m) {
      type(MessageType.LULL);
      position(m.position());
    } else if (message instanceof Message.Positions m) {
      type(MessageType.POSITIONS).list(m.positions(), this::position);
    } else if (message instanceof Message.FetchPages m) {
      type(MessageType.FETCH_PAGES).list(m.positions(), this::position);
    } else if (message instanceof Message.Holdings m) {
      type(MessageType.HOLDINGS).text(m.run()).number(m.group()).list(m.holdings(), this::holding);
    } else if (message instanceof Message.AllTold m) {
      type(MessageType.ALL_TOLD).signed(m.placement());
    } else if (message instanceof Message.FetchBytes m) {
      type(MessageType.FETCH_BYTES).number(m.id()).text(m.run());
      out.list(m.ranges(), r -> out.number(r.history()).number(r.offset()).number(r.length()));
    } else if (message instanceof Message.Bytes m) {
      type(MessageType.BYTES).number(m.id()).bytes(m.page().bytes(), 0, m.page().length());
    } else if (message instanceof Message.Ship m) {
      type(MessageType.SHIP)
          .number(VERSION)
          .text(m.host())
          .text(m.project())
          .list(m.spoolIds(), out::signed);
    } else if (message instanceof Message.Follow m) {
      type(MessageType.FOLLOW).number(VERSION).text(m.member()).signed(m.placement());
      out.list(m.mirroredRuns(), out::text).list(m.droppedRuns(), out::text);
      out.list(m.surplusGroups(), group -> out.number(group));
    } else if (message instanceof Message.Hints m) {
      type(MessageType.HINTS).number(m.burden()).number(m.acknowledgementMillis());
    } else if (message instanceof Message.Welcome m) {
      type(MessageType.WELCOME).text(m.cluster()).text(m.member());
    } else if (message instanceof Message.View m) {
      view(m.view());
    } else if (message instanceof Message.Runs m) {
      type(MessageType.RUNS).list(m.changed(), this::run).flag(m.afresh());
    } else if (message instanceof Message.Request m) {
      request(m.id(), m.request());
    } else if (message instanceof Message.ClockQuestion m) {
      ClockCodec.write(m, type(MessageType.CLOCK_QUESTION).number(VERSION));
    } else if (message instanceof Message.ClockAnswer m) {
      ClockCodec.write(m, type(MessageType.CLOCK_ANSWER));
    } else if (message instanceof Message.Refusal m) {
      type(MessageType.REFUSAL).text(m.cause());
    } else if (message instanceof Message.Reply m) {
      type(MessageType.REPLY).number(m.id()).text(m.problem()).list(m.takenIds(), out::number);
    } else {
      Message.SpoolUse m = (Message.SpoolUse) message;
      type(MessageType.SPOOL_USE).number(m.spools());
      out.number(m.spoolBytes()).number(m.unconfirmedBytes()).text(m.problem());
      ClockCodec.write(m.clock(), out);
    }
  }

  private void pages(Message.Pages pages) {
    type(MessageType.PAGES).number(pages.stretches().size());
    for (int i = 0; i < pages.stretches().size(); i++) {
      pages.stretches().get(i).write(out);
    }
    out.signed(pages.sentMicros()).number(pages.epoch()).number(pages.handling().ordinal());
  }

  /** Its pages came in one frame. */
  private void timedStretch(Stretch stretch) {
    stretch.write(out);
    Page.Transit transit = stretch.pages().get(0).transit();
    micros(transit.sentMicros());
    micros(transit.receivedMicros());
  }

  private void position(Message.Position position) {
    position.stream().write(out);
    out.number(position.held()).number(position.confirmed());
  }

  private void holding(Message.Holding holding) {
    out.number(holding.history()).number(holding.start());
    out.number(holding.length());
    micros(holding.aliveMicros());
    out.list(holding.behindHoles(), this::extent).list(holding.verified(), this::extent);
  }

  private void extent(Extent extent) {
    out.number(extent.from()).number(extent.to());
  }

  private void view(ClusterView view) {
    type(MessageType.VIEW).text(view.cluster()).signed(view.version()).number(view.epoch());
    out.list(view.members(), this::member);
    out.list(view.runs(), this::run).list(view.hosts(), this::host);
  }

  private void member(ClusterView.Member member) {
    out.text(member.id()).text(member.store().host()).number(member.store().port());
    out.flag(member.leaving()).flag(member.absent()).text(member.zone());
  }

  private void run(ClusterView.Run run) {
    out.text(run.name()).number(run.state().ordinal());
    out.list(run.awaitedHosts(), this::host).signed(run.startedMicros());
    out.list(run.deliveringHosts(), this::host).number(run.clockToleranceMicros());
    out.number(run.rollCall()).text(run.project()).number(run.delayBudgetMillis());
    out.number(run.clearance().round());
    out.list(
        run.clearance().byHost().entrySet(),
        own -> out.text(own.getKey()).bytes(HistoryLength.pack(own.getValue())));
    Pause pause = run.pause();
    out.flag(pause != null);
    if (pause != null) {
      out.text(pause.node()).list(pause.lateHosts(), out::text);
    }
  }

  private Encoder host(HostId host) {
    return out.text(host.name()).signed(host.spool());
  }

  private void request(long id, HostRequest request) {
    if (request instanceof HostRequest.Register r) {
      type(MessageType.REGISTER).number(id);
      host(r.host()).text(r.project()).list(r.earlierSpools(), out::signed);
    } else if (request instanceof HostRequest.Retire r) {
      type(MessageType.RETIRE).number(id);
      host(r.host()).list(r.runs(), out::text).flag(r.stays());
    } else if (request instanceof HostRequest.DoubtList r) {
      type(MessageType.DOUBT_LIST).number(id).flag(r.run() != null);
      if (r.run() != null) {
        out.text(r.run());
      }
      host(r.host()).text(r.cause());
      out.list(r.unlessListed().entrySet(), h -> out.number(h.getKey()).number(h.getValue()));
    } else if (request instanceof HostRequest.ReportClock r) {
      ClockCodec.write(r, type(MessageType.REPORT_CLOCK).number(id));
    } else if (request instanceof HostRequest.ConfirmView) {
      type(MessageType.CONFIRM_VIEW).number(id);
    } else if (request instanceof HostRequest.ListHistories r) {
      type(MessageType.LIST_HISTORIES).number(id).text(r.run());
      host(r.host());
      out.list(
          r.histories(),
          h ->
              out.number(h.history()).text(h.process()).number(h.length()).signed(h.aliveMicros()));
      out.flag(r.complete()).list(r.undelivered(), out::number);
    } else if (request instanceof HostRequest.AnswerRoll r) {
      type(MessageType.ANSWER_ROLL).number(id).text(r.run());
      host(r.host()).number(r.call()).signed(r.throughMicros()).flag(r.unchecked());
      out.bytes(HistoryLength.pack(r.lengths())).flag(r.complete());
    } else if (request instanceof HostRequest.ClaimIds r) {
      type(MessageType.CLAIM_IDS).number(id).text(r.run());
      out.list(r.claims(), c -> out.number(c.history()).text(c.process()).signed(c.fingerprint()));
    } else if (request instanceof HostRequest.Discarded r) {
      type(MessageType.DISCARDED).number(id).text(r.run()).bytes(HistoryLength.pack(r.lengths()));
    } else if (request instanceof HostRequest.ReportLengths r) {
      type(MessageType.REPORT_LENGTHS).number(id).text(r.run());
      host(r.host()).number(r.epoch()).bytes(HistoryLength.pack(r.lengths())).flag(r.complete());
    } else {
      HostRequest.ReportLoss r = (HostRequest.ReportLoss) request;
      Long history = r.loss().history();
      type(MessageType.REPORT_LOSS).number(id).text(r.run()).flag(history != null);
      if (history != null) {
        out.number(history);
      }
      Long deadBy = r.loss().deadByMicros();
      out.text(r.loss().process()).text(r.loss().cause()).flag(deadBy != null);
      if (deadBy != null) {
        out.signed(deadBy);
      }
    }
  }

  private Encoder type(MessageType type) {
    return out.number(type.number);
  }

  private void micros(long micros) {
    out.signed(micros - lastMicros);
    lastMicros = micros;
  }
}
