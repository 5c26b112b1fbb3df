package io.cutwatch.ledger;

import java.util.Map;

/**
 * A node of the cluster.
 *
 * @param addresses {@code host:port} by service, such as "data" or "http"
 */
public record Member(String name, Map<String, String> addresses) {}
