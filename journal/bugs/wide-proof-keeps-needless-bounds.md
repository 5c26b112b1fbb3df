# A wide proof kept bounds for history that had come meanwhile

Found by `WideCutsTest.withNothingLost`, at seed 79, once it drew short turns.

**How it showed.** A detection had clocks that were marked as bounds, though the checker had read every byte. They were true, but not exact.

**Cause.** The sweep for the clocks began while some history was late, and noted it as missing. The history came before the sweep's last turn.

**Fix.** If the past of the starts has become whole by the end of a proof that has bounds, its clocks are worked out once more (`Proof`). It waits for no late history.

The same seed failed again once passes were encoded ahead: the history had come, but was not yet read. A narrow proof already waited for such bytes. A wide one now does too, if they are early enough to be in the past of a start.

**Tests.** That seed failed before, and passes now.
