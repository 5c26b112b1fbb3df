package io.cutwatch.node.snapshots;

import java.util.Map;

/**
 * All of a stored snapshot but its pages.
 *
 * @param watchIds the ledger's id of each watch, since a name may have been used again since
 * @param pages which of the workspace's page files it rests on
 * @param generation of the forgotten processes that its checker was without
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record Manifest(
    LedgerMark ledger, Map<String, Long> watchIds, byte[] state, long pages, long generation) {}
