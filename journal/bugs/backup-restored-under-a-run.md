# A run went on in a backup that had taken its folder's place

Found by a tester (a model), as a lead.

**How it showed.** A member finished between the backup and its restoring. The run ended with 0 and "3 of 3 members done", and that member had half its output.

**Cause.** A run knew its folder by a subfolder of drafts, which the copy has too.

**Fix.** Each machine holds the folder open, and compares its inode with the path's before it renames anything into place. The run then ends with 75, and the next goes on from the backup.

**Cost.** Two `stat` calls for each such name. A backup that is unpacked over the folder's own files is not noticed.

**Tests.** `test_a_run_ends_when_a_backup_takes_its_folders_place`.
