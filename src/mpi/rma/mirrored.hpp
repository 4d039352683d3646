// Windows that belong to the job, and that engines hold.
#pragma once

#include <mpi.h>

#include <string_view>

#include "mpi/core/info.hpp"
#include "wire/mirror.hpp"

namespace tidelock::mpi::rma {

// As MPIX_Win_open. A name that is taken for another use gives MPI_ERR_ARG. With kFind it makes no
// window, and gives MPIX_ERR_NO_CHECKPOINT if there is none.
MPI_Win open_mirrored(std::string_view name, std::int64_t size, int unit, const Info& hints = {},
                      wire::MirrorUse use = wire::MirrorUse::kPlain,
                      wire::MirrorTask task = wire::MirrorTask::kOpen);

// Returns whether the name was a mirrored window's.
bool drop_mirrored(std::string_view name);

void take_mirror_result(const wire::MirrorResult& result);

}  // namespace tidelock::mpi::rma
