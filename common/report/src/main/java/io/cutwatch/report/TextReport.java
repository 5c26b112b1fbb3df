package io.cutwatch.report;

import io.cutwatch.api.Explanation;
import io.cutwatch.api.Report;
import io.cutwatch.api.Reported;
import io.cutwatch.api.Verdict;
import io.cutwatch.api.WatchReport;
import io.cutwatch.model.RunError;
import java.util.Locale;

/** A report as plain text, safe for a terminal. Each result ends with a line break. */
public final class TextReport {
  private static final int MAX_ROWS = 12;

  private TextReport() {}

  /** Every watch, with the detections that the report holds, and then a summary. */
  public static String of(Report report) {
    StringBuilder text = new StringBuilder();
    report.watches().forEach(watch -> text.append(of(watch)).append('\n'));
    return text + summary(report);
  }

  public static String of(WatchReport watch) {
    TextPage page = new TextPage("  ");
    new Layout(page, MAX_ROWS).watch(watch);
    return page.text.toString();
  }

  /** One detection on its own, as it arrives. */
  public static String of(Reported detection) {
    TextPage page = new TextPage("");
    new DetectionLayout(page, MAX_ROWS).detection(detection, true);
    return page.text.toString();
  }

  public static String of(Explanation explanation) {
    TextPage page = new TextPage(explanation.detection() == null ? "  " : "");
    new ExplanationLayout(page, MAX_ROWS).explanation(explanation);
    return page.text.toString();
  }

  public static String of(Comparison comparison) {
    TextPage page = new TextPage("");
    new Layout(page, MAX_ROWS).comparison(comparison);
    return page.text.toString();
  }

  public static String of(RunError error) {
    return "ERROR: " + SafeText.of(error.message()) + "\n";
  }

  /** Only the verdicts, for a reader who has seen the detections arrive. */
  public static String verdicts(Report report) {
    Table table = new Table("watch", "verdict", "detections", "gaps", "result");
    for (WatchReport watch : report.watches()) {
      table.add(
          watch.name(),
          watch.verdict().toString(),
          Units.number(watch.detectionCount()),
          watch.gaps().isEmpty() ? "" : Units.number(watch.gaps().size()),
          Layout.result(watch));
    }
    return table.text("") + "\n" + summary(report);
  }

  /** One line that counts the verdicts. */
  public static String summary(Report report) {
    return Layout.summary(report) + "\n";
  }

  private static final class TextPage implements Page {
    private final StringBuilder text = new StringBuilder();
    private final String indent;

    TextPage(String indent) {
      this.indent = indent;
    }

    @Override
    public void watch(WatchReport watch, String condition) {
      Verdict verdict = watch.verdict();
      String word = verdict.toString();
      line(
          "",
          watch.name()
              + ": "
              + (verdict == Verdict.DETECTED ? word.toUpperCase(Locale.ROOT) : word));
      line(indent, condition);
    }

    @Override
    public void heading(String heading) {
      if (!text.isEmpty()) {
        text.append('\n');
      }
      line(indent, heading);
    }

    @Override
    public void sentence(String sentence) {
      line(indent + "  ", sentence);
    }

    @Override
    public void table(Table table) {
      text.append(table.text(indent + "  "));
    }

    private void line(String margin, String line) {
      text.append(margin).append(SafeText.of(line)).append('\n');
    }
  }
}
