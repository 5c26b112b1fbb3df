package io.cutwatch.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutwatch.model.Excerpt;
import io.cutwatch.report.HtmlReport;
import java.util.Base64;
import java.util.Map;
import java.util.regex.Pattern;

/** The live page's way of drawing, packed for a report that loads nothing. */
public final class ReportAssets {
  private static final Pattern IMPORTED = Pattern.compile("(?<= from \")\\./(\\w+\\.js)");

  private ReportAssets() {}

  public static HtmlReport.Diagrams drawing(Map<Long, Excerpt> bySequence) {
    return new HtmlReport.Diagrams(bySequence, text("diagram.css"), urlOf("report.js"));
  }

  private static String urlOf(String module) {
    String whole = IMPORTED.matcher(text(module)).replaceAll(other -> urlOf(other.group(1)));
    return "data:text/javascript;base64,"
        + Base64.getEncoder().encodeToString(whole.getBytes(UTF_8));
  }

  private static String text(String file) {
    return new String(LivePage.read(file), UTF_8);
  }
}
