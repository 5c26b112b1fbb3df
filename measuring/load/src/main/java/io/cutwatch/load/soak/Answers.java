package io.cutwatch.load.soak;

import java.util.List;
import java.util.stream.Stream;

/**
 * How the debugger's answers compare with the generator's record.
 *
 * @param planted matches that the generator made
 * @param missed those not reported rightly while the service ran
 * @param foundLate those of the missed that were reported rightly afterwards
 * @param missedInGaps those of the missed that never came, and that a gap of their watch covers
 * @param falseAlarms detections that are not in the record, lack a valid proof, or came twice
 * @param wrongVerdicts watches that ended with another verdict than is right, or with a gap
 * @param verdictsWithGaps those of the wrong verdicts that claim nothing false, and name a gap
 * @param retracted detections that the subscriber got, but that some node later lacked or changed
 * @param problems the first few mistakes, in words
 */
public record Answers(
    long planted,
    long missed,
    long foundLate,
    long missedInGaps,
    long falseAlarms,
    long wrongVerdicts,
    long verdictsWithGaps,
    long retracted,
    List<String> problems) {
  static final Answers NONE = new Answers(0, 0, 0, 0, 0, 0, 0, 0, List.of());

  public boolean allRight() {
    return missed + falseAlarms + wrongVerdicts + retracted == 0;
  }

  Answers plus(Answers other) {
    return with(planted + other.planted, other);
  }

  /** Adds the mistakes of another run, but not its plants. */
  Answers withMistakesOf(Answers other) {
    return with(planted, other);
  }

  private Answers with(long plants, Answers other) {
    return new Answers(
        plants,
        missed + other.missed,
        foundLate + other.foundLate,
        missedInGaps + other.missedInGaps,
        falseAlarms + other.falseAlarms,
        wrongVerdicts + other.wrongVerdicts,
        verdictsWithGaps + other.verdictsWithGaps,
        retracted + other.retracted,
        Stream.concat(problems.stream(), other.problems.stream()).toList());
  }
}
