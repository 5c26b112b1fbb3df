package io.cutwatch.checker.match.variables;

/** One level of a {@link Join}'s search: the values that some variables are yet to be given. */
interface Choice {
  enum Step {
    /** The level has made its next choice, and the search goes on from there. */
    CHOSEN,
    /** The level has done some work, and is to be asked again. */
    BUSY,
    FINISHED
  }

  /** The binding is as it was when the choice was created. */
  Step next();
}
