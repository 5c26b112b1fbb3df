package io.cutwatch.report;

import io.cutwatch.api.Report;
import io.cutwatch.api.Verdict;
import io.cutwatch.api.WatchReport;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A report as one HTML file, with no scripts and no outside assets. */
public final class HtmlReport {
  private static final int MAX_ROWS = 200;

  private static final String HEAD =
      """
      <!DOCTYPE html>
      <html lang="en">
      <meta charset="utf-8">
      <meta name="viewport" content="width=device-width, initial-scale=1">
      <meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'">
      <style>
      :root { color-scheme: light dark; }
      body { font: 15px/1.5 system-ui, sans-serif; max-width: 76rem; margin: 2rem auto; padding: 0 1rem; }
      h2 { margin: 2.5rem 0 .3rem; padding-top: 1rem; border-top: 1px solid #8886; }
      h3 { margin: 1.3rem 0 .3rem; font-size: 1rem; }
      p { margin: .3rem 0; overflow-wrap: anywhere; }
      table { border-collapse: collapse; font-variant-numeric: tabular-nums; }
      th, td { text-align: left; padding: .2rem 1.4rem .2rem 0; border-bottom: 1px solid #8883; }
      th { font-weight: 500; opacity: .7; }
      .verdict { color: #fff; font-size: .8rem; font-weight: 600; padding: .15rem .6rem; border-radius: 1rem; }
      .detected, .error { background: #b42318; }
      .incomplete { background: #945f00; }
      .never-held { background: #1a7340; }
      </style>
      """;

  private HtmlReport() {}

  public static String of(Report report, List<RunError> errors) {
    return of(report, errors, null);
  }

  public static String of(Report report, List<RunError> errors, @Nullable Comparison comparison) {
    HtmlPage page = new HtmlPage();
    page.html.append(HEAD);
    page.element("title", "Cutwatch: " + report.run());
    page.element("h1", "Cutwatch: " + report.run());
    errors.forEach(page::error);
    page.element("p", Layout.summary(report));
    page.contents(report.watches());
    Layout layout = new Layout(page, MAX_ROWS);
    if (comparison != null) {
      layout.comparison(comparison);
    }
    report.watches().forEach(layout::watch);
    return page.html + "</html>\n";
  }

  private static final class HtmlPage implements Page {
    private final StringBuilder html = new StringBuilder();
    private int sections;

    void error(RunError error) {
      html.append("<p><span class=\"verdict error\">error</span> ")
          .append(escape(error.message()) + "</p>\n");
    }

    void contents(List<WatchReport> watches) {
      html.append("<table>\n<tr><th>watch<th>verdict<th>detections<th>gaps\n");
      int section = 0;
      for (WatchReport watch : watches) {
        html.append("<tr><td><a href=\"#watch-" + ++section + "\">" + escape(watch.name()) + "</a>")
            .append("<td>" + badge(watch.verdict()))
            .append("<td>" + Units.number(watch.detectionCount()))
            .append("<td>" + Units.number(watch.gaps().size()) + "\n");
      }
      html.append("</table>\n");
    }

    @Override
    public void watch(String name, Verdict verdict, String condition) {
      html.append("<h2 id=\"watch-" + ++sections + "\">")
          .append(escape(name) + " " + badge(verdict) + "</h2>\n");
      element("code", condition);
    }

    @Override
    public void heading(String text) {
      element("h3", text);
    }

    @Override
    public void sentence(String text) {
      element("p", text);
    }

    @Override
    public void table(Table table) {
      html.append("<table>\n");
      String cellTag = "<th>";
      for (List<String> row : table.cells()) {
        html.append("<tr>");
        for (String cell : row) {
          html.append(cellTag).append(escape(cell));
        }
        html.append('\n');
        cellTag = "<td>";
      }
      html.append("</table>\n");
    }

    void element(String tag, String text) {
      html.append("<" + tag + ">" + escape(text) + "</" + tag + ">\n");
    }

    private static String badge(Verdict verdict) {
      return "<span class=\"verdict " + verdict + "\">" + verdict + "</span>";
    }

    /** Users' text only ever goes between tags, never into an attribute. */
    private static String escape(String text) {
      return SafeText.of(text).replace("&", "&amp;").replace("<", "&lt;").replace(">", "&gt;");
    }
  }
}
