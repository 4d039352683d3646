#include "mpi/port/bulletin.hpp"

#include <algorithm>
#include <boost/container_hash/hash.hpp>
#include <unordered_map>
#include <unordered_set>

#include "base/clock.hpp"
#include "mpi/port/channel.hpp"

namespace tidelock::mpi::port {
namespace {

using Subject = std::pair<std::uint64_t, Rank>;

struct Followed {
  int uses = 0;
  int answers_due = 0;
  std::map<Rank, std::uint32_t> versions;
};

// Never destroyed: programs call MPI_Finalize from exit handlers.
auto& versions = *new std::unordered_map<Subject, std::uint32_t, boost::hash<Subject>>;
auto& silent_machines = *new std::unordered_set<MachineId>;
auto& silence_heard_at = *new std::unordered_map<MachineId, Time>;
auto& followed = *new std::map<std::uint64_t, Followed>;  // by topic
std::uint64_t noted = 0;

void raise_to(std::uint32_t& version, std::uint32_t heard) {
  noted += heard > version ? 1 : 0;
  version = std::max(version, heard);
}

void drop_unfollowed() {
  std::erase_if(followed, [](const auto& each) {
    return each.second.uses == 0 && each.second.answers_due == 0;
  });
}

}  // namespace

std::uint32_t version_of(std::uint64_t topic, Rank rank) {
  if (versions.empty()) return 0;
  const auto found = versions.find({topic, rank});
  return found == versions.end() ? 0 : found->second;
}

void note_version(const wire::RankNews& news) {
  if (news.must_be_followed()) {
    const auto found = followed.find(news.topic);
    if (found != followed.end()) raise_to(found->second.versions[news.rank], news.version);
    return;
  }
  raise_to(versions[{news.topic, news.rank}], news.version);
  // The engine tells of no lower version afterwards.
  if (news.topic == wire::RankNews::kPaused && !paused(news.rank))
    versions.erase({news.topic, news.rank});
}

void announce_version(std::uint64_t topic, std::uint32_t version) {
  const wire::RankNews news{topic, my_rank(), version};
  note_version(news);
  tell_engine(news);
}

std::uint64_t versions_noted() { return noted; }

void follow(std::uint64_t topic) {
  Followed& entry = followed[topic];
  if (entry.uses++ > 0) return;
  ++entry.answers_due;
  tell_engine(wire::Follow{topic, 1});
}

void stop_following(std::uint64_t topic) {
  if (--followed.at(topic).uses == 0) tell_engine(wire::Follow{topic, 0});
  drop_unfollowed();
}

const std::map<Rank, std::uint32_t>* versions_on(std::uint64_t topic) {
  const Followed& entry = followed.at(topic);
  return entry.answers_due == 0 ? &entry.versions : nullptr;
}

void note_caught_up(std::uint64_t topic) {
  --followed.at(topic).answers_due;
  ++noted;
  drop_unfollowed();
}

bool paused(Rank rank) { return version_of(wire::RankNews::kPaused, rank) % 2 == 1; }

bool silent(Rank rank) {
  return !silent_machines.empty() && silent_machines.contains(machine_of(rank));
}

bool any_silent() { return !silent_machines.empty(); }

bool may_have_been_silent_since(Time when) {
  const auto is_recent = [&](const auto& heard) { return heard.second >= when; };
  if (std::ranges::none_of(silence_heard_at, is_recent)) return false;
  bool found = false;
  for_each_in_family([&](Rank rank) {
    const auto heard = silence_heard_at.find(machine_of(rank));
    found |= heard != silence_heard_at.end() && is_recent(*heard) && !failed(rank);
  });
  return found;
}

void note_silence(const wire::Silence& silence) {
  silence_heard_at[silence.machine] = read_clock();
  if (silence.silent != 0) {
    silent_machines.insert(silence.machine);
  } else {
    silent_machines.erase(silence.machine);
  }
}

void forget_failed_ranks() {
  std::erase_if(versions, [](const auto& each) {
    return each.first.first == wire::RankNews::kPaused && failed(each.first.second);
  });
}

void forget_machine(MachineId machine) {
  silent_machines.erase(machine);
  silence_heard_at.erase(machine);
}

}  // namespace tidelock::mpi::port
