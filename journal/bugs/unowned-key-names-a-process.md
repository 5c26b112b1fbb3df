# `ALL NOT` missed a key that also names a process

No release had this. It was found by reading `Owners`, while that was extended to a second variable.

**How it showed.** `wanted[$k]@driver AND ALL NOT owns[$k]@app-* AND NOT owns[none]@$k`, over eight processes or more, reported nothing for a key with no owner.

**Cause.** A variable that stands for a process only under `NOT` gets an added trigger, which says that the process exists. `Owners` took each trigger for a raised flag, found no track for this one, and dropped the instance.

**Fix.** It looks only at the watch's own terms.

**Test.** `OwnersEffortTest.aKeyThatAlsoNamesAProcessIsFoundUnowned`.
