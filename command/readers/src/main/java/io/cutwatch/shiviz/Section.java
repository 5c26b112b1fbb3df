package io.cutwatch.shiviz;

/** The text of one execution in one file. Indexes count from the start of that file. */
record Section(LogText source, String label, int start, int end, Regex events) {
  Section part(String partLabel, int partStart, int partEnd) {
    return new Section(source, partLabel, partStart, partEnd, events);
  }

  Window around(int index) {
    return source.around(index, start, end);
  }
}
