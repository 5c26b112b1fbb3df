package io.cutwatch.checker.index;

/**
 * How much work each shortcut waits for. Like all {@link Thresholds} these change no answer, and
 * {@link #OFF} leaves a shortcut out.
 *
 * @param turnsBeforePrompt a search from both ends then follows prompt chains too
 * @param turnsToShare a cone that has scanned for so long leaves what it found to later ones
 * @param crowd so many rivals are worth setting aside behind a barrier
 * @param visitsToSort a search of a family then sorts its keys by their numbers
 * @param effortToYield a search that has taken so much {@link Effort} lets other watches go first
 * @param questionsPerGoBetween where {@link GoBetweens} show little, they are tried once in so many
 * @param forcedRereadBytes every scan has a {@link Rereading}, with passes of about so many bytes
 */
public record Shortcuts(
    int turnsBeforePrompt,
    int turnsToShare,
    int crowd,
    int visitsToSort,
    int effortToYield,
    int questionsPerGoBetween,
    int forcedRereadBytes) {
  public static final int OFF = Integer.MAX_VALUE;
  public static final Shortcuts USUAL = new Shortcuts(3, 512, 8, 8, 200_000, 16, OFF);

  public Shortcuts withoutGoBetweens() {
    return new Shortcuts(
        turnsBeforePrompt,
        turnsToShare,
        crowd,
        visitsToSort,
        effortToYield,
        OFF,
        forcedRereadBytes);
  }

  boolean forcesRereading() {
    return forcedRereadBytes != OFF;
  }
}
