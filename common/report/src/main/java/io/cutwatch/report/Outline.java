package io.cutwatch.report;

import io.cutwatch.api.Explanation;
import io.cutwatch.api.WatchReport;
import io.cutwatch.model.Excerpt;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An explanation's words for another program to lay out, such as the live page. */
public record Outline(List<Block> words, @Nullable Excerpt excerpt, boolean removed) {
  private static final int MAX_ROWS = 8;

  /** Has one of its fields. A table's first row is its headings. */
  public record Block(
      @Nullable String heading, @Nullable String sentence, @Nullable List<List<String>> table) {}

  public static Outline of(Explanation explanation) {
    List<Block> words = new ArrayList<>();
    Page page =
        new Page() {
          @Override
          public void watch(WatchReport watch, String condition) {
            heading(watch.name() + ": " + watch.verdict());
            sentence(condition);
          }

          @Override
          public void heading(String text) {
            words.add(new Block(SafeText.of(text), null, null));
          }

          @Override
          public void sentence(String text) {
            words.add(new Block(null, SafeText.of(text), null));
          }

          @Override
          public void leftOut(int rows) {
            sentence("... and " + Units.number(rows) + " more.");
          }

          @Override
          public void table(Table table) {
            words.add(new Block(null, null, table.cells()));
          }
        };
    new ExplanationLayout(page, MAX_ROWS).explanation(explanation);
    return new Outline(words, explanation.excerpt(), explanation.removed());
  }
}
