package io.cutwatch.probe.spool;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.probe.StampKind;
import io.cutwatch.probe.internal.RecordingProbe;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TimingMarkTest {
  @TempDir Path root;

  @ParameterizedTest
  @CsvSource({"DIRECT, false", "DIRECT, true", "VECTOR, false"})
  void aCallThatReadsTheClockSaysSoUntilItsRecordIsPublished(StampKind kind, boolean race)
      throws IOException {
    SpoolEntry entry = SpoolEntry.of(new Spool(root).run("r"), "a", 1);
    NameIndex.of(new Spool(root).run("r")).add(entry);
    WriterLock lock = new WriterLock(entry);
    assertThat(lock.tryTakeTurn()).isTrue();
    SpoolFile file = SpoolFile.create(entry, "a", kind);
    List<Boolean> markedAtEachReading = new ArrayList<>();
    RecordingProbe probe =
        new SpoolSink(entry, file, lock, 1L << 20)
            .recover(
                () -> {
                  markedAtEachReading.add(file.hasTimedBeyond(file.length()));
                  return 1;
                });
    probe.open("a", "h", null, 0);
    if (race) {
      probe.startRacing();
    }
    markedAtEachReading.clear();

    for (boolean value : List.of(true, true, false)) {
      probe.flag("up").set(value);
      probe.keyedFlag("lock").set(7, value, "a note");
      assertThat(file.hasTimedBeyond(file.length())).isFalse();
    }
    probe.close();
    assertThat(markedAtEachReading).hasSizeGreaterThanOrEqualTo(5).containsOnly(true);
  }
}
