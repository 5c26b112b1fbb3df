package io.cutwatch.shiviz;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.checker.Checker;
import io.cutwatch.checker.Findings;
import io.cutwatch.checker.MemoryPageFile;
import io.cutwatch.checker.base.Base;
import io.cutwatch.model.Conclusion;
import io.cutwatch.model.Detection;
import io.cutwatch.model.Gap;
import io.cutwatch.model.RunFacts;
import io.cutwatch.probe.StampKind;
import io.cutwatch.trace.PlayedHistory;
import io.cutwatch.trace.TracePlayer;
import io.cutwatch.watch.Watch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What the real probe and checker make of a log and one watch. */
final class Checked implements Findings {
  final Log log;
  final List<Detection> detections = new ArrayList<>();
  final List<Gap> gaps = new ArrayList<>();
  private boolean concluded;

  Checked(List<LogText> files, LogFormat format, String flags, String condition, StampKind kind) {
    List<Watch> watches = List.of(Watch.parse("w", condition, "watches:1"));
    log = Log.read(files, format, FlagsFile.parse(flags, "flags"), watches, line -> {});
    Map<Long, byte[]> bytes = new HashMap<>();
    Checker checker =
        Checker.at(
            Base.START,
            new Checker.Resources(
                (history, offset, into, length) ->
                    System.arraycopy(bytes.get(history), (int) offset, into, 0, length),
                new MemoryPageFile(),
                4 << 20),
            this);
    List<RunFacts.Listed> listed = new ArrayList<>();
    for (PlayedHistory history : TracePlayer.play(log.trace(), watches, "run", kind, done -> {})) {
      bytes.put(history.id(), history.bytes());
      listed.add(new RunFacts.Listed(history.id(), history.process(), history.bytes().length, 0));
      checker.historyGrew(history.id(), history.bytes().length, 0);
    }
    checker.factsChanged(new RunFacts(1, log.trace().roster(), true, List.of(), listed, List.of()));
    checker.addWatch(watches.get(0).spec());
    for (long step = 0; !concluded; step++) {
      assertThat(step).as("steps without a conclusion").isLessThan(100_000);
      checker.step(step * 10_000_000);
    }
  }

  static Checked of(String text, LogFormat format, String flags, String condition) {
    return new Checked(
        List.of(LogText.of("log", text)), format, flags, condition, StampKind.DIRECT);
  }

  static LogFormat format(
      @Nullable String regex,
      @Nullable String delimiter,
      @Nullable String execution,
      @Nullable String timeFormat) {
    return new LogFormat(regex, delimiter, execution, timeFormat, List.of());
  }

  String verdict() {
    return !detections.isEmpty() ? "detected" : gaps.isEmpty() ? "never-held" : "incomplete";
  }

  @Override
  public boolean hasRoom() {
    return true;
  }

  @Override
  public void detected(Detection detection) {
    detections.add(detection);
  }

  @Override
  public void concluded(Conclusion conclusion) {
    concluded = true;
    gaps.addAll(conclusion.gaps());
  }
}
