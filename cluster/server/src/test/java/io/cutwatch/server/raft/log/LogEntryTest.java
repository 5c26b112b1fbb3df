package io.cutwatch.server.raft.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.ledger.Codec;
import io.cutwatch.ledger.Command.RecordAll;
import io.cutwatch.ledger.Command.RecordDetections;
import io.cutwatch.ledger.Command.RecordDetections.Encoded;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class LogEntryTest {
  private final LogEntry entry =
      new LogEntry(
          new UUID(-1, 2),
          new RecordAll(
              List.of(new RecordDetections("r", 3, List.of(new Encoded("i", new byte[] {7, 8}))))));

  @Test
  void packedDetectionsKeepTheirStoredForm() {
    byte[] stored = HexFormat.of().parseHex("41ffffffffffffffffff010201017203010169020708");
    assertThat(entry.encode()).isEqualTo(stored);
    assertThat(LogEntry.decode(stored)).usingRecursiveComparison().isEqualTo(entry);
  }

  @Test
  void detectionsThatEarlierLogsSpelledOutAreStillRead() {
    assertThat(LogEntry.decode(Codec.encode(entry))).usingRecursiveComparison().isEqualTo(entry);
  }

  @Test
  void soDoThoseThatSayWhetherTheyAreKnown() {
    var part = new RecordDetections("r", 3, List.of(new Encoded("i", new byte[] {7, 8}, true)), 5);
    var decided = new LogEntry(entry.request(), new RecordAll(List.of(part)));
    byte[] stored = HexFormat.of().parseHex("42ffffffffffffffffff0102010172030101690207080105");

    assertThat(decided.encode()).isEqualTo(stored);
    assertThat(LogEntry.decode(stored)).usingRecursiveComparison().isEqualTo(decided);
  }
}
