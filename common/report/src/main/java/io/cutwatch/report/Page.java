package io.cutwatch.report;

import io.cutwatch.api.WatchReport;

/** What a report is laid out on, so that text and HTML say the same things. */
interface Page {
  /** Starts the section of a watch. */
  void watch(WatchReport watch, String condition);

  /** Starts a part of the current section. */
  void heading(String text);

  void sentence(String text);

  void table(Table table);

  /** Follows a table that lacks so many rows. */
  default void leftOut(int rows) {
    sentence(Layout.andMore(rows));
  }
}
