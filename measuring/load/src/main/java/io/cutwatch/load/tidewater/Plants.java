package io.cutwatch.load.tidewater;

import java.util.List;
import java.util.Map;

/** Turns the generator's record into the matches that the debugger must report. */
public interface Plants {
  /** An instance of a watch, and the intervals of its earliest match. */
  record Plant(String watch, Map<String, String> bindings, List<Mark> marks) {}

  /** How many marks with this one's subject make a whole plant. */
  int marksPerPlant(Mark mark);

  List<Plant> matches(List<Mark> wholePlant);
}
