# A repeated leave or accepted loss had another outcome

It was a known issue.

**How it showed.** An accepted loss was repeated with its `Idempotency-Key` after the node had left, and got 400. A
refused leave was carried out by its repeat. Also, `POST /api/shortage` with `{}` got 500.

**Cause.** These requests take several commands, and none of those stood for the whole. The body was not checked.

**Fix.** The node commits the refusal of either request, and the success of an accepted loss, under the request's key. A
leave that has ended is known by its last step. A shortage that lacks a part gets 400.

**Cost.** One more commit for each such request. A leave's refusal is cut to 1,000 characters, like any other.

**Tests.** `OperatorSurprisesTest.aRepeatedAcceptanceOfALossHasItsFirstOutcome` and `aShortageThatLacksAPartIsRefused`.
