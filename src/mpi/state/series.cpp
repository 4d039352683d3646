#include "mpi/state/series.hpp"

#include <cstring>
#include <set>

#include "mpi/port/port.hpp"
#include "mpi/state/outlook.hpp"

namespace tidelock::mpi::state {
namespace {

constexpr std::size_t kMostNames = 64;  // that a communicator remembers

auto& by_comm = *new std::map<ContextId, Offers>;

}  // namespace

Offers& offers_on(Comm& comm) {
  if (const auto known = by_comm.find(comm.context); known != by_comm.end()) return known->second;
  std::erase_if(by_comm, [](const auto& each) { return each.second.comm.expired(); });
  std::set<MachineId> machines;
  for (int i = 0; i < comm.size(); ++i) machines.insert(port::machine_of(comm.group->job_rank(i)));
  return by_comm[comm.context] = {comm.context, comm.weak_from_this(), comm.group, machines.size()};
}

Series* find_series(ContextId context, const char* name) {
  const auto offers = by_comm.find(context);
  if (offers == by_comm.end() || name == nullptr) return nullptr;
  for (Series& each : offers->second.series) {
    if (std::strcmp(each.name.bytes.data(), name) == 0) return &each;
  }
  return nullptr;
}

Series& bring_to_front(Offers& offers, const Name& name) {
  std::list<Series>& all = offers.series;
  const auto found = std::ranges::find(all, name, &Series::name);
  if (found != all.end()) {
    all.splice(all.begin(), all, found);
  } else {
    all.push_front({.name = name,
                    .serial = ++offers.serials,
                    .count = 1,
                    .met_at = read_clock() - kLongestGap});
    if (all.size() > kMostNames) all.pop_back();
  }
  return all.front();
}

void for_each_series(const std::function<void(Offers&, Series&)>& visit) {
  for (auto& [context, offers] : by_comm) {
    for (Series& each : offers.series) visit(offers, each);
  }
}

bool is_within(const Group& part, const Group& whole) {
  const auto has = [&](Rank rank) { return whole.contains(rank); };
  return &part == &whole || std::ranges::all_of(part.members(), has);
}

}  // namespace tidelock::mpi::state
