package io.cutwatch.node.peers;

import java.util.Collection;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Tells whether the nodes that answer have all the confirmed bytes of a run that are left. Each was
 * confirmed on two stores, or on the one that the cluster had then.
 *
 * @param answering by the nodes' names
 * @param wasAlone whether a node has been the only one since the run began
 */
public record Witnesses(Map<String, NodeHealth.Store> answering, Predicate<String> wasAlone) {
  /** It answers, and still has every byte that it has helped to confirm. */
  public boolean vouches(String node) {
    NodeHealth.Store store = answering.get(node);
    return store != null && !store.refilling();
  }

  /** Whether a silent one of these nodes may have the last copy of bytes that they have stored. */
  public boolean mayMissCopiesAmong(Collection<String> nodes) {
    boolean twoDoNotVouch = nodes.stream().filter(node -> !vouches(node)).count() >= 2;
    return nodes.stream()
        .filter(node -> !answering.containsKey(node))
        .anyMatch(silent -> twoDoNotVouch || wasAlone.test(silent));
  }
}
