// Duplicating and dividing communicators.
#include "mpi/creation/creation.hpp"

#include <mpi-ext.h>

#include <algorithm>

#include "mpi/binding/api.hpp"
#include "mpi/creation/subgroup.hpp"
#include "mpi/message/connections.hpp"
#include "mpi/message/finalize_probe.hpp"
#include "mpi/message/hidden_comms.hpp"
#include "mpi/message/operands.hpp"
#include "mpi/message/progress.hpp"
#include "mpi/port/port.hpp"
#include "protocol/agreement/parts.hpp"

namespace tidelock::mpi {
namespace {

constexpr const char* kResourceKey = "mpi_hw_resource_type";
constexpr const char* kMachineResource = "mpi_shared_memory";
// Up to this many members, sending every colour and key to all costs less than a second round.
constexpr int kMostSplitInOneRound = 128;

class PendingDuplicate final : public PendingCreation {
 public:
  using PendingCreation::PendingCreation;

 private:
  void on_decision() override {
    child->context = decision.context;
    if (std::optional<Error> error = absence(decision, *child->everyone)) fail(std::move(*error));
  }
};

void inherit(const Comm& parent, Comm& child, const Info& info) {
  child.topology = parent.topology;
  apply_hints(child, info);
  try {
    parent.attributes.copy_to(parent.handle, child.attributes);
  } catch (const Error&) {
    free_handle(child.handle);
    throw;
  }
}

void check_subgroup(const Comm& parent, const Group& group) {
  for (int rank = 0; rank < group.size(); ++rank) {
    if (parent.group->contains(group.job_rank(rank))) continue;
    throw Error(MPI_ERR_GROUP, "rank {} of the group is not in the communicator", rank);
  }
}

// The members of a split that gave this rank's colour, in their new order.
struct Part {
  ContextId first_context;
  std::vector<Member> members;
};

Part split_in_one_round(Comm& parent, Ballot ballot, int color) {
  Ballot decision = agree_to_create(parent, std::move(ballot));
  std::erase_if(decision.entries, [&](const Ballot::Entry& entry) { return entry.first != color; });
  std::ranges::stable_sort(decision.entries, {}, &Ballot::Entry::second);
  Part part{decision.context, std::vector<Member>(decision.entries.size())};
  std::ranges::transform(decision.entries, part.members.begin(), &Ballot::Entry::member);
  return part;
}

// The first round hands out the parts, and the second decides whether everybody has got theirs.
// A rank joins the second whatever became of the first, so that the series stays in step.
Part split_in_two_rounds(Comm& parent, Ballot ballot, int color) {
  message::begin_call();
  ballot.divides = true;
  Agreement first;
  first.start(parent, kCreationSeries, parent.everyone, std::move(ballot));
  first.wait_until_done();
  std::vector<Member> members =
      protocol::part_with(first.decision.parts, parent.everyone->my_rank());
  const bool served = color == MPI_UNDEFINED || !members.empty();
  const Ballot decision = agree_to_create(parent, {.flags = served ? 1U : 0U});
  if (decision.flags == 0) {
    throw Error(MPIX_ERR_UNREACHABLE, "a rank lost contact with the others during the split");
  }
  return {decision.context, std::move(members)};
}

// Those of `chosen` that belong to `side`, in their order.
GroupPtr members_on(const Group& side, const Group& everyone, const std::vector<Member>& chosen) {
  std::vector<Rank> members;
  for (const Member member : chosen) {
    const Rank rank = everyone.job_rank(static_cast<int>(member));
    if (side.contains(rank)) members.push_back(rank);
  }
  return Group::of(std::move(members));
}

bool on_one_machine(const Group& group) {
  const MachineId here = port::machine_of(port::my_rank());
  return std::ranges::all_of(group.members(),
                             [&](Rank rank) { return port::machine_of(rank) == here; });
}

// A machine is the only unit of hardware that Tidelock knows.
bool splits_by_machine(const Comm& comm, int split_type, const Info& info) {
  switch (split_type) {
    case MPI_COMM_TYPE_SHARED:
      return true;
    case MPI_COMM_TYPE_HW_GUIDED:
    case MPI_COMM_TYPE_RESOURCE_GUIDED:
      return info.get(kResourceKey) == kMachineResource;
    case MPI_COMM_TYPE_HW_UNGUIDED:
      return !on_one_machine(*comm.everyone);
    case MPI_UNDEFINED:
      return false;
    default:
      throw Error(MPI_ERR_ARG, "{} is not a split type", split_type);
  }
}

}  // namespace

std::vector<Member> as_members(const Comm& comm, std::span<const Rank> ranks) {
  std::vector<Member> members;
  for (const Rank rank : ranks) members.push_back(comm.everyone->rank_of(rank));
  std::ranges::sort(members);
  return members;
}

std::optional<Error> absence(const Ballot& decision, const Group& members) {
  if (decision.failed.empty()) return std::nullopt;
  return message::absence_of(members.job_rank(static_cast<int>(decision.failed.front())));
}

Ballot unanimous(Agreement& agreement, const Group& members) {
  agreement.wait();
  if (std::optional<Error> error = absence(agreement.decision, members)) throw Error(*error);
  return std::move(agreement.decision);
}

Ballot agree_to_create(Comm& parent, Ballot ballot) {
  message::begin_call();
  Agreement agreement;
  agreement.start(parent, kCreationSeries, parent.everyone, std::move(ballot));
  return unanimous(agreement, *parent.everyone);
}

CommPtr child_of(const Comm& parent, ContextId context, GroupPtr local, GroupPtr remote) {
  auto child = std::make_shared<Comm>(context, std::move(local), std::move(remote));
  child->errhandler = parent.errhandler;
  message::connections::inherit(parent, *child);
  return child;
}

PendingCreation::PendingCreation(Comm& parent)
    : child(child_of(parent, kNoContext, parent.group, parent.remote_group)) {
  comm = parent.shared_from_this();
  new_handle(child);
}

void PendingCreation::on_free() {
  if (error() != nullptr && detail::comms.find(child->handle) == child.get()) {
    free_handle(child->handle);
  }
}

CommPtr duplicate(Comm& parent) {
  return child_of(parent, agree_to_create(parent).context, parent.group, parent.remote_group);
}

CommPtr duplicate_unless(Comm& parent, const std::optional<Error>& error) {
  Ballot ballot{.flags = error ? 0U : 1U};
  // Even a rank that voted before it died is then listed, so that all report the same.
  for (const Rank rank : error ? parent.failed() : std::vector<Rank>()) {
    ballot.add_failed({static_cast<Member>(parent.everyone->rank_of(rank))});
  }
  const Ballot decision = agree_to_create(parent, std::move(ballot));
  if (error) throw Error(*error);
  if (decision.flags == 0) throw Error(MPI_ERR_OTHER, "another rank could not do its part");
  return child_of(parent, decision.context, parent.group, parent.remote_group);
}

CommPtr create_from_group(Comm& parent, GroupPtr group) {
  check_subgroup(parent, *group);
  const bool member = group->my_rank() != MPI_UNDEFINED;
  if (parent.inter()) return split(parent, member ? 0 : MPI_UNDEFINED, group->my_rank());
  const ContextId first = agree_to_create(parent).context;
  if (!member) return nullptr;
  const ContextId context = first + parent.group->rank_of(group->job_rank(0));
  return child_of(parent, context, std::move(group));
}

CommPtr split(Comm& parent, int color, int key) {
  const Group& everyone = *parent.everyone;
  Ballot ballot;
  if (color != MPI_UNDEFINED)
    ballot.entries = {{static_cast<Member>(everyone.my_rank()), color, key}};
  const auto [first_context, chosen] = everyone.size() <= kMostSplitInOneRound
                                           ? split_in_one_round(parent, std::move(ballot), color)
                                           : split_in_two_rounds(parent, std::move(ballot), color);
  if (color == MPI_UNDEFINED) return nullptr;

  const ContextId context = first_context + chosen.front();
  GroupPtr remote = parent.inter() ? members_on(*parent.remote_group, everyone, chosen) : nullptr;
  if (remote && remote->size() == 0) return nullptr;
  return child_of(parent, context, members_on(*parent.group, everyone, chosen), std::move(remote));
}

}  // namespace tidelock::mpi

namespace tidelock::api {

using namespace mpi;
namespace hidden_comms = message::hidden_comms;

void Comm_dup(MPI_Comm comm, MPI_Comm* newcomm) {
  Comm_dup_with_info(comm, MPI_INFO_NULL, newcomm);
}

void Comm_dup_with_info(MPI_Comm comm, MPI_Info info, MPI_Comm* newcomm) {
  Comm& parent = comm_of(comm);
  const Info& hints = info_of(info);
  *newcomm = MPI_COMM_NULL;
  const CommPtr served = hidden_comms::served_from(parent, newcomm);
  CommPtr child;
  try {
    child = duplicate(parent);
  } catch (const Error& error) {
    if (served) {
      // mpi4py never tries again, and its later reductions must give this error too.
      *newcomm = new_handle(child_of(parent, fresh_contexts(1), parent.group, parent.remote_group));
      hidden_comms::add(served, newcomm, error);
    }
    throw;
  }
  new_handle(child);
  inherit(parent, *child, hints);
  *newcomm = child->handle;
  if (served) hidden_comms::add(served, newcomm);
}

void Comm_idup(MPI_Comm comm, MPI_Comm* newcomm, MPI_Request* request) {
  Comm_idup_with_info(comm, MPI_INFO_NULL, newcomm, request);
}

void Comm_idup_with_info(MPI_Comm comm, MPI_Info info, MPI_Comm* newcomm, MPI_Request* request) {
  Comm& parent = comm_of(comm);
  const Info& hints = info_of(info);
  *newcomm = MPI_COMM_NULL;
  message::begin_call();
  auto pending = std::make_shared<PendingDuplicate>(parent);
  // Joining comes first, so that a failed copy callback here leaves nobody waiting.
  pending->start(parent, kCreationSeries, parent.everyone, {});
  inherit(parent, *pending->child, hints);
  *newcomm = pending->child->handle;
  *request = new_handle(std::move(pending));
}

void Comm_create(MPI_Comm comm, MPI_Group group, MPI_Comm* newcomm) {
  *newcomm = MPI_COMM_NULL;
  *newcomm = new_handle(create_from_group(comm_of(comm), group_of(group)));
  if (const CommPtr served = hidden_comms::served_from(comm_of(comm), newcomm);
      served && *newcomm != MPI_COMM_NULL) {
    hidden_comms::add(served, newcomm);
  }
}

void Comm_create_group(MPI_Comm comm, MPI_Group group, int tag, MPI_Comm* newcomm) {
  Comm& parent = intracomm_of(comm);
  const GroupPtr members = group_of(group);
  check_subgroup(parent, *members);
  message::checked_tag(tag);
  *newcomm = MPI_COMM_NULL;
  if (members->my_rank() == MPI_UNDEFINED) return;
  const ContextId context = context_for(parent, members, std::to_string(tag));
  *newcomm = new_handle(child_of(parent, context, members));
}

void Comm_split(MPI_Comm comm, int color, int key, MPI_Comm* newcomm) {
  Comm& parent = comm_of(comm);
  if (color < 0 && color != MPI_UNDEFINED) throw Error(MPI_ERR_ARG, "color {} is negative", color);
  *newcomm = MPI_COMM_NULL;
  *newcomm = new_handle(split(parent, color, key));
}

void Comm_split_type(MPI_Comm comm, int split_type, int key, MPI_Info info, MPI_Comm* newcomm) {
  const bool joins = splits_by_machine(comm_of(comm), split_type, info_of(info));
  const auto machine = static_cast<int>(port::machine_of(port::my_rank()));
  Comm_split(comm, joins ? machine : MPI_UNDEFINED, key, newcomm);
  if (*newcomm == MPI_COMM_NULL) return;
  apply_hints(comm_of(*newcomm), info_of(info));
  if (split_type == MPI_COMM_TYPE_HW_UNGUIDED && info != MPI_INFO_NULL) {
    Info_set(info, kResourceKey, kMachineResource);
  }
}

}  // namespace tidelock::api
