# Wrapper descriptor

Found by a tester of the launcher (a model).

**How it showed.** A rank wrote its wake-ups into the file that its wrapper had opened as descriptor 8.

**Cause.** The job's descriptors lay in the shell's range, and `MPI_Init` checked only that they were open.

**Fix.** They start at 10, and `MPI_Init` checks each one's device and inode against the launcher's note.

**Cost, and what is left.** Up to seven idle descriptors in each engine. Starting at 100 was rejected: scripts use 100 too, and low descriptor limits must keep working. All eventfds share an inode, so one could still pass for another.

**Tests.** Case `operator/wrapper_descriptor`; `test_a_file_in_place_of_the_jobs_descriptor_is_left_alone`.
