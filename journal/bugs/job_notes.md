# Job notes

Found by a tester of the launcher (a model).

**How it showed.** One note of 0.1.0 broke every `tidelock` command, and a firewall's refusal made the tool delete the note and key of a running job.

**Cause.** A missing field threw. A refused connection was taken as proof of the end. The version had not been raised.

**Fix.** Notes that cannot be read are skipped. That of a job that seems ended is hidden, and removed only once 30 days old. The version is 0.2.0.

**Cost, and what is left.** A job of 0.1.0 needs that release's tool.

**Tests.** Cases `operator/old_note`, `rejected_note`.
