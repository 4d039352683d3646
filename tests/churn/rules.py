"""Checks the records of model.cpp against the promises. All times are from one host's clock."""

from functools import partial
from math import inf

from churn.verdict import Verdict, check_machines, check_slots, grouped

FAILURES = {"PROC_FAILED", "REVOKED", "UNREACHABLE"}
ERRORS = {
    "halo": FAILURES | {"LOCK_LOST", "LOCK_RECLAIMED"},
    "ticket": FAILURES | {"LOCK_LOST", "LOCK_RECLAIMED"},
    "save": FAILURES,
    "restore": FAILURES | {"NO_CHECKPOINT"},
    "sync": {"NO_CHECKPOINT"},
    "drop": {"NO_CHECKPOINT"},
    "respawn": {"NO_SPARE", "SPAWN"},
}
COMM = ("job", "group", "generation")
REPAIR_SECONDS = 1  # a second loss so soon after the first may take a checkpoint's last copy


def comm_of(record):
    return record.job, record.group, record.generation


def overlap(one, other):
    return one.start < other.end and other.start < one.end


class Rules:
    def __init__(self, records):
        self.records, self.by, self.verdict = records, grouped(records, "what"), Verdict()
        self.names = {code: name for name, code in vars(self.by["classes"][0]).items()}
        self.names[0] = "success"
        self.members = grouped(self.by["member"], *COMM, "rank")
        self.silent = {(each.job, each.host): each.start for each in self.by["silence"]}
        self.ends = {each.job: each for each in self.by["end"]}

    def before_silence(self, record):
        return record.end < self.silent.get((record.job, record.host), inf)

    def survived(self, record):
        """Whether it is from before its job began to end, and before its machine fell silent."""
        never = self.ends[record.job].start
        return record.end < self.silent.get((record.job, record.host), never)

    def succeeded(self, what):
        return [each for each in self.by[what] if not each.error]

    def errors(self):
        for what, allowed in ERRORS.items():
            for call in filter(self.survived, self.by[what]):
                name = self.names.get(call.error, call.error)
                self.verdict.count(f"{what}: {name}")
                held = not call.error or name in allowed
                self.verdict.check("errors", "a call gives only its own errors", held, call)

    def epochs(self):
        check = partial(self.verdict.check, "epochs under the assertions")
        puts = grouped(self.succeeded("halo"), *COMM, "step", "rank", "target")
        for read in self.by["halo_read"]:
            if (*comm_of(read), read.step, getattr(read, "from"), read.rank) in puts:
                held = read.stamp in (read.step, read.step + 1)
                check("a saved halo is there, and whole", held, read)
        for epochs in grouped(self.succeeded("ticket"), *COMM, "target").values():
            ticket, stamp, latest_start = -1, 0, 0
            for epoch in sorted(epochs, key=lambda each: each.ticket):
                check("no ticket is drawn twice", epoch.ticket > ticket, epoch)
                check("tickets follow real time", epoch.end >= latest_start, epoch)
                if not epoch.writes and epoch.ticket == ticket + 1:
                    check("a holder reads what the last one left", epoch.stamp == stamp, epoch)
                ticket, stamp = epoch.ticket, epoch.stamp
                latest_start = max(latest_start, epoch.start)
        absences = self.by["pause"] + self.by["slow"]
        for epoch in filter(self.survived, self.by["halo"] + self.by["ticket"]):
            held = epoch.end - epoch.start < 5 or any(overlap(epoch, each) for each in absences)
            self.verdict.check("bounded waits", "an epoch ends within 5 s", held, epoch)

    def _double_losses(self):
        """The faults that struck a machine before the last one's copies can have been remade."""
        gone = self.by["machine_crashed"] + self.by["machine_expelled"] + self.by["machine_retired"]
        known = {(each.job, each.host): each.end for each in reversed(gone)}
        faults = self.by["crash"] + self.by["silence"]
        recovered = [each.start for each in self.by["all_saved"]]
        return [
            second
            for first in faults
            for second in faults
            if first.start < second.start < known.get((first.job, first.host), 0) + REPAIR_SECONDS
            and not any(first.start < time < second.start for time in recovered)
        ]

    def checkpoints(self):
        check = partial(self.verdict.check, "checkpoints")
        offered = grouped(self.by["begin_save"], "group", "step", "rank")
        for restore in self.succeeded("restore"):
            saves = offered[restore.group, restore.saved, restore.rank]
            held = [each.digest for each in saves if each.start < restore.end] == [restore.digest]
            check("a restore gives the bytes that were captured", held, restore, saves)
        for what in "save", "restore":
            calls = [each for each in self.by[what] if self.names.get(each.error) != "REVOKED"]
            for same in grouped(filter(self.survived, calls), "group", "step").values():
                results = {(e.error, e.error or getattr(e, "saved", 0)) for e in same}
                check("all survivors get the same result", len(results) == 1, same)
        doubles = self._double_losses()
        for lost in self.by["checkpoint_lost"]:
            held = any(0 < lost.end - each.start < 15 for each in doubles)
            check("no single loss takes a checkpoint", held, lost)
        for group, saves in grouped(self.succeeded("save"), "group").items():
            self._ages(group, saves, doubles)
        background = sum(hasattr(each, "background") for each in self.succeeded("save"))
        self.verdict.count("save: success in the background", background)

    def _ages(self, group, saves, doubles):
        disk = partial(self.verdict.check, "checkpoints on disk")

        def own(what):
            """Ranks run on while their job ends, and what they then sync or drop counts."""
            return [e for e in self.by[what] if e.group == group and self.before_silence(e)]

        def saved_by(time):
            return max((each.step for each in saves if each.end < time), default=-1)

        def may_be_dropped(step, call):
            return any(each.step > step and each.start < call.end for each in own("begin_drop"))

        def may_be_lost(step, call):
            if may_be_dropped(step, call):
                return True
            began = min((each.start for each in saves if each.step == step), default=call.end)
            return any(began < each.end and each.start < call.end for each in doubles)

        for sync in filter(self.survived, own("sync")):
            step = saved_by(sync.start)
            if sync.error and step > saved_by(self._start_of(sync.job)):
                disk("a sync knows a saved name", may_be_lost(step, sync), sync)
        restores = [each for each in own("restore") if not each.error]

        def covered_by(sync):
            """A save that a restore has since gone back past is no longer there to be synced."""
            step = saved_by(sync.start)
            since = [e.saved for e in restores if e.step > step and e.start < sync.end]
            return min([step, *since])

        syncs = [(each.end, covered_by(each)) for each in own("sync") if not each.error]
        for restore in own("restore"):
            if self.names.get(restore.error) not in ("success", "NO_CHECKPOINT"):
                continue
            got = -1 if restore.error else restore.saved
            synced = max((step for end, step in syncs if end < restore.start), default=-1)
            held = got >= synced or (got < 0 and may_be_dropped(synced, restore))
            disk("no restore goes back past a sync", held, restore, synced)
            drops = [e.step for e in own("drop") if not e.error and e.step <= restore.step]
            if drops:
                disk("a dropped save never returns", got < 0 or got >= max(drops), restore)
            # A rank's own request counts even if it was still pending at the restore.
            earlier = [e.step for e in saves if e.job == restore.job and e.step < restore.step]
            if earlier:
                held = got >= max(earlier) or may_be_lost(max(earlier), restore)
                self.verdict.check("checkpoints", "a restore gives the last save", held, restore)
                self.verdict.count("restore: went back to the disk", got < max(earlier))
            elif (end := self.ends.get(restore.job - 1)) and end.how != "kill":
                last = saved_by(end.start if end.how == "sigterm" else end.end)
                held = got >= last or (got < 0 and may_be_dropped(last, restore))
                disk(f"the last save outlives a job's {end.how}", held, restore, last)
            elif end:
                self.verdict.count("restore: after the kill of a job")

    def _start_of(self, job):
        return self.ends[job - 1].end if job else 0

    def new_ranks(self):
        check = partial(self.verdict.check, "new ranks")
        for same in self.members.values():
            check("each place has one process", len(same) == 1 and same[0].size == 4, same)
        lives = grouped(self.by["member"], "process")
        for life in lives.values():
            places = [(e.group, e.rank, e.generation - index) for index, e in enumerate(life)]
            check("a survivor keeps its place, and misses no respawn", len(set(places)) == 1, life)
        calls = grouped(filter(self.survived, self.by["respawn"]), *COMM, "attempt")
        for same in calls.values():
            check("all survivors get the same result", len({e.error for e in same}) == 1, same)
        firsts = [life[0] for life in lives.values()]
        check_slots(self.verdict, "new ranks", firsts, self.records)
        evicted = {(*comm_of(each), each.victim) for each in self.by["begin_evict"]}
        last = {each.process: each for each in self.records}
        for new in firsts:
            place = (new.job, new.group, new.generation - 1, new.rank)
            for old in self.members.get(place, []):
                struck = place in evicted or self._was_struck(old) or self._had_sigterm(old, new)
                check("only a rank that was struck is replaced", struck, old)
                final = last[old.process]
                held = final.start < new.end or not self.survived(final)
                check("a replaced rank has ended, unless its machine fell silent", held, final, new)
        for evict in filter(self.survived, self.succeeded("evict")):
            for victim in self.members.get((*comm_of(evict), evict.victim), []):
                final = last[victim.process]
                held = final.start < evict.end + 5 or not self.survived(final)
                check("an evicted rank ends", held or self._lost_machine(evict), evict, final)
        for end in self.ends.values():
            wanted = {"finalize": 0, "sigterm": 143, "kill": -9}[end.how]
            check("deaths and evictions do not fail the job", end.status == wanted, end)
        self._placement([each for each in firsts if each.generation])

    def _lost_machine(self, rank):
        faults = self.by["crash"] + self.by["silence"]
        return any((each.job, each.host) == (rank.job, rank.host) for each in faults)

    def _was_struck(self, rank):
        return self._lost_machine(rank) or any(e.victim == rank.process for e in self.by["kill"])

    def _had_sigterm(self, rank, successor):
        """The job's signal reaches its machines one after another, and the later ones respawn."""
        end = self.ends[rank.job]
        return end.how == "sigterm" and any(
            death.host == rank.host
            and "signal 15" in death.cause
            and end.start <= death.end <= successor.end
            for death in self.by["rank_failed"]
        )

    def _placement(self, newcomers):
        calls = grouped(self.succeeded("respawn"), *COMM)
        drains = grouped(self.by["drain"], "job", "host")
        for new in newcomers:
            asked = min((e.start for e in calls[new.job, new.group, new.generation - 1]), default=0)
            held = all(drain.end > asked for drain in drains[new.job, new.host])
            self.verdict.check("machines", "no rank starts on a draining machine", held, new)

    def health(self):
        check = partial(self.verdict.check, "health")
        drains = grouped(self.by["drain"], "job", "host")
        named = grouped(self.by["machine_slow"], "job", "host")
        for seen in filter(self.survived, self.by["health"]):
            for rank in self.members.get((*comm_of(seen), seen.of), []):
                asked = [each for each in drains[rank.job, rank.host] if each.start < seen.end]
                overdue = any(seen.start > each.end + 10 for each in asked)
                check(
                    "ranks see drains, and only those",
                    asked if seen.draining else not overdue,
                    seen,
                )
                if seen.slow:
                    check("a rank is slow only if its machine is", named[rank.job, rank.host], seen)

    def meetings(self):
        """Counts how often two mechanisms were really at work together."""
        for one in "kill", "crash", "silence", "drain", "add", "respawn":
            firsts = [each for each in self.by[one] if getattr(each, "rank", 0) == 0]
            for other in {"save", "restore", "sync", "respawn"} - {one}:
                met = sum(any(overlap(each, call) for call in self.by[other]) for each in firsts)
                self.verdict.count(f"meetings: {one} during a {other}", met)
        for add in self.by["add"]:
            near = any(add.start - 1 < e.end < add.end for e in self.by["machine_expelled"])
            early = any(add.end <= e.end < add.end + 5 for e in self.by["machine_expelled"])
            self.verdict.count("meetings: add at an expulsion", near or early)


def judge(records):
    rules = Rules(records)
    rules.errors()
    rules.epochs()
    rules.checkpoints()
    rules.new_ranks()
    rules.health()
    rules.meetings()
    check_machines(rules.verdict, rules.by)
    return rules.verdict
