"""The promises about names, lists and folders, on the records of `keeper.cpp`."""

import re

from churn.taker_rules import Run
from churn.verdict import grouped

NOTHING = (0, -1)  # a save is its writer and its step
MPI_ERR_ARG = 13
LATEST = "a restore gives the last confirmed save, or one begun since"
DROPPED = "a dropped name has no save"
FROM_DISK = "a later job gets the folder's newest save, or the newest below --restore-before"
SYNCED = "the folder has the last synced save, or a later one"
KEPT = "the folder has at most --checkpoint-keep saves of a name"
CLAIMED = "another team's save of a claimed name is refused"
FORGOTTEN = "a done member's saves are dropped"
RETIRED = "a drained machine retires"
ROOM = "a save finds memory while three machines have some"
OFFERED = "a restore is no older than an offer that was reported as saved"
ERRORS = "only a keeper that was struck gets an error"


def listed(listing, team):
    """The steps of a keeper's saves, with the newest first."""
    name = re.compile(rf"own/{team}|#0*{team}/own")
    return [each["step"] for each in listing.saves if name.fullmatch(each["name"])]


class Name:
    """Follows one name through one job. `history` has what it may have held, in order."""

    def __init__(self, run, job, team):
        self.run, self.job, self.team = run, job, team
        before = run.shapes[job].before
        earlier = [each for each in run.by["listing"] if each.job == job - 1]
        steps = listed(earlier[0], team) if earlier else []
        self.inherited = next((s for s in steps if before is None or s < before), -1)
        self.went_back = self.inherited != next(iter(steps), -1)
        self.on_disk = steps[:1] or [-1]
        self.history = [None]  # which stands for the inherited save
        self.floor = self.synced = 0
        self.floors = []  # when each call that raised the floor ended, and to what
        self.is_lost = False

    def check(self, *arguments):
        self.run.verdict.check("names", *arguments)

    def floor_at(self, time):
        return max((floor for end, floor in self.floors[-50:] if end < time), default=0)

    def confirm(self, call, save):
        if save in self.history:
            place = len(self.history) - 1 - self.history[::-1].index(save)
            self.floor = max(self.floor, place)
            self.floors.append((call.end, self.floor))

    def was_lost(self, call):
        lost = [e for e in self.run.by["checkpoint_lost"] if e.job == self.job]
        is_told = call.step == -2 or any(e.name == f"own/{self.team}" for e in lost)
        return is_told and self.run.had_two_losses(call, call)

    def restore(self, call):
        self.check("a restore gives a whole save, or changes nothing", not call.wrong, call)
        save, allowed = (call.writer, call.step), self.history[self.floor_at(call.start) :]
        is_inherited = call.step == self.inherited and call.writer // 10**8 < self.job
        held = save in allowed or (is_inherited and None in allowed)
        if not held and self.was_lost(call):
            self.run.verdict.count("restores after a reported loss of both copies")
            self.history.append(save)
            self.is_lost = True
        else:
            promise = {(None,): FROM_DISK, (NOTHING,): DROPPED}.get(tuple(allowed), LATEST)
            self.check(promise, held, call, allowed[-5:], self.inherited)
            self.run.verdict.count("restores that went back", allowed == [None] and self.went_back)
        self.confirm(call, save)

    def follow(self, call):
        if call.what in ("begin_state_save", "begin_offer"):
            if (call.taker, call.step) not in self.history[-5:]:
                self.history.append((call.taker, call.step))
        elif call.what == "begin_drop":
            self.history.append(NOTHING)
        elif call.what == "restore":
            self.restore(call)
        elif call.what == "state_save" and call.error:
            self.run.verdict.count("saves that found no memory")
        elif call.what == "state_save":
            self.confirm(call, (call.taker, call.step))
        elif call.what in ("drop", "sync") and not call.error:
            if call.what == "drop":
                self.confirm(call, NOTHING)
            self.synced = self.floor

    def check_folder(self, listing):
        end, steps = self.run.ends[self.job], listed(listing, self.team)
        self.check(KEPT, len(steps) <= self.run.shapes[self.job].keep, self.team, steps)
        due = self.synced
        if self.run.has_saved_all(self.job) and not self.is_lost:
            due = self.floor if end.how == "finalize" else max(due, self.floor_at(end.start))
        allowed = [save[1] if save else self.on_disk[0] for save in self.history[due:]]
        self.check(SYNCED, next(iter(steps), -1) in allowed, self.job, self.team, steps, allowed)


def check_names(run):
    calls = [each for each in run.records if hasattr(each, "taker")]
    listings = {each.job: each for each in run.by["listing"]}
    done = {each.job: each.done for each in run.by["members"]}
    for (job, team), same in grouped(calls, "job", "team").items():
        name = Name(run, job, team)
        for call in same:
            name.follow(call)
        if job in listings and team not in done.get(job, ()):
            name.check_folder(listings[job])
    for job, members in done.items():
        for member in members if run.has_saved_all(job) else ():
            run.verdict.check("names", FORGOTTEN, not listed(listings[job], member), job, member)
    for each in listings.values():
        run.verdict.check("names", "the folder is undamaged", each.status == 0, each)


def check_calls(run):
    for call in run.by["trespass"]:
        ends = [e for e in run.by["begin_finalize"] if (e.job, e.team) == (call.job, call.owner)]
        if all(each.end > call.end for each in ends):
            run.verdict.check("names", CLAIMED, call.error == MPI_ERR_ARG, call)
    for call in run.by["error"] if not run.by["members"] else ():
        is_restless = any(each.end + 5 > call.end for each in run.by["aged"])
        run.verdict.check("names", ERRORS, is_restless or run.is_disturbed(call), call)
    for drain in run.by["fault"]:
        if drain.kind == "drain" and run.ends.get(drain.job, drain).start > drain.end + 15:
            gone = (
                run.by["machine_retired"] + run.by["machine_crashed"] + run.by["machine_expelled"]
            )
            is_gone = any((e.job, [e.host]) == (drain.job, drain.hosts) for e in gone)
            run.verdict.check("names", RETIRED, is_gone, drain)


def check_memory(run):
    for save in run.by["state_save"]:
        scarce = [e for e in run.by["scarcity"] if e.start < save.end]
        scarce = [each for each in scarce if save.start < each.end + each.seconds + 3]
        if scarce or save.error:
            hit = scarce + run.faults_near(save.job, save.start, save.end, after=3)
            is_famine = len({host for each in hit for host in each.hosts}) > 3
            if not is_famine:
                run.verdict.check("names", ROOM, not save.error, save)
    for scarce in run.by["scarcity"]:
        saves = [e for e in run.by["state_save"] if e.host in scarce.hosts and not e.error]
        during = sum(0 < each.start - scarce.end < scarce.seconds - 0.5 for each in saves)
        run.verdict.count("confirmed saves of ranks on a machine short of memory", during)


def check_offers(run):
    """Where no name is dropped, steps only rise."""
    saves = grouped(run.by["save_event"], "job", "name")
    for call in run.by["restore"]:
        if "only_offers" in run.shapes[call.job].command:
            safe = [e.step for e in saves[call.job, f"own/{call.team}"] if e.end < call.start]
            if safe:
                run.verdict.check("names", OFFERED, call.step >= max(safe), call, max(safe))


def judge(records):
    for end in (each for each in records if each.what == "end" and hasattr(each, "status")):
        end.statuses, end.due = [end.status], {"finalize": [0], "sigterm": [75]}.get(end.how)
    run = Run(records)
    check_names(run)
    check_calls(run)
    check_memory(run)
    check_offers(run)
    for end in run.by["end"]:
        run.verdict.check("names", "the status is right", end.due in (None, end.statuses), end)
    run.check_bounds()
    for fault in run.by["fault"] + run.by["blow"]:
        run.verdict.count(f"faults: {fault.kind}")
    for what in "scarcity", "machine_joined", "machine_retired", "team_started", "aged":
        run.verdict.count(f"events: {what}", len(run.by[what]))
    return run.verdict
