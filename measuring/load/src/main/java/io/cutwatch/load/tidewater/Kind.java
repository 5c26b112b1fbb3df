package io.cutwatch.load.tidewater;

/** What a message says. Each carries one number, its subject. */
public enum Kind {
  /** Gateway to router, about an account. */
  PAYMENT(true),
  /** A payment whose account must also be locked and settled. */
  PAYMENT_TO_SETTLE(true),
  /** Router to the shard's leader. */
  APPLY(true),
  /** Leader to a follower. */
  COPY(true),
  /** Leader to the follower that is to tell a coordinator. */
  COPY_AND_RECORD(true),
  /** Follower to a coordinator. */
  RECORD(true),
  /** Coordinator to the payee's gateway. */
  RECEIPT(true),
  /** In a mesh, to anyone; the subject is how many hops are left. */
  RELAY(true),

  /** Router to coordinator: the account's lock is yours for one settlement. */
  LOCK(false),
  /** The answer to any grant of a lock. */
  UNLOCKED(false),
  /** A planted grant: keep the lock until told to let go. */
  LOCK_AND_HOLD(false),
  /** A planted grant: unlock at once, but send nothing more until told to let go. */
  LOCK_AND_HUSH(false),
  /** The answer to a planted grant. */
  LOCKED(false),
  /** The other coordinator of a plant has locked too. */
  LET_GO(false),

  /** Router to replica, about a shard. */
  LEAD(false),
  /** Replica to router: I lead no more. */
  RESIGNED(false),
  /** For the split brain, router to coordinator: start no handoff until thawed. */
  FREEZE(false),
  FROZEN(false),
  THAW(false),
  /** For the split brain, router to replica: lead until told to resign. */
  USURP(false),
  USURPED(false),
  RESIGN(false),

  /** Gateway to router to gateway; the subject is who gets the lease. */
  LEASE(false),
  /** To a neighbour; the subject says which {@link Pulse}. */
  TAKE_VETO(false),
  VETO_TAKEN(false);

  /** No flag waits for it, so it may linger, and an overloaded sender may drop it unstamped. */
  public final boolean bulk;

  Kind(boolean bulk) {
    this.bulk = bulk;
  }
}
