"""Shows that the rules can fail: python3 -m churn.forgeries FOLDER...

Each forgery changes a sound run's records as a defect would have, and must break its promise."""

import copy
import sys
from itertools import pairwise
from pathlib import Path

from churn import keeper_rules, mirror_rules, surge, taker_rules, task_rules
from churn.job import read_all
from churn.run import LOADS
from churn.verdict import grouped

FORGERIES = {}


def breaks(promise, rules=taker_rules):
    def register(forge):
        FORGERIES[forge] = promise, rules.judge

    return register


def first(records, wanted=lambda _: True):
    """Raises StopIteration if the run has nothing to forge."""
    return next(e for e in records if e.job > 0 and not getattr(e, "error", 0) and wanted(e))


def reads_around_a_write(by):
    reads = mirror_rules.succeeded(by["read"])
    return next((a, b) for a, b in pairwise(reads[20:]) if b.values[0] == a.values[0] + 1)


def restored(by):
    return first(by["restore"], lambda each: each.step > 1 and each.writer != each.taker)


@breaks(mirror_rules.ORDER)
def lost_epoch(by):
    before, after = reads_around_a_write(by)
    after.values = before.values


@breaks(mirror_rules.ORDER)
def accumulate_applied_twice(by):
    reads_around_a_write(by)[1].values[0] += 1


@breaks("never two holders")
def early_grant(by):
    before, after = reads_around_a_write(by)
    after.start = before.end


@breaks(mirror_rules.EXACT)
def report_a_word_short(by):
    first(by["report"], lambda each: getattr(each, "values", [1])[-1] == 0).values[-2] -= 8


@breaks("no confirmed write is given as safe to undo")
def report_of_a_confirmed_write(by):
    report = first(by["report"], lambda each: getattr(each, "values", [0])[0] > 0)
    report.values = [0, 8, 0, *report.values]


@breaks("no ticket is drawn twice")
def ticket_taken_back(by):
    first(by["draw"], lambda each: each.ticket > 50).ticket -= 5


@breaks("no draw is applied twice")
def tickets_skipped(by):
    first(by["draw"][::-1]).ticket += 1000


@breaks("an image has all up to a sync or the job's end")
def old_image(by):
    sync = first(by["sync_ledger"][::-1], lambda each: each.job == 1)
    old = first(by["read"][::-1], lambda each: each.end < sync.start - 2)
    first(by["read"], lambda each: each.job == 2).values = old.values


@breaks(task_rules.NEWEST)
def older_save(by):
    first(by["restore"], lambda each: 1 < each.step < 16 and each.writer == each.taker).step = -1


@breaks("all ranks restore one save")
def mixed_saves(by):
    first(by["restore"], lambda each: each.rank == 1).writer += 1


@breaks("a former taker's save is discarded")
def save_after_the_next_take(by):
    restore = restored(by)
    for each in by["begin_offer"] + by["begin_state_save"]:
        if (each.taker, each.task, each.step) == (restore.writer, restore.task, restore.step):
            each.end = restore.end


@breaks("a task has one taker whose calls work")
def former_taker_goes_on(by):
    restore = restored(by)
    first(by["draw"][::-1], lambda each: each.taker == restore.writer).start = restore.end


@breaks("the first result counts")
def second_result_wins(by):
    dones = grouped([each for each in by["done"] if each.job and not each.rank], "task").values()
    second = next(same[1] for same in dones if len(same) > 1)
    for each in by["result"]:
        if each.task == second.task and each.job:
            each.serial = second.serial


@breaks("the last task finds all results")
def stranded_task(by):
    first(by["result"], lambda each: each.is_final).is_done = 0


@breaks("a task that is done is not handed out")
def done_task_again(by):
    take = first(by["take"][::-1], lambda each: each.task >= 0)
    take.task = first(by["done"], lambda each: each.job == take.job).task


@breaks("status 0 means that the last task counts")
def last_task_unfinished(by):
    for each in by["gather"]:
        each.what = "forged"


@breaks("the same bits as in a calm run")
def other_bits(by):
    first(by["begin_done"]).bits ^= 1


@breaks("only a team that was struck for over 2 s starts again")
def restart_without_a_fault(by):
    first(by["team_ended"], lambda each: each.cause == "machine").hosts = ["elsewhere"]


@breaks("a window or queue waits at most 6 s")
def slow_takeover(by):
    for each in by["draw"]:
        each.end += 3 * (each.end - each.start > 3)


def kept_saves(by, how):
    """The saves of the first keeper in the folder of a job that ended in that way."""
    job = first(by["end"], lambda each: each.how == how).job
    saves = first(by["listing"], lambda each: each.job == job).saves
    name = next(each["name"] for each in saves if "own" in each["name"])
    return saves, [each for each in saves if each["name"] == name]


@breaks(keeper_rules.LATEST, keeper_rules)
def stale_restore(by):
    first(by["restore"], lambda each: each.step > 9 and each.writer != each.taker).step -= 9


@breaks("a restore gives a whole save, or changes nothing", keeper_rules)
def torn_restore(by):
    first(by["restore"]).wrong = 1


@breaks(keeper_rules.DROPPED, keeper_rules)
def dropped_save_returns(by):
    drop = first(by["drop"])
    restore = first(by["restore"], lambda each: each.taker == drop.taker and each.start > drop.end)
    restore.writer, restore.step = drop.taker, 1


@breaks(keeper_rules.FROM_DISK, keeper_rules)
def restore_before_is_ignored(by):
    first(by["shape"], lambda each: each.before).before = None


@breaks(keeper_rules.SYNCED, keeper_rules)
def last_save_not_written(by):
    kept_saves(by, "finalize")[1][0]["step"] -= 20


@breaks(keeper_rules.KEPT, keeper_rules)
def too_many_kept(by):
    saves, own = kept_saves(by, "finalize")
    saves += own * 5


@breaks(keeper_rules.FORGOTTEN, keeper_rules)
def done_member_keeps_its_save(by):
    member = first(by["members"][::-1]).done[0]
    for listing in by["listing"]:
        listing.saves.append({"name": f"#{member}/own", "step": 1})


@breaks("the folder is undamaged", keeper_rules)
def damaged_folder(by):
    first(by["listing"]).status = 1


@breaks(keeper_rules.CLAIMED, keeper_rules)
def claim_is_forgotten(by):
    next(iter(by["trespass"])).error = 0


@breaks(keeper_rules.ROOM, keeper_rules)
def no_memory_beside_plenty(by):
    first(by["state_save"]).error = 39


@breaks(keeper_rules.ERRORS, keeper_rules)
def stranger_gets_an_error(by):
    first(by["restore"]).what = "error"


@breaks(keeper_rules.RETIRED, keeper_rules)
def drain_never_ends(by):
    first(by["fault"], lambda each: each.kind == "drain")
    for each in by["machine_retired"]:
        each.what = "forged"


@breaks("a save or restore waits at most 5 s", keeper_rules)
def save_waits_out_a_silence(by):
    for each in by["state_save"]:
        each.end += 3 * (each.end - each.start > 3)


@breaks("the status is right", keeper_rules)
def keepers_fail(by):
    end = first(by["end"][::-1])
    end.statuses, end.status = [1], 1


@breaks("the answer is the calm run's", surge)
def other_answer(by):
    by["answer"][-1].answers = ["0"]


@breaks("the status is right", surge)
def example_fails(by):
    by["end"][-1].statuses = [1]


def main():
    judges = {folder: LOADS[Path(folder).name.rsplit("-", 2)[0]][1] for folder in sys.argv[1:]}
    caught = {forge: False for forge, (_, judge) in FORGERIES.items() if judge in judges.values()}
    for folder, judge in judges.items():
        records = read_all(Path(folder))
        already = {promise for _, promise in judge(records).broken}
        for forge, (promise, its_judge) in FORGERIES.items():
            if its_judge is not judge or caught[forge] or promise in already:
                continue
            forged = [copy.copy(each) for each in records]
            for each in forged:
                if hasattr(each, "values"):
                    each.values = list(each.values)
                if each.what == "listing":
                    each.saves = copy.deepcopy(each.saves)
            try:
                forge(grouped(forged, "what"))
            except StopIteration:
                continue
            caught[forge] = any(key[1] == promise for key in judge(forged).broken)
            print("caught" if caught[forge] else "missed", forge.__name__, flush=True)
    print("never caught:", [forge.__name__ for forge, is_caught in caught.items() if not is_caught])
    return 0 if all(caught.values()) else 1


if __name__ == "__main__":
    sys.exit(main())
