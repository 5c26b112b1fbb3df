package io.cutwatch.checker.index;

import static io.cutwatch.history.HistoryFormat.FLAG;
import static io.cutwatch.history.HistoryFormat.OPEN;
import static io.cutwatch.history.HistoryFormat.RESTART;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.checker.base.Base;
import io.cutwatch.history.HistoryDecoder;
import io.cutwatch.history.HistoryFormat;
import io.cutwatch.probe.StampKind;
import io.cutwatch.probe.scripted.ScriptedProbe;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Every row is read where its list says, with no index. */
class PageEncoderTest {
  private static final int PROCESSES = 70;

  private record Receive(int receiver, long time, int sender, long sentAt) {}

  private record Event(int timeline, long position, long time, long wall, String key, long value) {
    static Event of(int timeline, EventRow row) {
      return new Event(
          timeline, row.position(), row.time(), row.wall(), row.key().text(), row.value());
    }
  }

  private final List<Receive> receives = new ArrayList<>();
  private final List<Event> byProcess = new ArrayList<>();
  private final List<Event> byFlag = new ArrayList<>();
  private final List<Integer> rareTypes = new ArrayList<>();
  private final List<Receive> told = new ArrayList<>();
  private final Set<long[]> receivePages = Collections.newSetFromMap(new IdentityHashMap<>());

  private static List<byte[]> histories(StampKind kind) {
    var random = new Random(1);
    List<ScriptedProbe> all =
        IntStream.range(0, PROCESSES)
            .mapToObj(i -> ScriptedProbe.open("run", "p" + i, i + 1, kind, 0))
            .toList();
    for (int turn = 0; turn < 20_000; turn++) {
      ScriptedProbe process = all.get(random.nextInt(PROCESSES));
      process.setWall(turn);
      switch (random.nextInt(16)) {
        case 0 -> process.probe().keyedFlag("lock").mark(random.nextInt(100));
        case 1 -> process.probe().keyedFlag("lock").mark("key-" + random.nextInt(100));
        case 2 -> process.probe().gauge("term").set(random.nextLong());
        default -> process.probe().accept(all.get(random.nextInt(PROCESSES)).probe().stamp());
      }
    }
    all.get(3).restart();
    return all.stream().map(ScriptedProbe::bytes).toList();
  }

  /** In ticks that end anywhere in a record. */
  private void encode(List<byte[]> histories, int mostBytes) {
    var numbers = new HistoryNumbers(forgotten -> false);
    var tables = new RecordTables(null);
    for (int timeline = 0; timeline < PROCESSES; timeline++) {
      tables.add(numbers.of(timeline + 1));
    }
    var encoder =
        new PageEncoder(
            new PageEncoder.Numbering(numbers, new FlagNames()),
            true,
            new ForgottenPeers(() -> Base.START),
            this::tell);
    var rows = new Rows();
    rows.makeRoom(PROCESSES);
    encoder.writeTo(rows.ring);
    var random = new Random(2);
    int[] read = new int[PROCESSES];
    while (IntStream.range(0, PROCESSES).anyMatch(i -> read[i] < histories.get(i).length)) {
      for (int i = 0; i < PROCESSES; i++) {
        var state = new RecordState(tables, i);
        int to = Math.min(histories.get(i).length, read[i] + random.nextInt(mostBytes));
        encoder.encode(state, histories.get(i), read[i], to, 0, Long.MAX_VALUE);
        read[i] = encoder.accepted();
        encoder.leave(state, read[i], to);
      }
      encoder.finish();
      encoder.listIn(rows, 0);
    }
    for (int timeline = 0; timeline < PROCESSES; timeline++) {
      takeReceives(rows.receives, timeline);
      takeEvents(rows.events.lists, timeline);
    }
    encoder.events.changeLists.forEach(this::takeChanges);
    for (RareRecords rare = encoder.takeRareRecords(); rare.next(); ) {
      rareTypes.add(rare.type());
    }
  }

  private void tell(int timeline, long[] messages, int from, int to) {
    for (int at = from; at < to; at += MessagesBySender.WORDS) {
      long received = messages[at + MessagesBySender.RECEIVED];
      long sent = messages[at + MessagesBySender.SENT];
      assertThat(PackedPoint.timeline(received)).isEqualTo(timeline);
      told.add(
          new Receive(
              timeline,
              PackedPoint.time(received),
              PackedPoint.timeline(sent),
              PackedPoint.time(sent)));
    }
  }

  private void takeReceives(RowLists lists, int timeline) {
    for (long number = 0; number < lists.end(timeline); number++) {
      long place = lists.get(timeline, number, RowLists.PLACE);
      var row = new ReceiveRow(lists.ring, place);
      for (int i = 0; i < row.count(); i++) {
        long entry = row.entry(i);
        long time = row.time(entry);
        receives.add(new Receive(timeline, time, row.other(entry), time - row.lag(entry)));
      }
      // With no memory to aim at, a ring has a frame of its own for each page.
      receivePages.add(lists.ring.frame(place));
      assertThat(lists.get(timeline, number, RowLists.TIME))
          .isEqualTo(receives.get(receives.size() - 1).time);
    }
  }

  private void takeEvents(RowLists lists, int timeline) {
    for (long number = 0; number < lists.end(timeline); number++) {
      long place = lists.get(timeline, number, RowLists.PLACE);
      EventRow row = EventRow.at(lists.ring.frame(place), PageRing.offset(place));
      for (; row.hasEntry(); row.next()) {
        byProcess.add(Event.of(timeline, row));
      }
      assertThat(lists.get(timeline, number, RowLists.TIME))
          .isEqualTo(byProcess.get(byProcess.size() - 1).time);
    }
  }

  private void takeChanges(ChangeList run) {
    List<Integer> order = new ArrayList<>();
    for (; run.hasRun(); run.nextRun()) {
      order.add(run.flag() * ChangeLogs.BUCKETS + run.bucket());
      for (int i = 0; i < run.count(); i++) {
        EventRow event = run.event(i);
        int route = FlagNames.isKeyed(run.flag()) ? event.key().route() : 0;
        assertThat(List.of(event.flag(), ChangeList.print(route), route % ChangeLogs.BUCKETS))
            .isEqualTo(List.of(run.flag(), run.printOf(i), run.bucket()));
        assertThat(event.time()).isLessThanOrEqualTo(run.latestTime());
        byFlag.add(Event.of(run.timeline(i), event));
      }
    }
    assertThat(order).isSorted();
  }

  @ParameterizedTest
  @EnumSource(StampKind.class)
  void pagesHaveWhatTheDecoderReadsWhereverTheTicksEnd(StampKind kind) {
    List<byte[]> histories = histories(kind);
    List<Receive> heard = new ArrayList<>();
    List<Event> events = new ArrayList<>();
    for (int timeline = 0; timeline < PROCESSES; timeline++) {
      decode(timeline, histories.get(timeline), heard, events);
    }

    encode(histories, 300);

    told.sort(Comparator.comparingInt(Receive::receiver));
    byFlag.sort(Comparator.comparingInt(Event::timeline).thenComparingLong(Event::position));
    assertThat(receives).isEqualTo(heard);
    assertThat(told).isEqualTo(heard);
    assertThat(byProcess).isEqualTo(events);
    assertThat(byFlag).isEqualTo(events);
    assertThat(rareTypes).containsOnly(OPEN, FLAG, RESTART);
  }

  private static void decode(int timeline, byte[] bytes, List<Receive> heard, List<Event> events) {
    var record = new HistoryDecoder();
    record.feed(bytes, 0, bytes.length);
    List<Integer> peers = new ArrayList<>();
    long position = 0;
    for (int type; (type = record.next()) != HistoryDecoder.INCOMPLETE; ) {
      if (type == HistoryFormat.PEER) {
        peers.add((int) record.id() - 1);
      } else if (type == HistoryDecoder.HEARD) {
        int sender = peers.get((int) record.argument());
        heard.add(new Receive(timeline, record.heardAt(), sender, record.sentAt()));
      } else if (record.position() > position) {
        boolean keyed = type == HistoryFormat.RAISE_KEY || type == HistoryFormat.LOWER_KEY;
        long value = record.hasValue() ? record.value() : 0;
        String key = keyed ? record.key() : "";
        events.add(new Event(timeline, ++position, record.time(), record.wall(), key, value));
      }
    }
  }

  @Test
  void aReceiveInALongRowTakesFewBytes() {
    encode(histories(StampKind.DIRECT), 4_000);

    long receiveBytes = receivePages.stream().mapToLong(page -> page.length).sum() * Long.BYTES;
    assertThat((double) receiveBytes / receives.size()).isLessThan(4.5);
  }
}
