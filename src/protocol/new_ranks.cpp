// What a machine does when a rank asks for new ranks, or for another's eviction.
#include "wire/new_ranks.hpp"

#include "protocol/machine.hpp"

namespace tidelock::protocol {
namespace {

std::optional<WorldRequest> read_request(const wire::Record& record, const Directory& directory) {
  Bytes rest = record.body;
  const auto body = wire::take<wire::StartWorld>(rest);
  if (!body) return std::nullopt;
  const Rank asker = record.header.source;
  WorldRequest request{.start = {.token = body->token, .parent = directory.world_of(asker)}};
  WorldOrder& order = request.start.order.emplace(WorldOrder{asker});
  for (std::uint64_t i = 0; i < std::uint64_t{body->like} + body->group; ++i) {
    const auto rank = wire::take<Rank>(rest);
    if (!rank || *rank >= directory.ranks()) return std::nullopt;
    if (i < body->like) {
      order.add_like(directory.original_of(*rank));
    } else {
      request.group.insert(directory.machine_of(*rank));
    }
  }
  order.commands.assign(rest.begin(), rest.end());
  std::uint64_t size = body->like;
  for (rest = order.commands; !rest.empty();) {
    const std::optional<wire::Command> command = wire::take_command(rest);
    if (!command) return std::nullopt;
    size += command->ranks;
  }
  request.start.size = static_cast<Rank>(std::min<std::uint64_t>(size, kMostRanks));
  return request;
}

}  // namespace

void Machine::request_world(const WorldRequest& request) {
  tell_membership(&Membership::request_world, request);
}

void Machine::close_slots() {
  is_closing_ = true;
  tell_membership(&Membership::close_slots);
}

// On a thread of the data path.
bool Machine::take_request(const wire::Record& record) {
  const std::optional<WorldRequest> request = read_request(record, directory_);
  if (!request) return false;
  post([this, request, asker = record.header.source] {
    askers_[request->start.token] = asker;
    request_world(*request);
  });
  return true;
}

void Machine::answer_asker(std::uint64_t token, Rank first, Rank size) {
  if (const auto asker = askers_.extract(token)) {
    data_.router().tell(turn_, asker.mapped(), wire::WorldAnswer{token, first, size});
  }
}

// Only the asker hears that all have called MPI_Init, so no call can succeed with this world.
void Machine::call_off_orphans() {
  for (const auto& [id, world] : worlds_) {
    const WorldOrder* order = directory_.world(id).order;
    if (order == nullptr || std::ranges::all_of(world.ranks, &LocalRank::attached)) continue;
    if (data_.ends().is_fenced(order->asker)) call_off(id);
  }
}

void Machine::call_off(WorldId world) {
  tell_membership(&Membership::call_off_world, directory_.world(world).token);
}

void Machine::rank_evicted(Rank rank) {
  post([=, this] { host_.kill_rank(rank); });
}

}  // namespace tidelock::protocol
