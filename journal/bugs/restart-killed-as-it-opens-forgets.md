# A restart that was killed as it opened made the next one forget

Suspected by a developer, a model, from reading the code, and then shown with real processes in both languages.

**Showed as** a false alarm. A daemon had outlived its parent, and heard of a handover. Its first restart was killed, and the second had forgotten the handover.

**Cause.** A restart chooses what to inherit by when each history was last alive. It wrote its own RESTART first, which made its history the latest. If it was killed before it had heard the others,
the next restart saw nothing to inherit. In the same way it could take an ended copy for the real process, or lose the DAMAGE for a history whose owner is unknown.

**Fix.** Until a life is born, the spool's header keeps the earlier time, so the next restart makes the same choices.

A copy that could not be had, as under a paused sealer, was passed over in silence. That is now a DAMAGE, as for any other history whose owner is unknown.

**Cost.** One field of spool 2.

**Tests.** `DoublesTest.itDoesThoughAnEarlierRestartWasKilledAsItOpened` and `aCopyThatCannotBeHadIsDamage`.
