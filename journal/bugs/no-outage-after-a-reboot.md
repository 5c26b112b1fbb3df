# After a reboot, no outage of that name was ever reported

Found by the tester of the clocks' fixes, a model, on real programs.

**How it showed.** A host rebooted under db-1. A later outage of db-1 was only a gap, though 0.4.0 reported it.

**Cause.** Since a name has a flag while any living process of that name has it, a history that ends in a loss may have the flag for ever. The loss did not say that the process had died.

**Fix.** Once the new boot's clock has been compared with the others, the shipper reports the loss again, with the time of that boot. The lost process counts only until then. If the first successor has yet to raise the flag, its first interval stands for the name from that time.

No history records a reboot. So `verify` goes by another history with the same spool root under another boot id, and without one calls the proof `unproven`.

**Cost.** A second commit for each history that a reboot cut short. A rebooted host's clock is checked even if nothing runs there again.

**Test.** `NamesakeOutagesTest.aProcessThatARebootKilledHidesNoLaterOutage` and those after it.

**A successor that opened before the new boot.** The tester of this fix, a model, showed that its outage was still only a gap. The first successor that had not raised the flag by the new boot now stands for the name, whenever it opened. A count had already passed that interval by then, so the watches that find outages are checked again when a loss gets its time. That costs a pass from their base for each reboot. The test is `norOneWhoseSuccessorOpenedBeforeTheNewBoot`.

**Open.** The outage is still only a gap if the name has no such successor. `aRebootHidesNoOutageOfANameThatNeverReturns` is expected to fail. The lost history could get an interval that starts at its death, as an ended one has, but that was not tried. Its last clock is lost with its last records, so no clocks could prove the match.
