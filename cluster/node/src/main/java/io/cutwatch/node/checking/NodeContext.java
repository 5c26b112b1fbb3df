package io.cutwatch.node.checking;

import io.cutwatch.ledger.Ledger;
import io.cutwatch.node.histories.Histories;

/** All that a node's checking knows of the world outside it. */
public record NodeContext(
    Scheduler scheduler,
    Ledger ledger,
    Histories histories,
    Resumption.SavedJobs saved,
    MemoryAccount memory) {}
