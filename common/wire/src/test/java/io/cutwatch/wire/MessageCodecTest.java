package io.cutwatch.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutwatch.model.ClockAccount;
import io.cutwatch.model.ClockOffset;
import io.cutwatch.model.ClockSettings;
import io.cutwatch.model.ClockSettings.Sighting;
import io.cutwatch.model.Clocks;
import io.cutwatch.model.Pause;
import io.cutwatch.model.Pieces;
import io.cutwatch.model.RunFacts;
import io.cutwatch.wire.ClusterView.RunState;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class MessageCodecTest {
  private static final ClockAccount ACCOUNT =
      new ClockAccount(
          -3,
          List.of(-7L),
          new ClockSettings(List.of(new Sighting(1, 2, -4, true))),
          9,
          true,
          -5L,
          "faked",
          List.of(new ClockOffset("node", -2, 1)),
          true);
  private static final HostId HOST = new HostId("host", 1L << 62);
  private static final long NOW = 1_800_000_000_000_000L;
  private static final Page PAGE =
      new PageBuilder()
          .add(0, 0, new byte[0], 0)
          .add(7, 1L << 40, new byte[] {1, 2, 3}, NOW)
          .build();
  private static final StreamId STREAM = new StreamId("a", 63, -5);
  private static final List<Message> ONE_OF_EACH =
      List.of(
          new Message.Ship("hôte", "pay", List.of(Long.MAX_VALUE, 0L)),
          new Message.Follow("n1", -7, List.of("a", "../b"), List.of("c"), List.of(0, 63)),
          new Message.Hints(1, 20),
          new Message.Relayed(
              List.of(
                  new Stretch(STREAM, 3, 5, List.of(PAGE, PAGE))
                      .after(new Page.Transit(NOW, NOW + 9))),
              4),
          new Message.Lull(new Message.Position(STREAM, 10, 9)),
          new Message.Refusal("it has expired"),
          new Message.Runs(
              List.of(new ClusterView.Run("a", ClusterView.RunState.DELETED, List.of())), true),
          new Message.Welcome("cluster", "n1"),
          new Message.View(
              new ClusterView(
                  "cluster",
                  9,
                  4,
                  List.of(
                      new ClusterView.Member("n1", new Address("[::1]", 7001), true, true, "east")),
                  List.of(
                      new ClusterView.Run(
                          "a",
                          RunState.FINISHED,
                          List.of(HOST),
                          17,
                          List.of(HOST),
                          5,
                          3,
                          "pay",
                          40,
                          new Clearance(6, Map.of("h", List.of(new HistoryLength(2, 0, 7)))),
                          new Pause("n1", List.of("late")))),
                  List.of(HOST))),
          new Message.Pages(List.of(new Stretch(STREAM, 3, 5, List.of(PAGE, PAGE))), NOW, 4),
          new Message.Positions(List.of(new Message.Position(STREAM, 10, 200))),
          new Message.FetchPages(List.of(new Message.Position(STREAM, 10, 0))),
          new Message.Holdings(
              "a",
              1,
              List.of(
                  new Message.Holding(
                      (1L << 48) - 1,
                      10,
                      200,
                      NOW,
                      List.of(new Extent(300, 400), new Extent(500, 1L << 40)),
                      List.of(new Extent(0, 90))),
                  new Message.Holding(2, 0, 5, 0))),
          new Message.AllTold(-7),
          new Message.FetchBytes(1, "a", List.of(new Message.Range(1, 5, 100))),
          new Message.Bytes(1, PAGE),
          new Message.Request(1, new HostRequest.Register(HOST, "pay", List.of(3L, 0L))),
          new Message.Request(2, new HostRequest.Retire(HOST, List.of(), false)),
          new Message.Request(2, new HostRequest.Retire(HOST, List.of("a", "b"), true)),
          new Message.Request(6, new HostRequest.DoubtList("a", HOST, "why", Map.of(4L, 9L))),
          new Message.Request(6, new HostRequest.DoubtList(null, HOST, "why", Map.of())),
          new Message.Request(7, new HostRequest.ConfirmView()),
          new Message.Request(
              3,
              new HostRequest.ListHistories(
                  "a", HOST, List.of(new RunFacts.Listed(4, "p", 50, NOW)), true, List.of(4L))),
          new Message.Request(
              8,
              new HostRequest.ReportLengths(
                  "a",
                  HOST,
                  4,
                  List.of(new HistoryLength((1L << 48) - 1, 0, 9), new HistoryLength(2, 5, 7)),
                  true)),
          new Message.Request(
              9, new HostRequest.Discarded("a", List.of(new HistoryLength(2, 0, 7)))),
          new Message.Request(
              9,
              new HostRequest.AnswerRoll(
                  "a", HOST, 3, 77, true, List.of(new HistoryLength(2, 0, 7)), true)),
          new Message.Request(
              4, new HostRequest.ReportLoss("a", new RunFacts.Loss(4L, "p", "why", 9L))),
          new Message.Request(
              5, new HostRequest.ReportLoss("a", new RunFacts.Loss(null, "p", "why"))),
          new Message.Reply(5, "no majority", List.of()),
          new Message.Reply(6, "", List.of(2L, 7L)),
          new Message.Request(
              9, new HostRequest.ClaimIds("a", List.of(new IdClaim(2, "p", Long.MIN_VALUE)))),
          new Message.ClockQuestion("h", -7, null, List.of()),
          new Message.ClockQuestion(
              "h", -7, new ClockReading(5, -3, 9, ClockReading.NEVER), List.of("r")),
          new Message.ClockAnswer(-1, 2, 3, List.of(new ClockDifference("r", "g", 4, 5))),
          new Message.Request(
              3, new HostRequest.ReportClock("r", "h", List.of(-1L, 2L), null, 0, ACCOUNT)),
          new Message.Request(
              3,
              new HostRequest.ReportClock(
                  "r", "h", List.of(), new Clocks.Breach(-5, Long.MAX_VALUE, "set"), 8, ACCOUNT)),
          new Message.SpoolUse(600, 1L << 33, 12, "no access", new ClockOffset("n", -4, 1)));

  @Test
  void everyMessageReadsBackAsWritten() {
    for (Message message : ONE_OF_EACH) {
      assertThat(MessageReader.read(encode(message))).usingRecursiveComparison().isEqualTo(message);
    }
    assertThat(ONE_OF_EACH.stream().map(message -> encode(message)[0]).distinct())
        .hasSameSizeAs(MessageType.values());
  }

  @Test
  void aMessageCutShortIsRefused() {
    for (Message message : ONE_OF_EACH) {
      byte[] frame = encode(message);
      for (int length = 0; length < frame.length; length++) {
        byte[] cut = Arrays.copyOf(frame, length);
        assertThatThrownBy(() -> MessageReader.read(cut)).isInstanceOf(MalformedException.class);
      }
    }
  }

  @Test
  void fuzzedFramesAreRefusedOrReadConsistently() {
    Random random = new Random(1);
    int accepted = 0;
    for (int i = 0; i < 300_000; i++) {
      byte[] frame = mutate(encode(ONE_OF_EACH.get(random.nextInt(ONE_OF_EACH.size()))), random);
      Message message;
      try {
        message = MessageReader.read(frame);
      } catch (MalformedException refused) {
        continue;
      }
      accepted++;
      byte[] canonical = encode(message);
      assertThat(encode(MessageReader.read(canonical))).isEqualTo(canonical);
    }
    assertThat(accepted).isBetween(10_000, 290_000);
  }

  @Test
  void anotherVersionIsRefusedByName() {
    byte[] frame = encode(new Message.Ship("host"));
    frame[1] = 1;

    assertThatThrownBy(() -> MessageReader.read(frame)).hasMessageContaining("version 1, not 8");
  }

  @Test
  void aPieceCostsAFewBytesOfHeader() {
    PageBuilder page = new PageBuilder();
    new Random(1)
        .longs(600, 0, 1L << 42)
        .sorted()
        .forEach(id -> page.add(id, 50_000_000, new byte[85], NOW));

    assertThat(page.build().length()).isLessThan(600 * (85 + 13));
  }

  @Test
  void aPageReadsBackInPlace() {
    Pieces pieces = PAGE.pieces();

    assertThat(pieces.histories()).containsExactly(0, 7);
    assertThat(pieces.offsets()).containsExactly(0, 1L << 40);
    assertThat(pieces.aliveMicros()).containsExactly(0, NOW);
    assertThat(pieces.lengths()).containsExactly(0, 3);
    assertThat(Arrays.copyOfRange(pieces.bytes(), pieces.starts()[1], PAGE.length()))
        .containsExactly(1, 2, 3);
  }

  @Test
  void aFuzzedPageIsRefusedOrStaysWithinItsBytes() {
    Random random = new Random(1);
    int accepted = 0;
    for (int i = 0; i < 50_000; i++) {
      byte[] bytes = mutate(PAGE.bytes().clone(), random);
      try {
        for (PageCursor piece = new PageCursor(new Page(bytes, bytes.length)); piece.next(); ) {
          assertThat(piece.start() + piece.length()).isBetween(0, bytes.length);
        }
        accepted++;
      } catch (MalformedException refused) {
        continue;
      }
    }
    assertThat(accepted).isBetween(1_000, 49_000);
  }

  private static byte[] mutate(byte[] frame, Random random) {
    byte[] result =
        random.nextInt(4) == 0 ? Arrays.copyOf(frame, 1 + random.nextInt(2 * frame.length)) : frame;
    for (int count = random.nextInt(3); count >= 0; count--) {
      int at = random.nextInt(result.length);
      if (random.nextInt(4) == 0) {
        Arrays.fill(result, at, Math.min(result.length, at + random.nextInt(11)), (byte) 0xFF);
      } else {
        result[at] = (byte) random.nextInt(256);
      }
    }
    return result;
  }

  private static byte[] encode(Message message) {
    Encoder out = new Encoder();
    MessageWriter.write(message, out);
    return out.toBytes();
  }
}
