"""Writes the lists that fill in the templates of mpif.h and the Fortran modules."""

import re
from collections.abc import Iterator
from string import ascii_lowercase

from .fortran_forms import Procedure, procedures
from .model import HANDLES, Description, Parameter, Routine, c_type, is_callback

INTEGERS = {
    "int": "integer",
    "MPI_Aint": "integer(kind=MPI_ADDRESS_KIND)",
    "MPI_Count": "integer(kind=MPI_COUNT_KIND)",
    "MPI_Offset": "integer(kind=MPI_OFFSET_KIND)",
}
# The longest strings that a program may give, which in C count the final null.
LIMITS_WITH_NULL = ("MPI_MAX_INFO_KEY", "MPI_MAX_OBJECT_NAME")
COMPARISONS = {"==": "same", "/=": "different"}
TYPES = {
    **dict.fromkeys(["old_aint", "old_attribute"], "integer"),
    **dict.fromkeys(["string", "strings", "string_lists"], "character(len=*)"),
    "attribute": INTEGERS["MPI_Aint"],
    **dict.fromkeys(["bool", "logical"], "logical"),
    "double": "real(kind=8)",
}


def type_of(kind: str, procedure: Procedure) -> str:
    if kind in HANDLES or kind == "Status":
        return f"type(MPI_{kind})" if procedure.f08 else "integer"
    if kind in ("pointer", "detached"):
        return "type(c_ptr)" if procedure.f08 or procedure.c_ptr else INTEGERS["MPI_Aint"]
    return TYPES.get(kind) or INTEGERS[c_type(kind, procedure.large)]


def shape_of(parameter: Parameter, procedure: Procedure) -> str:
    extents = ["*"] * parameter.is_array
    if parameter.kind == "Status" and not procedure.f08:
        extents.insert(0, "MPI_STATUS_SIZE")
    if parameter.kind in ("triple", "string_lists"):
        extents.insert(0, "3" if parameter.kind == "triple" else "count")
    return f"({', '.join(extents)})" if extents else ""


def declaration(parameter: Parameter, procedure: Procedure) -> str:
    name = parameter.name
    if parameter.is_buffer and procedure.descriptors:
        # Without `target`, gfortran assumes that no later call changes the buffer.
        kept = ", asynchronous, target"
        use = kept if procedure.lasting else ", intent(in)" * (not parameter.is_output)
        return f"type(*), dimension(..){use} :: {name}"
    if parameter.is_buffer or (parameter.kind == "detached" and not procedure.f08):
        unchecked = f"!GCC$ ATTRIBUTES NO_ARG_CHECK :: {name}\n      !DIR$ IGNORE_TKR {name}"
        return f"{unchecked}\n      type(*), dimension(*) :: {name}"
    if is_callback(parameter.kind):
        return f"procedure(MPI_{parameter.kind}) :: {name}" if procedure.f08 else f"external {name}"
    # Never intent(out): it would let the compiler discard `comm` in MPI_Comm_dup(comm, comm).
    writes = parameter.is_output and "fortran_only_reads" not in procedure.routine.marks
    intent = "inout" if writes else "in"
    if name == "f08_status":
        return f"type(MPI_Status), intent({intent}) :: {name}"
    shape = shape_of(parameter, procedure)
    return f"{type_of(parameter.kind, procedure)}, intent({intent}) :: {name}{shape}"


def interface_body(procedure: Procedure, prefix: str) -> Iterator[str]:
    returns = procedure.routine.marks.get("returns")
    unit, name = "function" if returns else "subroutine", prefix + procedure.name
    arguments = [parameter.name for parameter in procedure.parameters] + ["ierror"] * (not returns)
    yield f"    {unit} {name}({', '.join(arguments)})"
    yield "      import"
    yield from (f"      {declaration(parameter, procedure)}" for parameter in procedure.parameters)
    if returns:
        yield f"      {type_of(returns, procedure)} :: {name}"
    else:
        yield f"      integer{', optional' * procedure.f08}, intent(inout) :: ierror"
    yield f"    end {unit}"


def interfaces(description: Description, f08: bool) -> Iterator[str]:
    generics: dict[str, list[Procedure]] = {}
    for routine in description.routines:
        for procedure in procedures(routine):
            if procedure.f08 == f08 and not procedure.by_address:
                generics.setdefault(procedure.generic, []).append(procedure)
    for name, specifics in generics.items():
        # Without an interface, the mpi module's PMPI_ subroutines can still be called.
        profiled = f08 or "returns" in specifics[0].routine.marks
        for prefix in ["", "P"] if profiled else [""]:
            # A generic name would forbid passing an array element in place of an array.
            yield f"  interface {prefix + name if f08 or len(specifics) > 1 else ''}"
            for procedure in specifics:
                yield from interface_body(procedure, prefix)
            yield "  end interface"


def renamings(description: Description) -> Iterator[str]:
    """Gives the mpi module's procedures their plain names, without making those generic."""
    for routine in description.routines:
        for procedure in procedures(routine):
            if procedure.descriptors and not procedure.f08:
                yield f"  use mpi_procedures, {routine.name} => {procedure.name}"


def sized_declaration(parameter: Parameter, procedure: Procedure, name: str) -> Iterator[str]:
    """With no default kind and no named one, for an interface in mpif.h."""
    if is_callback(parameter.kind):
        yield f"      external {name}"
    elif parameter.is_buffer or parameter.kind in ("pointer", "detached"):
        yield from (f"!GCC$ ATTRIBUTES NO_ARG_CHECK :: {name}", f"!DIR$ IGNORE_TKR {name}")
        yield f"      integer(4) {name}(*)"
    elif parameter.name == "f08_status":
        yield from sized_declaration(Parameter(name, "buffer"), procedure, name)
    else:
        declared = re.sub(r"kind=MPI_\w+", "8", type_of(parameter.kind, procedure))
        kind, shape = "(4)" * ("(" not in declared), "(*)" * bool(shape_of(parameter, procedure))
        yield f"      {declared}{kind} {name}{shape}"


def sized_interfaces(description: Description) -> Iterator[str]:
    """Arguments are named by letters, so that each line suits both source forms."""
    for routine in description.routines:
        if "returns" in routine.marks or routine.name.endswith("_c") or not procedures(routine):
            continue
        procedure = Procedure(routine, f08=False, by_address=True)
        named = dict(zip(ascii_lowercase, [*procedure.parameters, Parameter("ierror", "int")]))
        yield f"      subroutine {routine.name}({','.join(named)})"
        for name, parameter in named.items():
            yield from sized_declaration(parameter, procedure, name)
        yield "      end subroutine"


def callback_interface(callback: Routine, large: bool) -> Iterator[str]:
    procedure = Procedure(callback, f08=True, large=large)
    parameters = list(callback.parameters)
    if "returns" not in callback.marks:
        parameters.append(Parameter("ierror", "int"))
    yield f"    subroutine {callback.c_name(large)}({', '.join(p.name for p in parameters)})"
    yield "      import"
    for parameter in parameters:
        value = ", value" * (parameter.kind == "pointer")
        yield f"      {type_of(parameter.kind, procedure)}{value} :: {parameter.name}"
    yield "    end subroutine"


def callback_interfaces(description: Description) -> Iterator[str]:
    for callback in description.callbacks:
        if "c_only" not in callback.marks:
            for large in callback.forms:
                yield from callback_interface(callback, large)


def constants(description: Description, f08: bool) -> Iterator[str]:
    """Lines that suit both fixed and free source form."""
    for constant in description.constants:
        name, kind, value = constant.name, constant.kind, constant.value
        if "c_only" in constant.marks or kind.endswith("*"):
            continue
        value -= name in LIMITS_WITH_NULL
        if is_callback(kind):
            yield f"      procedure(MPI_{kind}) :: {name}" if f08 else f"      external {name}"
        elif kind in HANDLES and f08:
            yield f"      type(MPI_{kind}), parameter :: {name} = MPI_{kind}({value})"
        else:
            yield f"      integer({8 if kind == 'offset' else 4}), parameter :: {name}={value}"


def handle_types() -> Iterator[str]:
    for handle in HANDLES:
        yield f"  type, bind(C) :: MPI_{handle}\n    integer(c_int) :: MPI_VAL\n  end type"
    for operator, word in COMPARISONS.items():
        yield f"  interface operator({operator})"
        yield from (f"    module procedure {word}_{handle}" for handle in HANDLES)
        yield "  end interface"
        yield from (f"  private :: {word}_{handle}" for handle in HANDLES)


def handle_comparisons() -> Iterator[str]:
    for operator, word in COMPARISONS.items():
        for handle in HANDLES:
            yield f"  elemental logical function {word}_{handle}(left, right)"
            yield f"    type(MPI_{handle}), intent(in) :: left, right"
            yield f"    {word}_{handle} = left%MPI_VAL {operator} right%MPI_VAL"
            yield "  end function"


def module_parts(description: Description) -> dict[str, list[str]]:
    return {
        "handle_types": list(handle_types()),
        "handle_comparisons": list(handle_comparisons()),
        "constants": list(constants(description, f08=False)),
        "f08_constants": list(constants(description, f08=True)),
        "callbacks": list(callback_interfaces(description)),
        "interfaces": list(interfaces(description, f08=False)),
        "renamings": list(renamings(description)),
        "f08_interfaces": list(interfaces(description, f08=True)),
    }
