package io.cutwatch.wire;

import io.cutwatch.model.RunFacts;
import io.cutwatch.wire.ClusterView.RunState;

/** Decodes what {@link MessageWriter} encodes. */
public final class MessageReader {
  private static final RunState[] RUN_STATES = RunState.values();
  private static final long MAX_HISTORY_ID = (1L << 48) - 1;
  private static final int MAX_PORT = 65_535;

  private final Decoder in;
  private long lastSlot;
  private long lastMicros;

  private MessageReader(Decoder in) {
    this.in = in;
  }

  /** Throws {@link MalformedException} unless the frame is exactly one message. */
  public static Message read(byte[] frame) {
    Decoder in = new Decoder(frame);
    Message message = new MessageReader(in).message();
    if (in.hasMore()) {
      throw new MalformedException("bytes follow the end of a message");
    }
    return message;
  }

  private MessageType type() {
    int number = in.upTo(Integer.MAX_VALUE);
    MessageType type = MessageType.numbered(number);
    if (type == null) {
      throw new MalformedException("no message has the type " + number);
    }
    return type;
  }

  private Message message() {
    return switch (type()) {
      case SHIP -> new Message.Ship(versioned().text());
      case FOLLOW ->
          new Message.Follow(
              versioned().text(),
              in.signed(),
              in.list(in::text),
              in.list(() -> in.upTo(Placement.GROUPS - 1)));
      case MIRRORING -> new Message.Mirroring(in.list(in::text));
      case WELCOME -> new Message.Welcome(in.text(), in.text());
      case VIEW ->
          new Message.View(
              new ClusterView(in.text(), in.signed(), in.list(this::member), in.list(this::run)));
      case DECLARE -> new Message.Declare(in.text(), in.list(this::history));
      case APPEND -> new Message.Append(in.list(this::piece));
      case HOLDINGS -> new Message.Holdings(in.list(this::holding));
      case FETCH -> new Message.Fetch(in.list(this::range));
      case FETCHED -> new Message.Fetched(in.list(this::piece));
      case REGISTER -> new Message.Request(in.number(), new HostRequest.Register(in.text()));
      case RETIRE -> new Message.Request(in.number(), new HostRequest.Retire(in.text()));
      case LIST_HISTORIES ->
          new Message.Request(
              in.number(),
              new HostRequest.ListHistories(
                  in.text(), in.text(), in.list(this::listed), in.flag()));
      case REPORT_LOSS ->
          new Message.Request(in.number(), new HostRequest.ReportLoss(in.text(), loss()));
      case REPLY -> new Message.Reply(in.number(), in.text());
      case SPOOL_USE -> new Message.SpoolUse(in.upTo(Integer.MAX_VALUE), in.length(), in.length());
    };
  }

  private Decoder versioned() {
    long version = in.number();
    if (version != MessageWriter.VERSION) {
      throw new MalformedException(
          "the peer speaks version " + version + ", not " + MessageWriter.VERSION);
    }
    return in;
  }

  private Message.Piece piece() {
    return new Message.Piece(slot(), in.length(), in.bytes(), micros());
  }

  private Message.Holding holding() {
    int slot = slot();
    long held = in.length();
    return new Message.Holding(slot, held, Decoder.checkLength(held + in.signed()), micros());
  }

  private Message.Range range() {
    return new Message.Range(slot(), in.length(), in.upTo(Message.MAX_FETCH_BYTES));
  }

  private ClusterView.Member member() {
    return new ClusterView.Member(in.text(), new Address(in.text(), in.upTo(MAX_PORT)));
  }

  private ClusterView.Run run() {
    return new ClusterView.Run(
        in.text(),
        RUN_STATES[in.upTo(RUN_STATES.length - 1)],
        in.upTo(Integer.MAX_VALUE),
        in.list(in::text));
  }

  private RunFacts.Listed listed() {
    return new RunFacts.Listed(history(), in.text(), in.length(), in.signed());
  }

  private RunFacts.Loss loss() {
    return new RunFacts.Loss(in.flag() ? history() : null, in.text(), in.text());
  }

  private long history() {
    return Decoder.checkRange(in.number(), MAX_HISTORY_ID);
  }

  private int slot() {
    lastSlot = Decoder.checkRange(lastSlot + in.signed(), Message.MAX_SLOTS - 1);
    return (int) lastSlot;
  }

  private long micros() {
    lastMicros += in.signed();
    return lastMicros;
  }
}
