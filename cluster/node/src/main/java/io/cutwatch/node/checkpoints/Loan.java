package io.cutwatch.node.checkpoints;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A checker's checkpoint, offered to a node that would otherwise check the run from its start.
 *
 * @param checkpoint null if there is none to lend
 * @param edition names this checkpoint when its pages are asked for
 */
public record Loan(
    Workspace.@Nullable Checkpoint checkpoint, long edition, Map<Integer, Long> pageBytes) {
  public static final Loan NONE = new Loan(null, 0, Map.of());
}
