"""Writes the lists that fill in the templates of mpi.h and mpi-ext.h."""

from collections.abc import Iterator

from .model import HANDLES, TOOL_HANDLES, Constant, Description, c_type


def definition(constant: Constant) -> str:
    if constant.kind != "int":
        return f"#define {constant.name} (({c_type(constant.kind)}){constant.value:#x})"
    value = f"({constant.value})" if constant.value < 0 else constant.value
    return f"#define {constant.name} {value}"


def constants(description: Description, extension: bool) -> Iterator[str]:
    for constant in description.constants:
        if ("extension" in constant.marks) == extension:
            yield definition(constant)


def handles() -> Iterator[str]:
    yield from (f"typedef struct MPI_ABI_{name}* MPI_{name};" for name in HANDLES)
    yield from (f"typedef struct MPI_{name}_t* MPI_{name};" for name in TOOL_HANDLES)


def callbacks(description: Description) -> Iterator[str]:
    for callback in description.callbacks:
        for large in callback.forms:
            name, parameters = callback.c_name(large), callback.c_parameters(large)
            yield f"typedef {callback.result} {name}({parameters});"


def prototypes(description: Description, extension: bool) -> Iterator[str]:
    for chapter in description.chapters:
        routines = [r for r in chapter.routines if ("extension" in r.marks) == extension]
        if routines:
            yield f"\n/* {chapter.title} */"
        for routine in routines:
            for large in routine.forms:
                signature = f"{routine.c_name(large)}({routine.c_parameters(large)})"
                yield f"{routine.result} {signature};\n{routine.result} P{signature};"


def header_parts(description: Description, extension: bool) -> dict[str, Iterator[str]]:
    return {
        "handles": handles(),
        "callbacks": callbacks(description),
        "constants": constants(description, extension),
        "prototypes": prototypes(description, extension),
    }
