"""Runs a workload with a planted defect."""

# These take effect only if ranks meet, so their jobs go on until the saboteur has seen that happen.
NEED_A_MEETING = {"lock_let_go", "lock_shared", "message_repeated", "message_cut"}


def run_sabotaged(launcher, program, defect, folder, *words):
    """Leaves the records of three ranks in `folder`."""
    unplanted = folder / "unplanted"
    if defect in NEED_A_MEETING:
        unplanted.touch()
    words = [f"folder={folder}", "seconds=0", f"while={unplanted}", *words]
    env = {"SABOTAGE": defect, "UNPLANTED": str(unplanted)}
    launcher.run(f"audit/{program}", *words, ranks=3, env=env)
