"""Writes the C entry points, and the declarations of the implementations that they call."""

from collections.abc import Iterator

from .model import WIDENED, Chapter, Description, Parameter, Routine, is_callback


def implementation_parameter(parameter: Parameter) -> str:
    if parameter.kind in WIDENED and parameter.is_array:
        return f"IntArray {parameter.name}"
    return parameter.c_declaration(large=True)


def declarations(description: Description) -> Iterator[str]:
    """One declaration for each implementation, taken from the routine that it is named after."""
    own = {routine.stem for routine in description.routines if "calls" not in routine.marks}
    for chapter in description.chapters:
        yield f"\n// {chapter.title}"
        for routine in chapter.routines:
            name = routine.implementation
            if routine.marks.keys() & {"unsupported", "cast"} or routine.marks.get("calls") in own:
                continue
            own.add(name)
            result = routine.result if "returns" in routine.marks else "void"
            parameters = ", ".join(map(implementation_parameter, routine.parameters))
            yield f"{result} {name}({parameters});"


def is_file_routine(routine: Routine) -> bool:
    return routine.name.startswith("MPI_File_")


def lends_buffers(routine: Routine) -> bool:
    """Whether it begins a message. Other calls protect Python's buffers in their own ways."""
    kinds = {each.kind for each in routine.parameters}
    if "collective" in routine.marks or kinds & {"File", "Win"}:
        return False
    has_request = any(each.kind == "Request" and each.is_output for each in routine.parameters)
    return has_request and any(each.is_buffer for each in routine.parameters)


def error_owner(routine: Routine) -> str:
    """The object whose error handler is told when the routine fails."""
    kinds = ("File",) if is_file_routine(routine) else ("Comm", "Win")
    for parameter in routine.parameters:
        if parameter.kind in kinds and parameter.direction == "in":
            return parameter.name
        if parameter.kind in kinds and parameter.direction == "inout":
            return f"{parameter.name} ? *{parameter.name} : MPI_{parameter.kind.upper()}_NULL"
    return f"MPI_{kinds[0].upper()}_NULL"


def pointer_check(routine: Routine, parameter: Parameter) -> Iterator[str]:
    check = f'require_pointer({parameter.name}, "{parameter.name}");'
    if parameter.optional or parameter.is_buffer or is_callback(parameter.kind):
        return
    if parameter.is_array:
        inputs = [other.name for other in routine.parameters if not other.is_output]
        if parameter.length in inputs or str(parameter.length).startswith("MPI_"):
            yield f"if ({parameter.length} > 0) {check}"
    elif parameter.kind == "Status":
        if parameter.direction != "out":  # an output may be MPI_STATUS_IGNORE
            yield check
    elif parameter.is_output or parameter.kind == "string":
        yield check


def argument(parameter: Parameter, large: bool) -> str:
    single_output = parameter.is_output and not parameter.is_array
    if single_output and parameter.kind in ("count", "disp") and not large:
        return f"Widened({parameter.name}).get()"
    return parameter.name


def body(routine: Routine, large: bool) -> Iterator[str]:
    name = routine.c_name(large)
    arguments = ", ".join(argument(parameter, large) for parameter in routine.parameters)
    call = f"api::{routine.implementation}({arguments});"
    owner = error_owner(routine)
    if "unsupported" in routine.marks:
        handled = owner != "MPI_COMM_NULL"
        yield f'return unsupported("{name}"{f", {owner}" if handled else ""});'
        return
    if "cast" in routine.marks:
        yield f"return convert_handle<{routine.result}>({arguments});"
        return
    if "returns" in routine.marks:
        yield f"return {call}"
        return
    yield "mpi::HandlerCall handler;"
    yield "{"
    yield from (f"  {line}" for line in attempt(routine, large, call))
    yield "}"
    yield "return handler.run();"


def attempt(routine: Routine, large: bool, call: str) -> Iterator[str]:
    """Returns on success, and otherwise sets `handler`."""
    name = routine.c_name(large)
    owner = error_owner(routine)
    if "unlocked" not in routine.marks:
        yield "const port::Entry entry;"
    yield f"const auto owner = {f'file::owner_of({owner})' if is_file_routine(routine) else owner};"
    yield "try {"
    if "anytime" not in routine.marks:
        yield "  require_running();"
    if "handles_failures" in routine.marks:
        yield "  port::note_failure_noticed();"
    if name.startswith("MPIX_Win_") and name != "MPIX_Win_open":
        yield "  note_window_handler(owner);"
    for parameter in routine.parameters:
        yield from (f"  {check}" for check in pointer_check(routine, parameter))
    if "tells_form" in routine.marks:
        yield f"  api::large_count_form = {str(large).lower()};"
    may_end_loans = any(each.kind in ("Request", "Win") for each in routine.parameters)
    if may_end_loans:
        yield "  port::python::caller = __builtin_return_address(0);"
    yield f"  {call}"
    if lends_buffers(routine):
        yield "  keep_buffers(request);"
    elif may_end_loans:
        yield "  port::python::let_go_of_ended();"
    yield "  return MPI_SUCCESS;"
    if routine.marks.keys() & {"collective", "joint"}:
        yield "} catch (const std::bad_alloc&) {"
        yield f'  die_for_memory("{name}");'
    yield "} catch (const std::exception& error) {"
    yield f'  handler = fail("{name}", owner, error);'
    yield "}"


def wrappers(chapter: Chapter) -> Iterator[str]:
    for routine in chapter.routines:
        for large in routine.forms:
            name = routine.c_name(large)
            signature = f"{name}({routine.c_parameters(large)})"
            yield f"\n{routine.result} P{signature} {{"
            yield from (f"  {line}" for line in body(routine, large))
            yield "}"
            yield f'[[gnu::weak, gnu::alias("P{name}")]] {routine.result} {signature};'
