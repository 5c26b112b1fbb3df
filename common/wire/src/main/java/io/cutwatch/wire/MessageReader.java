package io.cutwatch.wire;

import io.cutwatch.model.DelayBudget;
import io.cutwatch.model.Pause;
import io.cutwatch.model.RunFacts;
import io.cutwatch.wire.ClusterView.RunState;
import io.cutwatch.wire.Message.Pages.Handling;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Decodes what {@link MessageWriter} encodes. */
public final class MessageReader {
  private static final RunState[] RUN_STATES = RunState.values();

  private static final Handling[] HANDLINGS = Handling.values();
  private static final int MAX_PORT = 65_535;
  private static final int MAX_ACKNOWLEDGEMENT_MILLIS = 1_000;

  private final Decoder in;

  private long lastMicros;

  private MessageReader(Decoder in) {
    this.in = in;
  }

  /** Throws {@link MalformedException} unless the frame is exactly one message. */
  public static Message read(byte[] frame) {
    return read(new Decoder(frame));
  }

  /** The same for part of an array, which may then be used again. */
  static Message read(Decoder in) {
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
      case SHIP -> new Message.Ship(versioned().text(), in.text(), in.list(in::signed));
      case FOLLOW ->
          new Message.Follow(
              versioned().text(),
              in.signed(),
              in.list(in::text),
              in.list(in::text),
              in.list(() -> in.upTo(Placement.GROUPS - 1)));
      case HINTS ->
          new Message.Hints(in.upTo(Integer.MAX_VALUE), in.upTo(MAX_ACKNOWLEDGEMENT_MILLIS));
      case WELCOME -> new Message.Welcome(in.text(), in.text());
      case VIEW ->
          new Message.View(
              new ClusterView(
                  in.text(),
                  in.signed(),
                  in.length(),
                  in.list(this::member),
                  in.list(this::run),
                  in.list(this::host)));
      case RUNS -> new Message.Runs(in.list(this::run), in.flag());
      case PAGES ->
          new Message.Pages(
              in.listOf(Stretch::read),
              in.signed(),
              in.length(),
              HANDLINGS[in.upTo(HANDLINGS.length - 1)]);
      case RELAYED -> new Message.Relayed(in.list(this::timedStretch), in.length());
      case LULL -> new Message.Lull(position());
      case POSITIONS -> new Message.Positions(in.list(this::position));
      case FETCH_PAGES -> new Message.FetchPages(in.list(this::position));
      case HOLDINGS ->
          new Message.Holdings(in.text(), in.upTo(Placement.GROUPS - 1), in.list(this::holding));
      case ALL_TOLD -> new Message.AllTold(in.signed());
      case FETCH_BYTES -> new Message.FetchBytes(in.number(), in.text(), in.list(this::range));
      case BYTES -> new Message.Bytes(in.number(), Stretch.page(in));
      case REGISTER ->
          new Message.Request(
              in.number(), new HostRequest.Register(host(), in.text(), in.list(in::signed)));
      case RETIRE ->
          new Message.Request(
              in.number(), new HostRequest.Retire(host(), in.list(in::text), in.flag()));
      case DOUBT_LIST ->
          new Message.Request(
              in.number(),
              new HostRequest.DoubtList(
                  in.flag() ? in.text() : null, host(), in.text(), lengths()));
      case CONFIRM_VIEW -> new Message.Request(in.number(), new HostRequest.ConfirmView());
      case LIST_HISTORIES ->
          new Message.Request(
              in.number(),
              new HostRequest.ListHistories(
                  in.text(), host(), in.list(this::listed), in.flag(), in.list(this::history)));
      case REPORT_LENGTHS -> new Message.Request(in.number(), reportOfLengths());
      case ANSWER_ROLL -> new Message.Request(in.number(), answerToRoll());
      case CLAIM_IDS -> new Message.Request(in.number(), claimOfIds());
      case DISCARDED ->
          new Message.Request(
              in.number(), new HostRequest.Discarded(in.text(), HistoryLength.unpack(in.bytes())));
      case REPORT_LOSS ->
          new Message.Request(in.number(), new HostRequest.ReportLoss(in.text(), loss()));
      case CLOCK_QUESTION -> ClockCodec.question(versioned());
      case CLOCK_ANSWER -> ClockCodec.answer(in);
      case REPORT_CLOCK -> new Message.Request(in.number(), ClockCodec.report(in));
      case REFUSAL -> new Message.Refusal(in.text());
      case REPLY -> new Message.Reply(in.number(), in.text(), in.list(this::history));
      case SPOOL_USE ->
          new Message.SpoolUse(
              in.upTo(Integer.MAX_VALUE),
              in.length(),
              in.length(),
              in.text(),
              ClockCodec.offset(in));
    };
  }

  private HostRequest reportOfLengths() {
    return new HostRequest.ReportLengths(
        in.text(), host(), in.length(), HistoryLength.unpack(in.bytes()), in.flag());
  }

  private HostRequest answerToRoll() {
    return new HostRequest.AnswerRoll(
        in.text(),
        host(),
        in.length(),
        in.signed(),
        in.flag(),
        HistoryLength.unpack(in.bytes()),
        in.flag());
  }

  private Decoder versioned() {
    long version = in.number();
    if (version != MessageWriter.VERSION) {
      throw new MalformedException(
          "the peer speaks version " + version + ", not " + MessageWriter.VERSION);
    }
    return in;
  }

  private Stretch timedStretch() {
    return Stretch.read(in).after(new Page.Transit(micros(), micros()));
  }

  private Message.Position position() {
    return new Message.Position(StreamId.read(in), in.length(), in.length());
  }

  private Message.Holding holding() {
    return new Message.Holding(
        history(),
        in.length(),
        in.length(),
        micros(),
        in.list(this::extent),
        in.list(this::extent));
  }

  private Extent extent() {
    return new Extent(in.length(), in.length());
  }

  private Message.Range range() {
    return new Message.Range(history(), in.length(), in.upTo(Message.MAX_FETCH_BYTES));
  }

  private ClusterView.Member member() {
    return new ClusterView.Member(
        in.text(), new Address(in.text(), in.upTo(MAX_PORT)), in.flag(), in.flag(), in.text());
  }

  private ClusterView.Run run() {
    return new ClusterView.Run(
        in.text(),
        RUN_STATES[in.upTo(RUN_STATES.length - 1)],
        in.list(this::host),
        in.signed(),
        in.list(this::host),
        in.length(),
        in.length(),
        in.text(),
        Math.max(DelayBudget.LEAST_MILLIS, in.upTo(DelayBudget.MOST_MILLIS)),
        clearance(),
        in.flag() ? new Pause(in.text(), in.list(in::text)) : null);
  }

  private Clearance clearance() {
    long round = in.length();
    Map<String, List<HistoryLength>> byHost = new HashMap<>();
    in.list(() -> Map.entry(in.text(), HistoryLength.unpack(in.bytes())))
        .forEach(own -> byHost.put(own.getKey(), own.getValue()));
    return new Clearance(round, byHost);
  }

  private HostId host() {
    return new HostId(in.text(), in.signed());
  }

  private RunFacts.Listed listed() {
    return new RunFacts.Listed(history(), in.text(), in.length(), in.signed());
  }

  private Map<Long, Long> lengths() {
    return in.list(() -> Map.entry(history(), in.length())).stream()
        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, Math::max));
  }

  private RunFacts.Loss loss() {
    return new RunFacts.Loss(
        in.flag() ? history() : null, in.text(), in.text(), in.flag() ? in.signed() : null);
  }

  private HostRequest claimOfIds() {
    return new HostRequest.ClaimIds(
        in.text(), in.list(() -> new IdClaim(history(), in.text(), in.signed())));
  }

  private long history() {
    return Decoder.checkRange(in.number(), Decoder.MAX_HISTORY_ID);
  }

  private long micros() {
    lastMicros += in.signed();
    return lastMicros;
  }
}
