# Full at full size

**The question.** What goodput do 16 teams of 256 ranks keep, with 275 MiB of noise in each, while one of 132 machines is lost each minute? [Small runs](full-saves.md) suggest about 80%, against a target of 90%. The run has yet to be made.
