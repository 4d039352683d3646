// Windows that belong to the job, and that engines hold.
#pragma once

#include <mpi.h>

#include <functional>
#include <string_view>

#include "mpi/core/info.hpp"
#include "mpi/rma/mirror_call.hpp"

namespace tidelock::mpi::rma {

// As MPIX_Win_open. A name that is taken for another use gives MPI_ERR_ARG. With kFind it makes no
// window, and gives MPIX_ERR_NO_CHECKPOINT if there is none.
MPI_Win open_mirrored(std::string_view name, std::int64_t size, int unit, const Info& hints = {},
                      wire::MirrorUse use = wire::MirrorUse::kPlain,
                      wire::MirrorTask task = wire::MirrorTask::kOpen);

// Whether a checkpoint has the name. It gives false as soon as the question is moot. The layer that
// has checkpoints sets it.
inline bool (*is_checkpoint)(std::string_view name, const std::function<bool()>& is_moot) = nullptr;

}  // namespace tidelock::mpi::rma
