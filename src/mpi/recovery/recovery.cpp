// The ULFM calls on communicators: revoke, agree, shrink and the lists of failed members.
#include <algorithm>
#include <span>

#include "mpi/binding/api.hpp"
#include "mpi/creation/creation.hpp"
#include "mpi/message/finalize_probe.hpp"
#include "mpi/message/progress.hpp"
#include "mpi/message/revocation.hpp"
#include "mpi/message/transfer.hpp"
#include "mpi/port/account.hpp"
#include "mpi/port/revoked.hpp"
#include "mpi/port/worlds.hpp"

namespace tidelock::mpi {
namespace {

std::span<const Rank> acknowledged(const Comm& comm) {
  return std::span(comm.failed()).first(comm.acknowledged);
}

MPI_Group group_handle(std::span<const Rank> ranks) {
  return new_handle(Group::of({ranks.begin(), ranks.end()}));
}

// The communicator, with the latest news taken in.
Comm& informed(MPI_Comm handle) {
  Comm& comm = comm_of(handle);
  port::poll();
  return comm;
}

// On an intercommunicator each group learns the other's flags, so each has half of the ballot's.
class FlagAgreement final : public Agreement {
 public:
  FlagAgreement(Comm& on, int* flag) : flag_(flag) {
    comm = on.shared_from_this();
    message::begin_call();
    const std::uint64_t cleared = static_cast<std::uint32_t>(~*flag);
    start(on, kRecoverySeries, on.everyone,
          {.flags = ~(cleared << (on.local_first() ? 0 : kHalf)),
           .failed = as_members(on, on.failed()),
           .acknowledged = as_members(on, acknowledged(on))});
  }

  // Only now, because Python frees the flag of a request that it drops.
  void prepare_status() override {
    if (result_) *flag_ = *std::exchange(result_, std::nullopt);
  }

 private:
  static constexpr int kHalf = 32;

  void on_decision() override {
    result_ =
        static_cast<int>(decision.flags >> (comm->inter() && comm->local_first() ? kHalf : 0));
    for (const Member member : decision.failed) {
      if (decision.acknowledged && std::ranges::binary_search(*decision.acknowledged, member))
        continue;
      const Rank rank = comm->everyone->job_rank(static_cast<int>(member));
      if (!port::failed(rank)) return fail(message::absence_of(rank));
      return fail(Error(MPIX_ERR_PROC_FAILED, "{} has failed, and not all have acknowledged it",
                        port::label_of(rank)));
    }
  }

  int* flag_;
  std::optional<int> result_;
};

class Shrink final : public PendingCreation {
 public:
  explicit Shrink(Comm& parent) : PendingCreation(parent) {
    message::begin_call();
    start(parent, kRecoverySeries, parent.everyone,
          {.failed = as_members(parent, parent.failed())});
  }

 private:
  void on_decision() override {
    child->context = decision.context;
    child->set_groups(survivors(*comm->group),
                      comm->inter() ? survivors(*comm->remote_group) : nullptr);
  }

  GroupPtr survivors(const Group& group) const {
    std::vector<Rank> members = group.members();
    std::erase_if(members, [this](Rank rank) {
      return std::ranges::binary_search(decision.failed,
                                        static_cast<Member>(comm->everyone->rank_of(rank)));
    });
    return Group::of(std::move(members));
  }
};

}  // namespace
}  // namespace tidelock::mpi

namespace tidelock::api {

using namespace mpi;

void Comm_revoke(MPI_Comm comm) {
  const Comm& ending = informed(comm);
  const ContextId context = ending.context;
  // At once, since the engine's answer may lie behind a message for which there is no memory.
  if (!port::expelled()) port::revoke_here(context);
  try {
    revoke_and_wait(ending);
  } catch (const std::bad_alloc&) {
    port::announce_to_all(context);  // it lies behind another communicator's
  }
}

void Comm_is_revoked(MPI_Comm comm, int* flag) { *flag = port::revoked(informed(comm).context); }

void Comm_agree(MPI_Comm comm, int* flag) {
  FlagAgreement agreement(informed(comm), flag);
  agreement.wait_until_done();
  agreement.prepare_status();
  agreement.wait();
}

void Comm_iagree(MPI_Comm comm, int* flag, MPI_Request* request) {
  *request = new_handle(std::make_shared<FlagAgreement>(informed(comm), flag));
}

void Comm_shrink(MPI_Comm comm, MPI_Comm* newcomm) {
  const port::Spending spending(port::Use::kRecovering);
  Shrink shrink(informed(comm));
  shrink.wait_until_done();
  shrink.on_free();
  *newcomm = shrink.error() == nullptr ? shrink.child->handle : MPI_COMM_NULL;
  shrink.wait();
}

void Comm_ishrink(MPI_Comm comm, MPI_Comm* newcomm, MPI_Request* request) {
  auto shrink = std::make_shared<Shrink>(informed(comm));
  *newcomm = shrink->child->handle;
  *request = new_handle(std::move(shrink));
}

void Comm_get_failed(MPI_Comm comm, MPI_Group* failedgrp) {
  *failedgrp = group_handle(informed(comm).failed());
}

void Comm_ack_failed(MPI_Comm comm, int num_to_ack, int* num_acked) {
  Comm& on = informed(comm);
  if (num_to_ack < 0) throw Error(MPI_ERR_ARG, "num_to_ack is {}, which is negative", num_to_ack);
  on.acknowledged = std::clamp<std::size_t>(num_to_ack, on.acknowledged, on.failed().size());
  *num_acked = static_cast<int>(on.acknowledged);
}

void Comm_failure_ack(MPI_Comm comm) {
  Comm& on = informed(comm);
  on.acknowledged = on.failed().size();
}

void Comm_failure_get_acked(MPI_Comm comm, MPI_Group* failedgrp) {
  *failedgrp = group_handle(acknowledged(comm_of(comm)));
}

}  // namespace tidelock::api
