"""Decides which specific procedures stand behind each routine in Fortran."""

from dataclasses import dataclass, replace

from .model import Parameter, Routine


@dataclass(frozen=True)
class Procedure:
    routine: Routine
    f08: bool  # in mpi_f08, as opposed to mpif.h and the mpi module
    large: bool = False
    c_ptr: bool = False  # the mpi module's second form of a routine that returns memory
    by_address: bool = False  # for mpif.h, and for programs built with older modules

    @property
    def lasting(self) -> bool:
        """Whether the buffers' addresses matter after the call has returned."""
        kinds = {parameter.kind for parameter in self.parameters}
        return "keeps_buffers" in self.routine.marks or bool(kinds & {"Request", "location"})

    @property
    def descriptors(self) -> bool:
        """Whether buffers arrive as descriptors.

        Otherwise a compiler copies a strided section, stores all of it back and frees the copy.
        gfortran also takes one for contiguous if `associate` has named it.
        """
        supported = "unsupported" not in self.routine.marks
        return supported and not self.by_address and any(p.is_buffer for p in self.parameters)

    @property
    def generic(self) -> str:
        overloads = "calls" in self.routine.marks
        return self.routine.name.removesuffix("_c") if overloads else self.routine.name

    @property
    def name(self) -> str:
        """The name that the standard gives profilers."""
        if self.f08:
            return self.routine.c_name(self.large) + ("_f08ts" if self.descriptors else "_f08")
        return self.routine.name + ("_cptr" if self.c_ptr else "_fts" if self.descriptors else "")

    @property
    def symbol(self) -> str:
        return self.name.lower() + "_"

    @property
    def parameters(self) -> list[Parameter]:
        return [p for p in self.routine.parameters if p.kind not in ("c_int", "argv")]


def procedures(routine: Routine) -> list[Procedure]:
    if "c_only" in routine.marks:
        return []
    kinds = {parameter.kind for parameter in routine.parameters}
    found = []
    if not routine.name.endswith("_c"):
        found.append(Procedure(routine, f08=False))
        if "pointer" in kinds:
            found.append(Procedure(routine, f08=False, c_ptr=True))
    if "no_f08" not in routine.marks:
        found.append(Procedure(routine, f08=True))
        # Addresses and large counts are one kind, so an extent alone cannot select an overload.
        if kinds & {"count", "disp"}:
            found.append(Procedure(routine, f08=True, large=True))
    return found + [replace(form, by_address=True) for form in found if form.descriptors]
