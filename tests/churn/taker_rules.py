"""Judges a run of `takers`: what the faults excuse, the teams' lives, and the bounds."""

import math

from churn import mirror_rules
from churn.task_rules import QueueRules, StateRules
from churn.verdict import Verdict, grouped

RANK_FAULTS = ("kill", "pause")
HARMLESS_SECONDS = 2
WINDOW_CALLS = ("open", "draw", "grant", "read", "flush", "unlock", "take", "done", "result")


def count_losses(faults):
    lasting = (each for each in faults if not 0 < each.seconds <= HARMLESS_SECONDS)
    return sum(each.kind not in (*RANK_FAULTS, "drain", "resets") for each in lasting)


class Run:
    STEPS = 16

    def __init__(self, records):
        self.records, self.by, self.verdict = records, grouped(records, "what"), Verdict()
        self.shapes = {each.job: each for each in self.by["shape"]}
        self.is_alone = any(each.alone for each in self.shapes.values())
        self.ends = {each.job: each for each in self.by["end"]}
        self.rounds = grouped(self.by["fault"], "job", "round")
        self.begins = {each.process: each for each in self.by["begin"]}
        self.ranks_of = grouped(self.by["begin"], "taker")

    def has_disk(self, job):
        return job in self.shapes and "--checkpoint-dir" in self.shapes[job].command

    def has_saved_all(self, job):
        return job in self.ends and self.ends[job].statuses == self.ends[job].due

    def on_disk_until(self, job, sync):
        """What was confirmed before this time must be in the folder."""
        if self.has_saved_all(job):
            return self.ends[job].start if self.ends[job].how == "sigterm" else math.inf
        return max((e.start for e in self.by[sync] if e.job == job and e.error == 0), default=0)

    def job_rank(self, record):
        begin = self.begins[record.process]
        if self.is_alone:
            return begin.team
        for each in self.by["team_started"]:
            if (each.job, each.team, each.attempt) == (begin.job, begin.team, begin.attempt):
                return each.first_rank + begin.rank
        return None

    def faults_near(self, job, start, end, after=12):
        """Those that began before `end`, and had not been over for long at `start`."""
        faults = (each for each in self.by["fault"] if each.job == job and each.start < end)
        return [each for each in faults if start < each.end + each.seconds + after]

    def strikes(self, fault, begin):
        if fault.kind in RANK_FAULTS:
            return fault.victim == begin.pid
        return begin.host in fault.hosts

    def is_in_ending(self, record):
        end = self.ends.get(record.job)
        return end is not None and end.how != "finalize" and record.end > end.start

    def is_disturbed(self, call):
        """Whether a fault struck the caller's team at about that time."""
        faults = self.faults_near(call.job, call.start, call.end)
        team = self.ranks_of[call.taker]
        return self.is_in_ending(call) or any(self.strikes(f, e) for f in faults for e in team)

    def had_two_losses(self, save, restore):
        rounds = grouped(self.faults_near(save.job, save.end, restore.end), "round").values()
        return any(count_losses(same) > 1 for same in rounds)

    def check_teams(self):
        def check(*arguments):
            self.verdict.check("teams", *arguments)

        for end in self.by["end"]:
            if end.due:
                check(f"the status after {end.how}", end.statuses == end.due, end)
        for lost in self.by["machine_crashed"] + self.by["machine_expelled"]:
            faults = self.harmful(lost, lambda each: each.kind not in RANK_FAULTS)
            struck = [each for each in faults if lost.host in each.hosts]
            if not self.is_in_ending(lost) and not self.is_over(lost):
                check("only a machine that was struck for over 2 s is lost", struck, lost)
        for end in self.by["team_ended"]:
            is_ordered = self.by["halving"] and end.reason.endswith("is crowded")
            if end.cause != "done" and not is_ordered and not self.is_in_ending(end):
                struck = self.harmful(end, lambda each, end=end: set(each.hosts) & set(end.hosts))
                check("only a team that was struck for over 2 s starts again", struck, end)
        for fault, *others in self.rounds.values():
            is_long = fault.kind in ("freeze", "silence", "cut") and fault.seconds > 6
            if is_long and not others and not self.is_alone and self.lasted(fault):
                times = [
                    each.end - fault.start
                    for each in self.by["machine_expelled"]
                    if each.host in fault.hosts and each.end > fault.start
                ]
                is_early = 3.9 < min(times, default=0) < 5.5
                check(
                    "a lone silent machine or domain is expelled after 4 s", is_early, fault, times
                )

    def is_over(self, record):
        ends = [each for each in self.by["job_ended"] if each.majority]
        return any(each.job == record.job and each.end < record.end + 1 for each in ends)

    def lasted(self, fault):
        ends = self.by["begin_finalize"] + [self.ends.get(fault.job, fault)]
        return all(each.start > fault.end + 6 for each in ends if each.job == fault.job)

    def harmful(self, event, wanted):
        faults = filter(wanted, self.faults_near(event.job, event.end, event.end + 0.01))
        return [each for each in faults if not 0 < each.seconds <= HARMLESS_SECONDS]

    def check_bounds(self):
        """For the calls that one fault of others' met."""
        for what in (*WINDOW_CALLS, "state_save", "restore"):
            for call in self.by[what]:
                if (seconds := call.end - call.start) < 0.05:
                    continue
                faults = self.faults_near(call.job, call.start, call.end, after=1)
                if not faults or self.is_disturbed(call):
                    continue
                if len(self.rounds[call.job, faults[0].round]) > 1 or faults[0].kind == "pair":
                    self.verdict.count(
                        "calls that waited over 6 s, with several faults", seconds > 6
                    )
                    self.verdict.check("bounds", "with several faults, 20 s", seconds < 20, call)
                    continue
                seconds = call.end - max(call.start, faults[0].end)
                is_silence = faults[0].kind not in ("crash", *RANK_FAULTS)
                bound = 6 if is_silence and what in WINDOW_CALLS else 5
                kind = "a window or queue" if what in WINDOW_CALLS else "a save or restore"
                promise = f"{kind} waits at most {bound} s"
                self.verdict.check("bounds", promise, seconds < bound, seconds, call, faults)


def judge(records, has_bounds=True):
    run = Run(records)
    mirror_rules.check_all(run)
    QueueRules(run).check_all()
    StateRules(run).check_all()
    run.check_teams()
    if has_bounds:
        run.check_bounds()
    for fault in run.by["fault"]:
        run.verdict.count(f"faults: {fault.kind}")
    for faults in run.rounds.values():
        run.verdict.count("rounds with two machine faults", count_losses(faults) > 1)
    for end in run.by["end"]:
        run.verdict.count(f"jobs: {end.how if end.job else 'calm'}")
    for what in "window_placed", "machine_joined", "machine_expelled", "team_waiting":
        run.verdict.count(f"events: {what}", len(run.by[what]))
    return run.verdict
