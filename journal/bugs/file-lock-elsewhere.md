# A hidden lock that could not be found from another folder

**Problem.** Beside a program's lock to the end of a network file, a writer [locks a hidden file](file-one-rule.md) in the file's folder. A next holder that had opened a second link, or the file after a move, looked in another folder. So the paused writer's change landed last.
The cause is that the lock hung on a name, while the data belongs to the inode.

| Option | Why not, or why |
|---|---|
| Refuse files with two links | It misses a move during the pause |
| A hidden file at the top of the mount | Users cannot write there |
| A hidden file in the job's working directory | That may be local to each host, or read-only |
| `flock` on the file | It meets the program's lock on NFS and, as we read it, on Lustre |
| Pass the folder on with the window's lock | It changes the lock protocol for a corner, and is lost with the target |
| **An extended attribute of the file that names the folder** | Chosen. It follows the inode |

The attribute is no lock, since it outlives its writer. It only says where to look, and the kernel's lock there decides. A writer locks its hidden file, sets its folder's attribute, and then looks at the other folders. Of two that do so at once, at least one sees the other.
An attribute whose hidden file cannot be opened, because the folder was renamed or is not mounted there, refuses the call. It carries the job's id, so that one left by a killed job refuses nothing.

Where files take no attributes, a writer refuses a file that has a second name or has lost its own. That still missed a move during the pause. The next holder then shares only the inode with the paused writer, and we had taken that for a proof. But they also share the job.

| Option | Why not, or why |
|---|---|
| Refuse every file there | It would break the common `lockf` that keeps a second run off the output |
| Mark the inode by a mode bit | Only its owner may, and a killed job's mark could not be told from a live one |
| Mark it by a second link | A killed job's link would keep the data on the disk. A reader could not tell it from the user's own links |
| The next holder asks every engine | Every guarded call would stop for any silent machine |
| **The writer tells every engine, once for each open** | Chosen. It checks the file's name only afterwards, so whoever opens a later name finds the mark at its own engine |

The price is that this first change is refused, or waits if errors are fatal, while any machine is silent. The marks of a rank that dies with the file open stay in the engines, since an expelled one may still write.

**Cost.** Not timed. A guarded access to a network file takes one more system call, and one beside such a lock five. It also takes a round trip to the rank's own engine, as does an open, except on NFS. Nothing was run on a real network file system.

**The old test failed for another reason.** Its script gave the scene's name to `mpiexec` as the program. With that mended, it still failed without the fix.

**Tests.** `files/lustre_late_change`, with `elsewhere` and `moved`. With `unmarked`, files take no attributes.
