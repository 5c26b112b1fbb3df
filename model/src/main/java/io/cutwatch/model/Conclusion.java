package io.cutwatch.model;

import java.util.List;

/**
 * A watch has been checked against all that a finished run has, and every detection handed over.
 *
 * @param factsVersion the {@link RunFacts#version} that it holds for
 * @param gaps empty only if nothing is missing
 */
public record Conclusion(String watch, long factsVersion, List<Gap> gaps, List<TermCount> terms) {}
