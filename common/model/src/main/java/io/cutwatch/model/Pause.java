package io.cutwatch.model;

import java.util.List;

/**
 * A run's new history is to wait in its spools, since it would fill a disk and so stop every run.
 *
 * @param node the one whose disk is nearly full
 * @param lateHosts those that were away. They go on shipping, since a trim may wait for them
 */
public record Pause(String node, List<String> lateHosts) {}
