"""Writes the C++ functions that Fortran programs call. Each converts its arguments and calls C."""

from collections.abc import Iterator

from .c_wrappers import error_owner
from .fortran_forms import Procedure, procedures
from .model import HANDLES, Description, Parameter, Routine, c_type, is_callback

TEXTS = ["string", "strings", "string_lists"]
ELEMENTS = {
    **dict.fromkeys([*HANDLES, "Status", "old_aint", "old_attribute"], "int"),
    **dict.fromkeys(["buffer", "location", "pointer", "logical", "detached"], "void"),
    **dict.fromkeys(TEXTS, "char"),
    "attribute": "MPI_Aint",
}
# How a value of each kind gets from Fortran to C. src/fortran/convert.hpp has the helpers.
INPUTS = {
    "attribute": "attribute(*{name})",
    "old_attribute": "attribute(*{name})",
    "string": "Text({name}, {name}_length).get()",
    "strings": "Texts({name}, {name}_length, {length}).get()",
    "string_lists": "TextLists({name}, {name}_length, {length}).get()",
}
OUTPUTS = {
    "index": "Indices({name}).get()",
    "old_aint": "Converted<MPI_Aint>({name}).get()",
    "string": "TextResult({name}, {name}_length, {length}).get()",
}
EITHER_WAY = {
    "buffer": "buffer_address({name})",
    "location": "buffer_address({name})",
    "Status": "statuses({name})",
    "weight": "weight_array({name})",
    "errcode": "errcode_array({name})",
    "triple": "reinterpret_cast<int (*)[3]>({name})",
    "logical": "{name}",
    "c_int": "{{}}",
    "argv": "nullptr",
}


def formal(parameter: Parameter, procedure: Procedure) -> str:
    if parameter.is_buffer and procedure.descriptors:
        return f"const Array* {parameter.name}"
    if is_callback(parameter.kind):
        return f"{c_type(parameter.kind)} {parameter.name}"
    element = ELEMENTS.get(parameter.kind) or c_type(parameter.kind, procedure.large)
    return f"{element}* {parameter.name}"


def formals(procedure: Procedure) -> str:
    declared = [formal(parameter, procedure) for parameter in procedure.parameters]
    if "returns" not in procedure.routine.marks:
        declared.append("int* ierror")
    # The lengths of strings follow all other arguments.
    declared += [f"size_t {p.name}_length" for p in procedure.parameters if p.kind in TEXTS]
    return ", ".join(declared)


def length_of(parameter: Parameter) -> str:
    length = parameter.length or "0"
    if "(" in length:
        return length.replace(" ", ", ")
    return f"*{length}" if length.islower() else length


# These strings lose their leading blanks too, as in other MPIs.
UNINDENTED = ("key", "value", "command", "filename", "datarep", "stringtag")


def actual(parameter: Parameter, procedure: Procedure) -> str:
    name, kind, length = parameter.name, parameter.kind, length_of(parameter)
    known = EITHER_WAY | (OUTPUTS if parameter.is_output else INPUTS)
    if kind == "index" and parameter.is_array:
        return f"Indices({name}, {parameter.length}).get()"
    if kind == "string" and name in UNINDENTED and not parameter.is_output:
        return f"Text({name}, {name}_length).unindented()"
    if name == "attribute_val" and not parameter.is_output:
        return f"tidelock_attribute_from_integer(*{name})"
    if kind in known:
        return known[kind].format(name=name, length=length)
    if kind == "detached" and not procedure.f08:
        return "Unwanted().get()"
    if parameter.is_array and (kind in HANDLES or kind == "old_aint"):
        const = "" if parameter.is_output else "const "
        return f"ConvertedArray<{const}{c_type(kind)}>({name}, {length}).get()"
    if kind in HANDLES:
        if parameter.is_output:
            return f"Converted<MPI_{kind}>({name}).get()"
        return f"to_c<MPI_{kind}>(*{name})"
    return name if parameter.is_array or parameter.is_output or is_callback(kind) else f"*{name}"


def sections(routine: Routine) -> dict[str, tuple[str, str]]:
    """The buffers that one count and one datatype describe in full, with those two names."""
    collective = "collective" in routine.marks and "bcast" not in routine.name.lower()
    if collective or routine.name == "MPI_Reduce_local":
        return {}
    parameters = routine.parameters
    return {
        buffer.name: (count.name, datatype.name)
        for buffer, count, datatype in zip(parameters, parameters[1:], parameters[2:])
        if (buffer.kind, datatype.kind) == ("buffer", "Datatype")
        and count.kind in ("count", "long")
    }


def descriptor_prologue(procedure: Procedure, actuals: dict[str, str]) -> Iterator[str]:
    """Checks the layout of each buffer, and describes a strided one by a datatype or packs it."""
    routine = procedure.routine
    described = sections(routine)
    owner = actuals.get(error_owner(routine), "MPI_COMM_SELF")
    for parameter in (p for p in routine.parameters if p.is_buffer):
        name = parameter.name
        usable = f"{name}->contiguous()"
        if name in described and (procedure.lasting or parameter.is_output):
            count, datatype = described[name]
            yield f"const Section {name}_section({name}, {actuals[count]}, {actuals[datatype]});"
            actuals[count] = f"{name}_section.count()"
            actuals[datatype] = f"{name}_section.datatype()"
            usable = f"{name}_section.usable()"
        faults = [f"{name}->may_be_misplaced()"]
        if parameter.kind == "location":
            faults.append(f"{name}->may_be_c_ptr()")
        if procedure.lasting:
            faults += [f"{name}->may_be_copy()"] + [f"!{usable}"] * (parameter.kind == "buffer")
        else:
            use = "kWritten" if parameter.is_output else "kRead"
            actuals[name] = f"Packed({name}, {usable}, Packed::{use}).get()"
        refusal = f'refuse("{routine.name}", "{name}", {name}, {owner})'
        yield f"if ({' || '.join(faults)}) return finish(ierror, {refusal});"


def body(procedure: Procedure, prefix: str) -> Iterator[str]:
    routine = procedure.routine
    actuals = {parameter.name: actual(parameter, procedure) for parameter in routine.parameters}
    if "unsupported" in routine.marks:
        actuals = {name: actuals[name] if name == "comm" else "{}" for name in actuals}
    if procedure.descriptors:
        yield from descriptor_prologue(procedure, actuals)
    callee = prefix.upper() + routine.c_name(procedure.large)
    if "fortran_by_hand" in routine.marks:
        callee = f"by_hand::{routine.stem}"
    call = f"{callee}({', '.join(actuals.values())})"
    yield f"return {call};" if "returns" in routine.marks else f"finish(ierror, {call});"


def entries(description: Description, prefix: str) -> Iterator[str]:
    """Each calls the C name with the same prefix, so that a profiler for C sees Fortran too."""
    marks = "" if prefix else "[[gnu::weak]] "
    for routine in description.routines:
        result = routine.result if "returns" in routine.marks else "void"
        # A typed handle is passed as an integer is, so most forms share one definition.
        defined: dict[str, str] = {}
        for procedure in procedures(routine):
            parameters, symbol = formals(procedure), prefix + procedure.symbol
            text = "\n  ".join([f"({parameters}) {{", *body(procedure, prefix)]) + "\n}"
            if text in defined:
                yield f'{marks}[[gnu::alias("{defined[text]}")]] {result} {symbol}({parameters});'
            else:
                defined[text] = symbol
                yield f"\n{marks}{result} {symbol}{text}"
