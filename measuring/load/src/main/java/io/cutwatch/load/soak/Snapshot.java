package io.cutwatch.load.soak;

import io.cutwatch.load.rig.Progress;
import io.cutwatch.load.rig.Usage;

/** The counters of the service and of the debugger, read at about the same time. */
public record Snapshot(Progress service, Usage debugger) {}
