package io.cutwatch.shiviz;

import io.cutwatch.watch.FlagName;

/** A flag taking a value that it did not have. */
record Change(FlagName flag, boolean value) {}
