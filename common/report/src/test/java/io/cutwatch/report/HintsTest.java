package io.cutwatch.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.api.Report;
import io.cutwatch.api.Verdict;
import io.cutwatch.api.WatchReport;
import io.cutwatch.model.TermCount;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a report says beside its verdicts. */
class HintsTest {
  private static final WatchReport WATCH =
      new WatchReport(
          "w",
          "lock@$a AND lock@$b",
          null,
          Verdict.NEVER_HELD,
          List.of(),
          List.of(new TermCount("lock@$a", 900, false, null, 796)),
          0,
          List.of(),
          0,
          List.of());

  @Test
  void itCountsTheRaisesOfASecondThread() {
    assertThat(TextReport.of(new Report("r", true, true, 0, List.of(WATCH), List.of())))
        .contains("lock@$a  900 times  796 times, a second thread raised it while true")
        .contains("no watch sees two threads that set it overlap");
  }

  @Test
  void aNoteOfSeveralLinesKeepsToItsColumn() {
    var table = new Table("process", "note");
    table.addNoted("a", "timed out\r\n\tat Lease.renew\n");

    assertThat(table.text(""))
        .isEqualTo("process  note\na        timed out\n           at Lease.renew\n");
  }

  @Test
  void itNamesTheHostsThatItCovers() {
    var report =
        new Report(
            "r", true, true, 0, List.of(WATCH), List.of(), List.of("db1", "db2"), List.of(), false);

    assertThat(TextReport.of(report)).endsWith("1 never-held. That covers 2 hosts: db1, db2.\n");
  }
}
