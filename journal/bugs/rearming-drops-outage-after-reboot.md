# A re-arming dropped the outage after a reboot

Found by the tester of the core, a model, on real programs.

**How it showed.** A host rebooted while `a` had the flag, and `NOT up@a AND t@d FOR 2s` held. The watch was re-armed before the next `a` opened. It ended `incomplete`, with no detection.

**Cause.** The successor's first interval stands for the time since the reboot, but an arming dated it by the successor's opening.

**Fix.** For an arming, that interval starts with the new boot.

**Cost.** An ended arming is checked again when a process of a rebooted name opens.

**Tests.** `NamesakeOutagesTest.theOutageAfterARebootBelongsToTheArmingOfTheNewBoot` and `andNotToOneThatHadEnded`.
