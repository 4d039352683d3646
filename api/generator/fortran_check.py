"""The tables of buffers and integers, for mpifort's check in src/fortran/check."""

from collections.abc import Iterator, Sequence

from .fortran_forms import Procedure, procedures
from .fortran_modules import type_of
from .model import Description, Parameter, is_callback


def place_of(parameters: Sequence[Parameter], kind: str, start: int = 0) -> str:
    """Of the first parameter of a kind, unless that is an array."""
    for place, parameter in enumerate(parameters):
        if place >= start and parameter.kind == kind:
            return "kNone" if parameter.is_array else str(place)
    return "kNone"


def buffers(procedure: Procedure) -> Iterator[str]:
    parameters, stem = procedure.parameters, procedure.routine.stem.lower()
    takes_address = stem.endswith("address")
    has_root = any(parameter.name == "root" for parameter in parameters)
    roots_own = "sendbuf" if "scatter" in stem else "recvbuf"
    for place, parameter in enumerate(parameters):
        if parameter.kind == "buffer" or (parameter.is_buffer and takes_address):
            # The count and datatype of a packing call may be those of its other buffer.
            kinds = ("", "") if "pack" in stem else ("count", "Datatype")
            flags = parameter.is_output, has_root and parameter.name == roots_own
            fields = [str(place), *(place_of(parameters, kind, place) for kind in kinds)]
            yield "{" + ", ".join(fields + [str(flag).lower() for flag in flags]) + "}"


def rows(description: Description) -> Iterator[str]:
    for routine in description.routines:
        for procedure in procedures(routine)[:1]:
            if listed := ", ".join(buffers(procedure)):
                lasting, op = str(procedure.lasting).lower(), place_of(procedure.parameters, "Op")
                yield f'{{"{routine.name.lower()}", {lasting}, {op}, {{{listed}}}}},'


def must_be_narrow(parameter: Parameter, procedure: Procedure) -> bool:
    if parameter.is_buffer or is_callback(parameter.kind):
        return False
    is_default = type_of(parameter.kind, procedure) in ("integer", "logical")
    return is_default and (parameter.is_array or parameter.is_output or parameter.kind == "Status")


def must_be_wide(parameter: Parameter, procedure: Procedure) -> bool:
    """MPI only hands an extra state back, so programs that have none pass a plain 0."""
    is_choice = parameter.is_buffer or parameter.kind == "detached"
    if is_choice or is_callback(parameter.kind) or parameter.name == "extra_state":
        return False
    return type_of(parameter.kind, procedure).startswith("integer(kind=")


def bits(flags: Sequence[bool]) -> str:
    return bin(sum(1 << place for place, flag in enumerate(flags) if flag))


def integer_rows(description: Description) -> Iterator[str]:
    for routine in description.routines:
        for procedure in procedures(routine)[:1]:
            if "returns" not in routine.marks:
                narrow = [must_be_narrow(each, procedure) for each in procedure.parameters]
                narrow.append(True)  # ierror
                wide = [must_be_wide(each, procedure) for each in procedure.parameters]
                yield f'{{"{routine.name.lower()}", {{{bits(narrow)}, {bits(wide)}}}}},'
