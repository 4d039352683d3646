#include "mpi/port/new_ranks.hpp"

#include <map>
#include <stdexcept>
#include <unordered_set>

#include "mpi/port/channel.hpp"

namespace tidelock::mpi::port {
namespace {

// By token, for the threads that wait.
auto& answers = *new std::map<std::uint64_t, std::optional<wire::WorldAnswer>>;

// One of them for each of their machines.
std::vector<Rank> sample_of(std::vector<Rank> ranks, std::size_t most) {
  std::unordered_set<MachineId> machines;
  std::erase_if(ranks, [&](Rank rank) { return !machines.insert(machine_of(rank)).second; });
  ranks.resize(std::min(ranks.size(), most));
  return ranks;
}

void ask(std::uint64_t token, const WorldRequest& request) {
  std::vector<std::byte> commands;
  for (const wire::Command& command : request.commands) wire::append_command(commands, command);
  const Bytes like = std::as_bytes(std::span(request.like));
  const std::size_t needed = sizeof(wire::StartWorld) + like.size() + commands.size();
  if (commands.size() > wire::StartWorld::kMostCommandBytes) {
    throw std::length_error("the commands and their arguments are too long");
  }
  if (needed > wire::kMaxBodyBytes) throw std::length_error("too many ranks for one call");

  const auto group = sample_of(request.group, (wire::kMaxBodyBytes - needed) / sizeof(Rank));
  const Bytes avoided = std::as_bytes(std::span(group));
  std::byte* place = begin_record(wire::header_for<wire::StartWorld>(
      channel.rank, channel.rank, like.size() + avoided.size() + commands.size()));
  place = wire::put(place, wire::StartWorld{token, static_cast<std::uint32_t>(request.like.size()),
                                            static_cast<std::uint32_t>(group.size())});
  for (const Bytes part : {like, avoided, Bytes(commands)}) {
    place = std::ranges::copy(part, place).out;
  }
  end_record();
  hurry();
}

}  // namespace

std::size_t WorldRequest::size() const {
  std::size_t ranks = like.size();
  for (const wire::Command& command : commands) ranks += command.ranks;
  return ranks;
}

std::optional<Rank> start_world(std::uint64_t token, const WorldRequest& request) {
  ask(token, request);
  const std::optional<wire::WorldAnswer>& awaited = answers[token];
  wait_until([&] { return awaited || expelled() || lost_majority(); });
  const std::optional<wire::WorldAnswer> answer = answers.extract(token).mapped();
  return answer && answer->size > 0 ? std::optional(answer->first) : std::nullopt;
}

void on_world_answer(const wire::WorldAnswer& answer) {
  if (const auto found = answers.find(answer.token); found != answers.end()) found->second = answer;
}

void call_off_world(std::uint64_t token) { tell_engine(wire::CallOffWorld{token}); }

void evict(Rank rank) {
  tell_engine(wire::Evict{rank});
  await_done();
}

wire::Birth birth() { return channel.mailbox->birth; }

}  // namespace tidelock::mpi::port
