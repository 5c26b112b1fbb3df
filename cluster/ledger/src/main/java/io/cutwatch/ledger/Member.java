package io.cutwatch.ledger;

import java.util.Map;

/**
 * A node of the cluster.
 *
 * @param name the address of its HTTP API, from which its other ports follow
 * @param addresses unused, but part of the stored format
 */
public record Member(String name, Map<String, String> addresses) {}
