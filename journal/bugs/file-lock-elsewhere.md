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

Where files take no attributes, a writer refuses a file that has a second name or has lost its own. A move during the pause is then still missed. Refusing every file there would break the common `lockf` that keeps a second run off the output.

**Cost.** Not timed. A guarded access to a network file takes one more system call, and one beside such a lock five. Nothing was run on a real network file system.

**The old test failed for another reason.** Its script gave the scene's name to `mpiexec` as the program. With that mended, it still failed without the fix.

**Tests.** `files/lustre_late_change`, with `elsewhere` and `moved`. With `unmarked`, files take no attributes, and it is expected to fail. The next holder then shares only the inode with the paused writer, and the program's lock has left that writer no byte of it to lock.
