# A trim hid a counted outage that began with a life

Found by `AtLeastTest.soTheyDoWithOutages`, at seed 429.

**How it showed.** `AT LEAST 4 NOT not@* FOR 160us` ended `never-held` with a retention, and was detected without one. Making such an outage wait longer for the hosts hid that seed, and left the cause.

**Cause.** `CommonPast` lets an interval go if it ends too soon for every start that has yet to be tried. It took those starts to be no earlier than the last time seen on each process. That is false in three cases:

- An outage that begins at a restart goes back to the flag's last fall.
- So does the next one of a restarted process that has yet to inherit its clock.
- What holds from a process's opening has no start at all. If the process had no event yet, "tried through time 0" read as "all tried".

**Fix.** In those cases the wall clock rules nothing out. Seed 429 then passes even without the longer wait. A comparison between processes had the same bug.

**Cost.** While such a start is untried, that watch lets history go only by messages.

**Test.** `TrimmedOutagesTest`.
