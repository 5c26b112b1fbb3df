# A Python process that closed its descriptors was sealed alive

Found by the tester of `probes`, a model.

**Showed as** a false `never-held` after `os.closerange`, and a `close()` that closed whatever file had the number by then.

**Cause.** One descriptor held the locks, and was the only sign of life.

**Fix.** The probe also maps its lock file. The mapping keeps the open file, and so its locks, until an exit or an exec, and children do not inherit it. An overlay file system maps the file beneath,
so the probe writes a claim as well. It includes where the stack starts, since a pid and its start time outlive an exec. Files are mapped through `ctypes`, because `mmap` keeps a descriptor of its own and closes it blindly.

**Cost.** The Python probe needs `ctypes`.

**Tests.** `PythonProbeTest.aProcessThatClosesItsDescriptorsLivesForReadersThatCannotSeeIt` and `aProcessThatReplacesItselfContinuesItsHistory`; `test_a_close_spares_files_that_have_taken_the_probes_descriptors`.
