package io.cutwatch.model;

/** The user's input is wrong. The message names the cause, and the file and line where known. */
public class BadInputException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public BadInputException(String message) {
    super(message);
  }
}
