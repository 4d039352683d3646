"""Machines, and how a job ends."""

import re

from contract.matrix import each

DEATHS = each("fault", ["kill", "crash", "exit"])


@each("machines", [1, 2, 6])
def test_machines_are_blocks_with_own_names_and_process_groups(case, machines):
    case("machines_are_blocks_with_own_names_and_process_groups", ranks=6, machines=machines)


@DEATHS
def test_job_outlives_rank_zero_and_lists_the_loss(case, fault):
    assert re.search(r"\branks? 0\b", case("one_rank_ends", fault=fault, notice=1).stderr)


@DEATHS
def test_death_under_the_default_handler_ends_the_job(case, fault):
    result = case("one_rank_ends", fault=fault, victim=2, errors="fatal", check=False)
    assert result.returncode != 0 and result.seconds < 30, result
    assert re.search(r"\branks? 2\b", result.stderr), result


def test_loss_that_nobody_noticed_fails_the_job(case):
    assert case("one_rank_ends", notice=0, check=False).returncode != 0


def test_rank_that_exits_non_zero_fails_the_job(case):
    assert case("one_rank_ends", fault="exit", status=3, notice=1, check=False).returncode != 0


def test_job_without_survivors_fails(case):
    assert case("one_rank_ends", "together", fault="crash", notice=1, check=False).returncode != 0
