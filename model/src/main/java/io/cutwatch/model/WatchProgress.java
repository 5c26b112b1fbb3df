package io.cutwatch.model;

import java.util.List;

/**
 * Where a checker stands with a watch. It is advice for people, and decides no verdict.
 *
 * @param lagBytes confirmed history that the watch has yet to be checked against
 * @param waitingFor in plain words; empty if nothing in particular
 */
public record WatchProgress(
    String watch, long lagBytes, String waitingFor, List<Gap> gaps, List<TermCount> terms) {}
