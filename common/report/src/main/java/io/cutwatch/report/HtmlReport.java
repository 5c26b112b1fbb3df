package io.cutwatch.report;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutwatch.api.Json;
import io.cutwatch.api.Report;
import io.cutwatch.api.Reported;
import io.cutwatch.api.WatchReport;
import io.cutwatch.model.Excerpt;
import io.cutwatch.model.RunError;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A report as one HTML file, with no outside assets. Only its diagrams need a script. */
public final class HtmlReport {
  private static final int MAX_ROWS = 200;

  private static final String HEAD =
      """
      <!DOCTYPE html>
      <html lang="en">
      <meta charset="utf-8">
      <meta name="viewport" content="width=device-width, initial-scale=1">
      <meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'; script-src data:">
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
      .failed, .error { background: #b42318; }
      .incomplete { background: #945f00; }
      .passed { background: #1a7340; }
      </style>
      """;

  /** Excerpts by the numbers of their detections, and what draws them. */
  public record Diagrams(Map<Long, Excerpt> bySequence, String style, String scriptUrl) {
    static final Diagrams NONE = new Diagrams(Map.of(), "", "");
  }

  private HtmlReport() {}

  public static String of(Report report) {
    return of(report, null, Diagrams.NONE);
  }

  public static String of(Report report, @Nullable Comparison comparison, Diagrams diagrams) {
    HtmlPage page = new HtmlPage();
    page.html.append(HEAD);
    page.element("title", "Cutwatch: " + report.run());
    page.element("h1", "Cutwatch: " + report.run());
    report.errors().forEach(page::error);
    page.element("p", Layout.summary(report));
    page.contents(report.watches());
    Layout layout = new Layout(page, MAX_ROWS);
    if (comparison != null) {
      layout.comparison(comparison);
    }
    for (WatchReport watch : report.watches()) {
      layout.watch(watch);
      for (Reported found : watch.detections()) {
        Excerpt excerpt = diagrams.bySequence().get(found.sequence());
        if (excerpt != null) {
          page.diagram(found.sequence(), excerpt);
        }
      }
    }
    if (!diagrams.bySequence().isEmpty()) {
      page.html.append("<style>\n" + diagrams.style() + "</style>\n");
      page.html.append("<script type=\"module\" src=\"" + diagrams.scriptUrl() + "\"></script>\n");
    }
    return page.html + "</html>\n";
  }

  private static final class HtmlPage implements Page {
    private final StringBuilder html = new StringBuilder();
    private int sections;

    void error(RunError error) {
      html.append("<p><span class=\"verdict error\">error</span> ")
          .append(escape(error.message()) + "</p>\n");
    }

    void diagram(long sequence, Excerpt excerpt) {
      byte[] json = Json.MAPPER.valueToTree(excerpt).toString().getBytes(UTF_8);
      heading("Around detection " + sequence);
      html.append("<div data-excerpt=\"" + Base64.getEncoder().encodeToString(json) + "\">")
          .append("Download this file to see the diagram, which a script draws.</div>\n");
    }

    void contents(List<WatchReport> watches) {
      html.append("<table>\n<tr><th>watch<th>verdict<th>detections<th>gaps\n");
      int section = 0;
      for (WatchReport watch : watches) {
        html.append("<tr><td><a href=\"#watch-" + ++section + "\">" + escape(watch.name()) + "</a>")
            .append("<td>" + badge(watch))
            .append("<td>" + Units.number(watch.detectionCount()))
            .append("<td>" + Units.number(watch.gaps().size()) + "\n");
      }
      html.append("</table>\n");
    }

    @Override
    public void watch(WatchReport watch, String condition) {
      html.append("<h2 id=\"watch-" + ++sections + "\">")
          .append(escape(watch.name()) + " " + badge(watch) + "</h2>\n");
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

    /** A verdict has the colour of what it means for the job. */
    private static String badge(WatchReport watch) {
      String result = watch.result().name().toLowerCase(Locale.ROOT);
      return "<span class=\"verdict " + result + "\">" + watch.verdict() + "</span>";
    }

    /** Users' text only ever goes between tags, never into an attribute. */
    private static String escape(String text) {
      return SafeText.of(text).replace("&", "&amp;").replace("<", "&lt;").replace(">", "&gt;");
    }
  }
}
