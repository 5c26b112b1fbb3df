package io.cutwatch.server.transport;

import java.util.concurrent.Semaphore;

/** For tests in which no disk fails. */
final class SoundDisk implements Durability, DamageWatch {
  final Semaphore suspicions = new Semaphore(0);
  volatile long checkedSnapshot = -1;

  @Override
  public void requireTerm(long term, boolean voted) {}

  @Override
  public void requireAppended(long term, long index) {}

  @Override
  public void requireCommitted(long term, long index) {}

  @Override
  public void requireElectable(long term, long index) {}

  @Override
  public void suspect() {
    suspicions.release();
  }

  @Override
  public boolean isBeyondMending() {
    return false;
  }

  @Override
  public void requireSound(long term, long index) {
    checkedSnapshot = index;
  }
}
