package io.cutwatch.report;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Rows of text under headings. Its cells are {@link SafeText}. */
public final class Table {
  private final List<List<String>> rows = new ArrayList<>();

  public Table(String... headings) {
    rows.add(List.of(headings));
  }

  /** Adds a row with a cell for each heading. */
  public void add(String... cells) {
    rows.add(Arrays.stream(cells).map(SafeText::of).toList());
  }

  /** The same for a row that ends in a note, each further line of which gets a row of its own. */
  void addNoted(String... cells) {
    String[] row = cells.clone();
    for (String line : cells[cells.length - 1].stripTrailing().split("\\R", -1)) {
      row[row.length - 1] = line.replace("\t", "  ");
      add(row);
      Arrays.fill(row, "");
    }
  }

  /** The headings and then the rows, without the columns that are empty in every row. */
  public List<List<String>> cells() {
    int[] used =
        IntStream.range(0, rows.get(0).size())
            .filter(c -> rows.stream().skip(1).anyMatch(row -> !row.get(c).isEmpty()))
            .toArray();
    return rows.stream().map(row -> Arrays.stream(used).mapToObj(row::get).toList()).toList();
  }

  /** The table with its columns aligned, or nothing if it has no rows. */
  public String text(String indent) {
    if (rows.size() == 1) {
      return "";
    }
    List<List<String>> cells = cells();
    int[] widths = new int[cells.get(0).size()];
    for (List<String> row : cells) {
      Arrays.setAll(widths, c -> Math.max(widths[c], width(row.get(c))));
    }
    StringBuilder text = new StringBuilder();
    for (List<String> row : cells) {
      StringBuilder line = new StringBuilder(indent);
      for (int c = 0; c < widths.length; c++) {
        line.append(row.get(c)).append(" ".repeat(widths[c] - width(row.get(c)) + 2));
      }
      text.append(line.toString().stripTrailing()).append('\n');
    }
    return text.toString();
  }

  private static int width(String cell) {
    return cell.codePointCount(0, cell.length());
  }
}
