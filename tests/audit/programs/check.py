"""Examines the records of a run of one of these programs, against its list of faults."""

from audit import faults
from audit.common_rules import Findings
from audit.programs import rally, relay, rivals, states, stores
from audit.programs.notes import Book


def _rules(book):
    by_kind = {"worker": stores, "volleys": rally, "turn": rivals}
    return next((rules for kind, rules in by_kind.items() if book.notes[kind]), relay)


def violations(book, struck, limits):
    return [v for rules in (_rules(book), states) for v in rules.violations(book, struck, limits)]


def examine(folder, limits):
    book = Book(folder)
    broken = violations(book, faults.read(folder, book, limits.slack), limits)
    tally = _rules(book).counts(book)
    tally["changes of state"] = sum(not note.ended for note in book.notes["state"])
    return Findings(book, [note for notes in book.notes.values() for note in notes], broken, tally)
