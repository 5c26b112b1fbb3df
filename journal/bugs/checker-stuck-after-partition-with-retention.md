# A checker waited for good for history that other nodes had

Found by the tester of `core`, a model.

**How it showed.** Two nodes of five were cut off while a process ended and its history was trimmed in part. They reached the other stores before the ledger.
Their checkers then kept failing with "history ... is not here to byte N". No third node took up a share whose two racers were both in that state.

**Cause.** A mirror cannot use a store's offer that starts beyond what the node knows to be trimmed, and `Offers` dropped such an offer.
A store offers a history only when it changes, so one that had ended was never offered again.
`JobPlacement` counted a checker that waits as one that is behind, for which a share gets no third racer.

**Fix.** `Offers` keeps such an offer, and tries it at each review until the mirror takes it or a later one replaces it.
A third node takes up a share after 15 s in which each racer was behind and had a problem.

**Cost.** A checker keeps its problem until it is level. So if both racers of a share need over 15 s to catch up after waiting, a third node checks it too meanwhile, as for a run that is not spread.

**Tests.** `MirrorTest.anOfferThatComesBeforeTheNewsOfItsTrimCountsOnceThatHasCome`, `JobPlacementTest.oneMoreNodeTakesUpAShareWhileNeitherRacerCanGoOn`.
