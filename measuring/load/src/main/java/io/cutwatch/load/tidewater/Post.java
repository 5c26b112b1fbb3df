package io.cutwatch.load.tidewater;

/** How a {@link Behaviour} reaches other processes, on either transport. */
interface Post extends Sender {
  int[] peers();

  /** Puts off all sending, so that nobody can learn what this process does from now on. */
  void hush();

  void speak();
}
