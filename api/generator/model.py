"""What the description says about constants, parameters and routines, and their C types."""

from __future__ import annotations

from dataclasses import dataclass

HANDLES = "Comm Datatype Errhandler File Group Info Message Op Request Session Win".split()
TOOL_HANDLES = """T_enum T_cvar_handle T_pvar_handle T_pvar_session T_event_registration
    T_event_instance""".split()

# Kinds whose C type differs between a routine's plain and large-count forms.
WIDENED = {
    "count": ("int", "MPI_Count"),
    "disp": ("int", "MPI_Aint"),
    "extent": ("MPI_Aint", "MPI_Count"),
}
C_TYPES = {
    **dict.fromkeys(["int", "bool", "index", "weight", "errcode", "c_int", "triple"], "int"),
    **dict.fromkeys(["aint", "old_aint"], "MPI_Aint"),
    "long": "MPI_Count",
    "offset": "MPI_Offset",
    "double": "double",
    "void": "void",
    "argv": "char**",
    "strings": "char*",
    "string_lists": "char**",
}


def c_type(kind: str, large: bool = False) -> str:
    """The C type of one value of a kind."""
    if kind in WIDENED:
        return WIDENED[kind][large]
    if is_callback(kind):
        return f"MPI_{kind}*"
    if kind.endswith("*"):
        return kind
    return f"MPI_{kind}" if kind[0].isupper() else C_TYPES[kind]


def is_callback(kind: str) -> bool:
    return kind.endswith(("_function", "_function_c"))


def full_name(name: str) -> str:
    return name if name.startswith("MPIX_") else f"MPI_{name}"


@dataclass(frozen=True)
class Constant:
    name: str
    kind: str
    value: int
    marks: dict[str, str]


@dataclass(frozen=True)
class Parameter:
    name: str
    kind: str
    direction: str = "in"
    length: str | None = None  # None for a single value, "" for an array of unstated length
    optional: bool = False

    @property
    def is_array(self) -> bool:
        return self.length is not None and self.kind != "string"

    @property
    def is_buffer(self) -> bool:
        return self.kind in ("buffer", "location")

    @property
    def is_output(self) -> bool:
        return self.direction != "in"

    def c_declaration(self, large: bool) -> str:
        const = "" if self.is_output else "const "
        if self.kind in ("pointer", "logical", "detached", "attribute", "old_attribute"):
            return f"void* {self.name}"
        if self.is_buffer or self.kind == "string":
            return f"{const}{'void' if self.is_buffer else 'char'}* {self.name}"
        element = c_type(self.kind, large)
        if self.kind == "triple":
            return f"{element} {self.name}[][3]"
        if self.kind in ("strings", "string_lists"):
            return f"{element} {self.name}[]"
        if self.is_array or self.is_output or self.kind == "Status":
            return f"{const}{element}* {self.name}"
        return f"{element} {self.name}"


@dataclass(frozen=True)
class Routine:
    name: str
    parameters: tuple[Parameter, ...]
    marks: dict[str, str]

    @property
    def forms(self) -> list[bool]:
        """For each C form of the routine, whether it is the large-count one."""
        widened = any(parameter.kind in WIDENED for parameter in self.parameters)
        return [False, True] if widened else [False]

    @property
    def stem(self) -> str:
        return self.name.split("_", 1)[1]

    @property
    def implementation(self) -> str:
        return self.marks.get("calls", self.stem)

    @property
    def result(self) -> str:
        return c_type(self.marks.get("returns", "int"))

    def c_name(self, large: bool) -> str:
        return self.name + ("_c" if large else "")

    def c_parameters(self, large: bool) -> str:
        declared = [parameter.c_declaration(large) for parameter in self.parameters]
        return ", ".join(declared + ["..."] * ("variadic" in self.marks)) or "void"


@dataclass(frozen=True)
class Chapter:
    name: str
    title: str
    routines: list[Routine]


@dataclass(frozen=True)
class Description:
    constants: list[Constant]
    callbacks: list[Routine]
    chapters: list[Chapter]

    @property
    def routines(self) -> list[Routine]:
        return [routine for chapter in self.chapters for routine in chapter.routines]
