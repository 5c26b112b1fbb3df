package io.cutwatch.api;

import com.fasterxml.jackson.annotation.JsonValue;

/** The answer for a watch, from the least to the most pressing. */
public enum Verdict {
  NEVER_HELD("never-held"),
  INCOMPLETE("incomplete"),
  DETECTED("detected");

  private final String text;

  Verdict(String text) {
    this.text = text;
  }

  @JsonValue
  @Override
  public String toString() {
    return text;
  }
}
