"""The promises of queues and of State, on the records of `taker.cpp`."""

from collections import defaultdict
from itertools import pairwise

from churn.verdict import grouped

NONE, LAST = -1, -2
STEP_NONE, STEP_LOST = -1, -2
FENCED = ("draw", "read", "state_save", "done", "result", "take")
NEWEST = "a restore is no older than the last confirmed save"


def is_success(record):
    return record.what in FENCED and not getattr(record, "error", 0)


class QueueRules:
    def __init__(self, run):
        self.run, self.by = run, run.by
        self.takes = grouped(self.by["take"], "task")
        self.takes_of = grouped(self.by["take"], "process")
        self.begun_dones = grouped(self.by["begin_done"], "task")
        self.dones = grouped(self.by["done"], "task")
        self.processes = grouped([e for e in run.records if hasattr(e, "taker")], "process")

    def check(self, *arguments):
        self.run.verdict.check("queues", *arguments)

    def lasts_until(self, done, job):
        """Whether that job must know of it."""
        if done.job == job or not self.run.has_disk(done.job):
            return done.job == job
        return done.job < job and done.end < self.run.on_disk_until(done.job, "sync_tasks")

    def done_before(self, call):
        dones = self.dones[call.task]
        return [
            each for each in dones if each.end < call.start and self.lasts_until(each, call.job)
        ]

    def check_takes(self):
        for takes in grouped(self.by["take"], "taker").values():
            for same in zip(*grouped(takes, "rank").values()):
                self.check("all ranks get one task", len({e.task for e in same}) == 1, same)
        for take in self.by["take"]:
            done = self.done_before(take)
            self.check("a task that is done is not handed out", not done, take, done[:1])

    def check_holders(self):
        for records in self.processes.values():
            take = None
            for each in records:
                if take and each.what in ("begin_take", "begin_done") and take.task != NONE:
                    self.check_holder(take, last=each)
                if each.what == "take" or each.what in ("begin_take", "begin_done"):
                    take = each if each.what == "take" else None
                elif take and is_success(each):
                    take.last_success = each.start

    def check_holder(self, take, last):
        if last.what == "begin_take" and take.task >= 0:
            later = (each for each in self.takes_of[take.process] if each.start >= last.end)
            again = next(later, None)
            if again and not self.done_before_end(take, again):
                self.check("a taker gets its undone task again", again.task == take.task, again)

    def done_before_end(self, take, call):
        return any(e.job == take.job and e.end < call.end for e in self.begun_dones[take.task])

    def check_rivals(self):
        for task, takes in self.takes.items():
            for take in takes if task != NONE else ():
                until = getattr(take, "last_success", 0)
                rivals = [
                    each
                    for each in takes
                    if each.taker != take.taker and take.end < each.start and each.end < until
                ]
                self.check("a task has one taker whose calls work", not rivals, take, rivals[:1])

    def check_attempts(self):
        takers = grouped([e for e in self.run.records if hasattr(e, "taker")], "taker")
        for old, new in pairwise(sorted(takers)):
            if old // 1000 != new // 1000:
                continue
            begin = takers[new][0]
            late = [each for each in takers[old] if is_success(each) and each.start > begin.end]
            self.run.verdict.check(
                "teams", "a former attempt's calls are fenced", not late, late[:1]
            )
            calls = [e for e in takers[old] if e.what in ("begin_take", "take", "begin_done")]
            first = next((each for each in takers[new] if each.what == "take"), None)
            waited = any(
                (e.job, e.team) == (begin.job, begin.team) and takers[old][0].end < e.end
                for e in self.by["team_waiting"]
            )
            if first and calls and calls[-1].what == "take" and calls[-1].task != NONE:
                if not waited and not self.done_before_end(calls[-1], first):
                    is_own = first.task == calls[-1].task
                    self.check("a team's next attempt gets its task", is_own, calls[-1], first)

    def check_results(self):
        sent = {each.serial: each for each in self.by["begin_done"] if each.rank == 0}
        calm = {each.task: each.bits for each in self.by["done"] if each.job == 0}
        for each in self.by["begin_done"]:
            promise = "the same bits as in a calm run"
            self.run.verdict.check("sums", promise, each.bits == calm.get(each.task), each)
        for results in grouped(self.by["result"], "job", "task").values():
            found = [each for each in results if each.is_done]
            for each in results:
                is_due = self.done_before(each) or (found and found[0].end < each.start)
                if is_due:
                    self.check("a result is never lost", each.is_done, each)
                if each.is_final:
                    self.check("the last task finds all results", each.is_done, each)
            for each in found:
                self.check("a result stays", each.serial == found[0].serial, each, found[0])
                done = sent.get(each.serial)
                is_sent = done and (done.task, done.bits) == (each.task, each.bits)
                self.check("a result is whole, and rank 0's", is_sent, each)
                if is_sent:
                    earlier = [e for e in self.done_before(done) if self.lasts_until(e, each.job)]
                    self.check("the first result counts", not earlier, each, earlier[:1])

    def check_ends(self):
        for end in self.by["end"]:
            if end.statuses == [0]:
                gathered = {each.taker for each in self.by["gather"] if each.job == end.job}
                kind = "begin_take" if self.run.is_alone else "finalize"
                gathers = {each.process: each.end for each in self.by["gather"]}
                ended = {e.taker for e in self.by[kind] if e.end > gathers.get(e.process, e.end)}
                self.check("status 0 means that the last task counts", gathered & ended, end)
        for take in self.takes[NONE] if self.run.is_alone else ():
            is_over = any(e.job == take.job and e.end < take.end for e in self.by["gather"])
            self.check("without teams, a take waits for the last task", is_over, take)

    def check_all(self):
        self.check_takes()
        self.check_holders()
        self.check_rivals()
        self.check_attempts()
        self.check_results()
        self.check_ends()


class StateRules:
    def __init__(self, run):
        self.run, self.by = run, run.by
        begun = self.by["begin_offer"] + self.by["begin_state_save"]
        self.offered = grouped(begun, "taker", "task", "step")
        self.takes = grouped(self.by["take"], "task")

    def check(self, *arguments):
        self.run.verdict.check("state", *arguments)

    def check_restore(self, restore):
        is_whole = not restore.wrong
        self.check("a restore gives a whole save, or changes nothing", is_whole, restore)
        if restore.step < 0:
            return
        offers = self.offered[restore.writer, restore.task, restore.step]
        self.check("a restore gives what was offered", offers, restore)
        self.run.verdict.count("restores of another taker's save", restore.writer != restore.taker)
        if offers:
            own = min(e.end for e in self.takes[restore.task] if e.taker == restore.writer)
            entered = min(max(e.end for e in same[:1]) for same in grouped(offers, "rank").values())
            later = [
                each
                for each in self.takes[restore.task]
                if each.taker != restore.writer and own < each.start and each.end < entered
            ]
            self.check("a former taker's save is discarded", not later, restore, later[:1])

    def check_order(self, records):
        """Follows one task. `floors` has the confirmed saves that still count."""
        floors, has_finished = [], set()
        for each in records:
            if each.what == "begin_done":
                has_finished.add(each.process)
            elif each.what != "restore":
                floors += [each] * (each.process not in has_finished)
            elif each.process in has_finished:
                on_disk = self.run.has_disk(each.job) and each.step <= self.run.STEPS
                is_gone = each.step == STEP_NONE or on_disk
                self.check("a save after the result is discarded", is_gone, each)
            else:
                floors = self.check_age(each, floors)

    def check_age(self, restore, floors):
        due = [e for e in floors if e.end < restore.start and self.is_due(e, restore)]
        newer = [each for each in due if each.step > restore.step]
        if newer and self.run.had_two_losses(newer[-1], restore):
            name = f"tasks/{restore.task}"
            told = [e for e in self.by["checkpoint_lost"] if e.name == name and e.job > 0]
            is_told = told or restore.step == STEP_LOST or newer[-1].job < restore.job
            is_told = is_told or getattr(restore, "may_fail", False)  # with most of the machines
            self.check("a save that two losses took is reported", is_told, restore, newer[-1])
        elif due:
            self.check(NEWEST, not newer, restore, newer[-1:])
            self.run.verdict.count("restores that a former job owed", due[-1].job < restore.job)
        return [each for each in floors if each.step <= restore.step] + [restore]

    def is_due(self, save, restore):
        if save.job == restore.job:
            return True
        if not self.run.has_disk(save.job):
            return False
        syncs = [e for e in self.by["sync_state"] if e.task == restore.task and e.error == 0]
        synced = any(each.job == save.job and each.start > save.end for each in syncs)
        return synced or self.run.has_saved_all(save.job)

    def check_all(self):
        restores = self.by["restore"]
        for restore in restores:
            self.check_restore(restore)
        for of_taker in grouped(restores, "taker").values():
            for same in zip(*grouped(of_taker, "rank").values()):
                saves = {(each.writer, each.step) for each in same}
                self.check("all ranks restore one save", len(saves) == 1, same)
        tasks = defaultdict(list)
        for each in self.run.records:
            if each.what == "save" and each.step <= self.run.STEPS:
                tasks[int(each.name.partition("/")[2])].append(each)
            elif each.what in ("state_save", "restore", "begin_done"):
                tasks[each.task].append(each)
        for records in tasks.values():
            self.check_order(records)
