package io.cutwatch.shiviz;

import io.cutwatch.watch.FlagName;

/** A flag taking a value that it did not have or, if it {@code repeats}, being raised again. */
record Change(FlagName flag, boolean value, boolean repeats) {
  Change(FlagName flag, boolean value) {
    this(flag, value, false);
  }
}
