# A container's own boot id passed for a reboot

Found by the tester of `probes`, a model.

**Showed as** a process in an LXC or systemd-nspawn container whose spool was never shipped, was reported lost to a reboot, and was deleted at the finish.

**Cause.** Those containers mount a boot id of their own over the kernel's, and a reader compared only the ids.

**Fix.** A probe also saves when the host booted, and whether its id is mounted over (the file's device differs from that of `/proc`). If either side has such an id,
equal boot times mean the same boot. A reader that finds the probe's lock held knows it too, and notes that in the header, which also covers older probes and a clock that was set in between.

Testing the lock alone would lose every process that ended before the shipper looked. "Created after this boot began" is wrong when a clock steps back over a reboot.

**Cost.** Three header fields. Such a spool is still taken for an earlier boot's if the host's clock was stepped by over a second and no shipper saw its process alive.

**Test.** `BootTest`.
