"""Replays one target's batches, and compares every read with what the window must then hold."""

import itertools
from collections import defaultdict

from audit.tickets.order import UNKNOWN
from audit.tickets.epochs import BULK, BULK_ADDEND, WORD


def covers(spans, cell):
    return any(start <= cell * 8 < stop for start, stop in spans)


def applied_cells(batch):
    """A batch that drew a ticket was applied whole, unless a report says which part was."""
    return [
        (cell, adds)
        for cell, adds in batch.cells()
        if batch.reported is None or covers(batch.reported, cell)
    ]


def _effects(batch, bulk_cells):
    """Yields (cell, whether it is added to, value). The bulk counts as one cell: its digest."""
    for cell, adds in applied_cells(batch):
        yield cell, adds, batch.value
    if any(how == "bulk" for how, _ in batch.writes):
        whole = [(BULK * 8, (BULK + bulk_cells) * 8)]
        for start, stop in whole if batch.reported is None else batch.reported:
            if start >= BULK * 8:
                yield BULK, True, BULK_ADDEND * ((stop // 8 - BULK) ** 2 - (start // 8 - BULK) ** 2)


def _outcomes(values, effects):
    """The values that a cell may have after the effects, in any order. None stands for any."""
    if len(effects) > 5:
        return {None}
    results = set()
    for value, order in itertools.product(values, itertools.permutations(effects)):
        for adds, operand in order:
            value = operand if not adds else None if value is None else (value + operand) % WORD
        results.add(value)
    return results


def _is_known(batch, book):
    # A missing record may have held the only sighting of a report.
    return batch.saved or (book.complete and not batch.perhaps_only_ticket)


def check_reads(steps, book):
    cells = defaultdict(lambda: {0})
    for step in steps:
        if step is UNKNOWN or not all(_is_known(batch, book) for batch in step):
            cells = defaultdict(lambda: {None})
            continue
        effects = defaultdict(list)
        for batch in step:
            for cell, value in batch.reads.items():
                if None not in cells[cell]:
                    book.tally["cells compared"] += 1
                    if value not in cells[cell]:
                        book.violation(
                            "true reads", f"cell {cell} is {value}, not {cells[cell]}, in", batch
                        )
                cells[cell] = {value}
            for cell, adds, value in _effects(batch, book.bulk_cells):
                effects[cell].append((adds, value))
        for cell, changes in effects.items():
            cells[cell] = _outcomes(cells[cell], changes)
