"""Decides which specific procedures stand behind each routine in Fortran."""

from dataclasses import dataclass

from .model import Parameter, Routine


@dataclass(frozen=True)
class Procedure:
    routine: Routine
    f08: bool  # in mpi_f08, as opposed to mpif.h and the mpi module
    large: bool = False
    c_ptr: bool = False  # the mpi module's second form of a routine that returns memory
    header: bool = False  # for mpif.h alone, which declares no interfaces

    @property
    def descriptors(self) -> bool:
        """Whether buffers arrive as descriptors.

        A compiler copies a strided section for an ordinary call, and frees the copy on return.
        That is wrong wherever the library uses the address afterwards.
        """
        routine, kinds = self.routine, [parameter.kind for parameter in self.parameters]
        lasting = "keeps_buffers" in routine.marks or "Request" in kinds
        return (
            not self.header
            and "unsupported" not in routine.marks
            and ("location" in kinds or (lasting and "buffer" in kinds))
        )

    @property
    def generic(self) -> str:
        overloads = "calls" in self.routine.marks
        return self.routine.name.removesuffix("_c") if overloads else self.routine.name

    @property
    def name(self) -> str:
        """The name in its module."""
        if self.f08:
            return self.routine.c_name(self.large) + ("_f08ts" if self.descriptors else "_f08")
        return self.routine.name + ("_cptr" if self.c_ptr else "")

    @property
    def symbol(self) -> str:
        """The name that the standard gives profilers."""
        return self.name.lower() + ("_fts_" if self.descriptors and not self.f08 else "_")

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
        if found[0].descriptors:
            found.append(Procedure(routine, f08=False, header=True))
        if "pointer" in kinds:
            found.append(Procedure(routine, f08=False, c_ptr=True))
    if "no_f08" not in routine.marks:
        found.append(Procedure(routine, f08=True))
        # Addresses and large counts are one kind, so an extent alone cannot select an overload.
        if kinds & {"count", "disp"}:
            found.append(Procedure(routine, f08=True, large=True))
    return found
