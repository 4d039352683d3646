"""The promises of mirrored windows, on the records of `ledger.hpp`."""

from itertools import pairwise
from types import SimpleNamespace

from churn.verdict import grouped

UNREACHABLE, LOCK_LOST, LOCK_RECLAIMED = 104, 105, 106
IN_DOUBT, REWRITTEN = 1, 2
ORDER = "a read has each confirmed write once, and nothing that was not written"
EXACT = "a report has exactly the unconfirmed writes that were applied"


def succeeded(records):
    return [each for each in records if each.error == 0]


def describe(records):
    """An epoch. Each half has its cells, and the flush or unlock that it `asked` for and got."""
    by = grouped(records, "what")
    halves = [
        SimpleNamespace(
            cells=set(write.values),
            asked=bool(by[f"begin_{call}"]),
            answer=next(iter(by[call]), None),
        )
        for write, call in zip(by["begin_write"], ("flush", "unlock"))
    ]
    for half in halves:
        half.is_confirmed = half.answer is not None and half.answer.error == 0
    calls = succeeded(by["read"] + by["repaired"] + by["flush"] + by["unlock"])
    return SimpleNamespace(
        read=by["read"][0],
        halves=halves,
        reports=by["report"],
        may_have_retired=bool(by["begin_repaired"]),
        has_retired=bool(succeeded(by["repaired"])),
        held_until=max(each.start for each in calls),
    )


def ranges(report):
    values = getattr(report, "values", [])
    return list(zip(values[::3], values[1::3], values[2::3]))


def written(epoch, halves):
    values = list(epoch.read.values)
    for cell in (cell for half in halves for cell in half.cells):
        values[cell] = epoch.read.serial if cell else values[0] + 1
    return values


def applied(epoch, saved, after):
    """The cells beyond the first `saved` halves that `after` shows, or None if it is impossible."""
    least, most = written(epoch, epoch.halves[:saved]), written(epoch, epoch.halves[: saved + 1])
    changed = {cell for cell, value in enumerate(after.read.values) if value != least[cell]}
    is_torn = [value < 0 for value in after.read.values]
    possible = all(
        least[cell] != most[cell] and (after.read.values[cell] == most[cell] or is_torn[cell])
        for cell in changed
    )
    return changed if possible else None


def reported(after, wanted=lambda flags: not flags & REWRITTEN):
    """The cells that the reports touch, and those that they cover."""
    size, count = after.read.bytes, len(after.read.values) if after.reports else 0
    spans = [
        (at, at + n) for each in after.reports for at, n, flags in ranges(each) if wanted(flags)
    ]
    cells = {cell: (cell * size, cell * size + (size if cell else 8)) for cell in range(count)}
    touched = {c for c, (lo, hi) in cells.items() if any(a < hi and lo < b for a, b in spans)}
    covered = {c for c, (lo, hi) in cells.items() if any(a <= lo and hi <= b for a, b in spans)}
    return touched, covered


class LedgerRules:
    def __init__(self, run):
        self.run = run
        records = [each for each in run.records if hasattr(each, "serial")]
        groups = grouped([each for each in records if not hasattr(each, "task")], "serial").values()
        read = [g for g in groups if any(e.what == "read" and e.error == 0 for e in g)]
        self.epochs = sorted(map(describe, read), key=lambda epoch: epoch.read.start)

    def check(self, *arguments):
        self.run.verdict.check("mirrored windows", *arguments)

    def check_all(self):
        history = []
        for epoch in self.epochs:
            if history and history[-1].read.job == epoch.read.job:
                self.check_succession(history[-1], epoch)
            elif history and self.run.has_disk(history[-1].read.job):
                self.check_image(history, epoch)
            else:
                history = []
                self.check("it starts as zeros", not any(epoch.read.values), epoch.read)
            history.append(epoch)

    def check_succession(self, epoch, after):
        self.check("never two holders", epoch.held_until < after.read.start, epoch, after.read)
        saved = sum(half.is_confirmed for half in epoch.halves)
        changed = applied(epoch, saved, after)
        self.check(ORDER, changed is not None, after.read, epoch)
        if not epoch.halves:
            self.check_lasting_reports(epoch, after)
        elif changed is not None:
            self.check_reports(epoch, saved, changed, after)

    def check_lasting_reports(self, epoch, after):
        old, new = ([(e.origin, ranges(e)) for e in each.reports] for each in (epoch, after))
        if old and not epoch.may_have_retired:
            self.check("a report stays until it is retired", new[: len(old)] == old, old, new)
        if epoch.has_retired:
            self.check("a retired report never returns", not reported(after)[0], after)

    def check_reports(self, epoch, saved, changed, after):
        touched, covered = reported(after)
        safe = reported(after, lambda flags: flags == 0)[0]
        evidence = after.reports, after.read.values, epoch
        confirmed = {cell for half in epoch.halves[:saved] for cell in half.cells}
        self.check("no confirmed write is given as safe to undo", not safe & confirmed, *evidence)
        if saved == len(epoch.halves):
            self.check("no report has another's writes", touched <= confirmed, *evidence)
            return
        half = epoch.halves[saved]
        is_refused = half.answer is not None and half.answer.error == LOCK_LOST
        may_be_saved = half.asked and not is_refused and changed == half.cells
        whole = {cell for cell in changed if after.read.values[cell] >= 0}
        is_exact = touched - confirmed == changed and covered - confirmed == whole
        self.check(EXACT, is_exact or (may_be_saved and not touched - confirmed), *evidence)
        self.run.verdict.count("reports with ranges", bool(touched))
        origin = self.run.job_rank(epoch.read)
        if origin is not None and not (may_be_saved and saved == 1):
            is_named = origin in [each.origin for each in after.reports]
            self.check("a lost holder leaves a report with its job rank", is_named, *evidence)

    def check_image(self, history, after):
        """Cuts the history back to the instant of the image."""
        job, left_out = history[-1].read.job, []
        for index in reversed(range(len(history))):
            epoch = history[index]
            for saved in reversed(range(len(epoch.halves) + 1)):
                changed = applied(epoch, saved, after)
                if changed is not None and changed <= reported(after)[0]:
                    del history[index + 1 :]
                    return self.check_left_out(job, left_out + [(epoch, epoch.halves[saved:])])
            left_out.append((epoch, epoch.halves))
        self.check("an image has the writes of one instant", False, after)

    def check_left_out(self, job, left_out):
        self.check("an image has the writes of one instant", True)
        due = self.run.on_disk_until(job, "sync_ledger")
        lost = [
            epoch.read
            for epoch, halves in left_out
            for half in halves
            if half.is_confirmed and (epoch.read.job != job or half.answer.end < due)
        ]
        self.check("an image has all up to a sync or the job's end", not lost, lost[:2], due)


def check_tickets(run):
    def check(*arguments):
        run.verdict.check("mirrored windows", *arguments)

    least = most = 0  # the window's value at the start of a job
    for job, begun in sorted(grouped(run.by["begin_draw"], "job").items()):
        answers = [each for each in run.by["draw"] if each.job == job]
        drawn = sorted(succeeded(answers), key=lambda each: each.ticket)
        doubtful = len(begun) - len(drawn) - sum(e.error == LOCK_RECLAIMED for e in answers)
        if not drawn:
            most += doubtful
            continue
        latest_start = 0
        for one, other in pairwise(drawn):
            latest_start = max(latest_start, one.start)
            check("no ticket is drawn twice", one.ticket < other.ticket, one, other)
            check("tickets follow real time", other.end > latest_start, other, latest_start)
        gaps = drawn[-1].ticket + 1 - len(drawn) - min(most, drawn[0].ticket)
        check("no draw is applied twice", gaps <= doubtful, job, gaps, doubtful)
        check("a later job has the tickets on disk", drawn[0].ticket >= least, drawn[0], least)
        due = run.on_disk_until(job, "sync_tickets")
        least = max([least] + [each.ticket + 1 for each in drawn if each.end < due])
        least, most = (least, drawn[-1].ticket + 1 + doubtful) if run.has_disk(job) else (0, 0)


def check_errors(run):
    for what in "draw", "lock", "grant", "read", "repaired", "flush", "unlock":
        for call in run.by[what]:
            if call.error not in (0, LOCK_RECLAIMED) and not getattr(call, "may_fail", False):
                excused = call.error in (UNREACHABLE, LOCK_LOST) and run.is_disturbed(call)
                promise = "only a rank that was struck gets an error"
                run.verdict.check("mirrored windows", promise, excused, call)


def check_all(run):
    LedgerRules(run).check_all()
    check_tickets(run)
    check_errors(run)
