"""Rules that hold each census's reports against the bytes that it found."""

from audit import common_rules, record
from audit.data_rules import stamps_read
from audit.record import COUNT, ENTERED, IN_DOUBT, LEFT, SUCCESS, TOTAL, lane_of, units


def _covered(reports, wanted=lambda flags: True):
    """The words that the reports touch."""
    ranges = [entry for report in reports for entry in report.ranges if wanted(entry[2])]
    return {word for at, size, _ in ranges for word in range(at // 8, (at + size + 7) // 8)}


def _stamp_words(snapshot):
    """Maps each recorded word that holds stamps to its value."""
    words = {index: value for start, end, value in snapshot.runs for index in range(start, end)}
    places = [index for board in record.BOARDS for index in board]
    places += [lane_of(origin) + index for origin in snapshot.lanes() for index in range(COUNT)]
    return {index: words[index] for index in places}


def _strays(report):
    own = range(lane_of(report.origin), lane_of(report.origin) + COUNT + 1)
    for word in _covered([report]):
        if word in record.GAPS or (word >= record.LANES and word not in own):
            yield f"word {word} is one that {report.origin} never writes"


def _stored_before_a_late_report(history, census, report, stamp):
    """The owner's plain stores are not seen, and an unanswered unlock is reported only later."""
    if report.origin in history.diaries:
        bursts = history.by_pair.get((census.place, report.origin), [])
        if all(burst.result != record.UNREACHABLE for burst in bursts):
            return False
    if census.target not in history.diaries:
        return record.split_stamp(stamp)[0] == census.target
    store = history.burst_of(census.place, stamp)
    return store and store.kind == "direct"


def _exactness(history, census, report, words):
    cut = {edge // 8 for at, size, _ in report.ranges for edge in (at, at + size) if edge % 8}
    kept = _covered([report], lambda flags: not flags & record.REWRITTEN) - cut
    doubted = _covered([report], lambda flags: flags & IN_DOUBT)
    for word in kept & words.keys():
        writer = record.split_stamp(words[word])[0]
        if writer != report.origin and not (
            word in doubted and _stored_before_a_late_report(history, census, report, words[word])
        ):
            yield f"it blames {report.origin} for {words[word]:x}"
    undone = _covered([report], lambda flags: flags == 0) - cut
    everything = _covered(census.snapshot.reports)
    for stamp in {words[word] for word in undone if word in words}:
        if history.fate(census.place, stamp) == SUCCESS:
            yield f"it offers to roll back {stamp:x}, which was saved"
        if any(value == stamp and word not in everything for word, value in words.items()):
            yield f"it leaves out words of {stamp:x}"


def exact_reports(history):
    for census in history.censuses:
        words = _stamp_words(census.snapshot) if census.snapshot.reports else {}
        for report in census.snapshot.reports:
            for problem in [*_strays(report), *_exactness(history, census, report, words)]:
                yield "exact reports", census, problem
            yield from common_rules.report(history, census, report)
            bursts = history.by_pair.get((census.place, report.origin), [])
            untold = all(b.result == SUCCESS and b.kind != "all" for b in bursts)
            if (
                report.cause in ("paused", "held_too_long")
                and report.origin in history.diaries
                and untold
            ):
                yield "fencing", census, f"{report.origin} was never told that it lost the lock"


def explained_damage(history):
    """Outside the reported ranges, a window is as whole rounds leave it."""
    for census in history.censuses:
        snapshot, reports = census.snapshot, census.snapshot.reports
        covered = _covered(reports)
        for board in record.BOARDS:
            values = {
                value
                for start, end, value in snapshot.runs
                if any(
                    w in board and w not in covered
                    for w in range(max(start, board.start), min(end, board.stop))
                )
            }
            if len(values) > 1:
                yield "untouched bytes", census, f"the board at {board.start} is torn"
        gaps = record.GAPS + [lane_of(origin) + 7 for origin in snapshot.lanes()]
        if any(snapshot.word(gap) for gap in gaps):
            yield "untouched bytes", census, "a gap was written"
        inside = units(snapshot.word(ENTERED)) - units(snapshot.word(LEFT))
        uncounted = units(snapshot.sum_of_counts) - units(snapshot.word(TOTAL))
        if len(reports) > 1 or _covered(reports, lambda flags: flags & IN_DOUBT):
            explained = inside in (0, ENTERED in covered) and 0 <= uncounted <= len(reports)
        else:
            counted = sum(lane_of(report.origin) + COUNT in covered for report in reports)
            expected = (ENTERED in covered) - (LEFT in covered), counted - (TOTAL in covered)
            explained = (inside, uncounted) == expected
        if not explained:
            yield "whole elements", census, f"the sums are off by {inside} and {uncounted}"


def lost_writes_are_reported(history):
    """A write of an epoch that ended with LOCK_LOST is in a report, if it was applied at all."""
    if not history.complete:
        return
    reported = set()
    for census in history.censuses:
        if census.snapshot.reports:
            words = _stamp_words(census.snapshot)
            reported |= {(census.place, words.get(w)) for w in _covered(census.snapshot.reports)}
    for burst in history.bursts:
        for stamp in stamps_read(burst):
            if history.lost_its_lock(burst.place, stamp) and (burst.place, stamp) not in reported:
                yield "exact reports", burst, f"{stamp:x} is in no report"


RULES = [exact_reports, explained_damage, lost_writes_are_reported]
