package io.cutwatch.checker.base;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.checker.Checker;
import io.cutwatch.checker.Findings;
import io.cutwatch.checker.MemoryPageFile;
import io.cutwatch.checker.match.NeedsSurvey;
import io.cutwatch.model.Conclusion;
import io.cutwatch.model.Detection;
import io.cutwatch.model.Gap;
import io.cutwatch.model.RunFacts;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.probe.Probe;
import io.cutwatch.probe.StampKind;
import io.cutwatch.probe.scripted.ScriptedProbe;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Jobs that come and go after a base cost the same, however many ended before it. */
class ManyStrangersTest implements Findings {
  private static final int JOBS = 2_000;

  private final List<ScriptedProbe> probes = new ArrayList<>();
  private final List<byte[]> histories = new ArrayList<>();
  private final ScriptedProbe hub = open("hub");
  private final Checker checker =
      Checker.at(
          Base.START, new Checker.Resources(this::read, new MemoryPageFile(), 32 << 20), this);
  private long nowNanos;

  @BeforeEach
  void runJobsAndMakeABase() {
    checker.factsChanged(new RunFacts(1, null, false, List.of(), List.of(), List.of()));
    checker.addWatch(new WatchSpec("w", "lock@$x AND lock@$y", null));
    checker.addWatch(new WatchSpec("named", "lock@job-1 AND lock@job-2", null));
    runJobs(true);
    NeedsSurvey survey = checker.survey(0);
    Needs needs = survey.step();
    while (needs == null) {
      needs = survey.step();
    }
    Map<Long, Long> lengths = new HashMap<>();
    probes.forEach(probe -> lengths.put(probe.id(), probe.length()));
    var maker = new BaseMaker(Base.START, this::read, lengths, RunFacts.NONE, List.of(needs));
    checker.rebase(KeptBases.of(MemoryBase.START.next(maker, Map.of("w", 0L, "named", 0L)).base()));
    assertThat(checker.bases().oldest().cutoffs())
        .filteredOn(at -> at.lastEvent() > 0)
        .hasSizeGreaterThan(JOBS / 2);
  }

  @Test
  void thoseThatHaveHeardOfAllBringNoGapAndTakeLittleWorkEach() {
    runJobs(true);
    long before = checker.effort();

    assertThat(checker.progress("w").gaps()).noneMatch(ManyStrangersTest::isOfStranger);
    assertThat(checker.effort() - before).isLessThan(200L * JOBS);
  }

  @Test
  void ofThoseThatHaveNotOnlySomeAreNamed() {
    runJobs(false);

    assertThat(checker.progress("w").gaps())
        .filteredOn(ManyStrangersTest::isOfStranger)
        .hasSize(64);
  }

  @Test
  void aReportLooksOnlyAtTheProcessesThatAWatchIsAbout() {
    runJobs(true);
    long before = checker.effort();

    assertThat(checker.progress("named").gaps()).noneMatch(ManyStrangersTest::isOfStranger);
    assertThat(checker.effort() - before).isLessThan(10);
  }

  private static boolean isOfStranger(Gap gap) {
    return gap.reason().contains("trimmed history");
  }

  /** Jobs that do not hear from the hub still follow each other, so that none overlap. */
  private void runJobs(boolean fromHub) {
    byte[] stamp = null;
    for (int i = 0; i < JOBS; i++) {
      Probe job = open("job-" + probes.size()).probe();
      stamp = fromHub ? hub.probe().stamp() : stamp;
      if (stamp != null) {
        job.accept(stamp);
      }
      job.flag("lock").set(true);
      job.flag("lock").set(false);
      stamp = job.stamp();
      hub.probe().accept(stamp);
      job.close();
    }
    histories.clear();
    probes.forEach(probe -> histories.add(probe.bytes()));
    probes.forEach(probe -> checker.historyGrew(probe.id(), probe.length(), 0));
    for (int idle = 0; idle < 10; ) {
      nowNanos += 100_000_000;
      idle = checker.step(nowNanos) ? 0 : idle + 1;
    }
  }

  private ScriptedProbe open(String process) {
    var probe = ScriptedProbe.open("run", process, probes.size() + 1, StampKind.DIRECT, 0);
    probe.probe().flag("lock");
    probes.add(probe);
    return probe;
  }

  private void read(long history, long offset, byte[] into, int length) {
    System.arraycopy(histories.get((int) history - 1), (int) offset, into, 0, length);
  }

  @Override
  public boolean hasRoom() {
    return true;
  }

  @Override
  public void detected(Detection detection) {}

  @Override
  public void concluded(Conclusion conclusion) {}
}
