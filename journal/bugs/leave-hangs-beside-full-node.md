# A leave neither ended nor was refused while the only spare had a full disk

Found by the tester of the operator's tools, a model.

**How it showed.** `cluster leave` printed nothing for over 100 s.

**Cause.** The spare kept applying for the seat and never caught up, so a change of voters was nearly always under way. Whenever it missed a roll call, the leave tried to end without it, met that change, and answered 503. The client asked again, and the minute's wait began anew.

**Fix.** A node that is in touch keeps trying within the same minute, and then refuses the leave with the cause.

**Cost.** None.

**Test.** `SuccessionTest.aLeaveEndsOrIsRefusedWhileASilentSpareKeepsApplying`.
