"""No case is written and then never run."""

import re

from harness.cases import TESTS, cases_of

# Their tests run the case "all", or each of cases_of().
RUN_WHOLE = (
    r"create/\w+|messaging/(messages|communicators|threads|callbacks|cancellations)"
    r"|messaging/deputy"
    r"|files/(semantics|overwrites|locks)|collectives/(growth|large_models)|state/(calls|shapes)"
)


def test_every_case_is_named_by_a_test_in_its_folder():
    forgotten = []
    for source in TESTS.rglob("*.cpp"):
        program = str(source.relative_to(TESTS).with_suffix(""))
        if re.fullmatch(RUN_WHOLE, program):
            continue
        tests = "".join(path.read_text() for path in source.parent.glob("*.py"))
        named = set(re.findall(r'"(\w+)[" ]', tests))
        forgotten += [f"{program} {case}" for case in cases_of(program) if case not in named]
    assert not forgotten
