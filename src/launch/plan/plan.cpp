#include "launch/plan/plan.hpp"

#include <sodium.h>

#include <algorithm>

#include "base/format.hpp"
#include "launch/system/network.hpp"

namespace tidelock::launch {
namespace {

std::string short_hash(const std::string& text, const Key& key, std::size_t bytes) {
  std::array<unsigned char, crypto_generichash_BYTES_MIN> hash{};
  crypto_generichash(hash.data(), hash.size(), reinterpret_cast<const unsigned char*>(text.data()),
                     text.size(), key.data(), key.size());
  return formatted("{:02x}", fmt::join(hash.begin(), hash.begin() + bytes, ""));
}

}  // namespace

MachineEntry Host::entry() const { return {name, address, slots, extra_slots, failure_domain}; }

std::vector<Rank> Plan::ranks_on(MachineId machine) const {
  std::vector<Rank> ranks;
  for (Rank rank = 0; rank < machine_of.size(); ++rank) {
    if (machine_of[rank] == machine) ranks.push_back(rank);
  }
  return ranks;
}

std::size_t Plan::program_of(Rank rank) const {
  std::size_t index = 0;
  while (rank >= programs[index].ranks) rank -= programs[index++].ranks;
  return index;
}

std::size_t Plan::first_hosts() const {
  return std::ranges::find_if(hosts, &Host::is_added) - hosts.begin();
}

std::vector<Host> Plan::added_hosts() const {
  return {std::ranges::find_if(hosts, &Host::is_added), hosts.end()};
}

bool Plan::on_loopback() const {
  return std::ranges::all_of(hosts, [](const Host& host) { return host.address.ip.is_loopback(); });
}

// A host that joins again does not share its cores with the machine that it was.
bool Plan::share_host(MachineId one, MachineId other) const {
  if (hosts[std::max(one, other)].is_added() && !hosts[one].address.ip.is_loopback())
    return one == other;
  const Ip first = hosts[one].address.ip;
  const Ip second = hosts[other].address.ip;
  return first == second || (first.is_loopback() && second.is_loopback());
}

Job Plan::job() const {
  Job job{.machine_of = machine_of,
          .expel_after = from_seconds(limits.expel_after_s),
          .hold_limit = from_seconds(limits.hold_limit_s),
          .checkpoint_every = from_seconds(limits.checkpoint_every_s)};
  for (const Host& host : hosts)
    (host.is_added() ? job.added : job.machines).push_back(host.entry());
  if (has_teams()) {
    job.teams = {static_cast<std::uint32_t>(machine_of.size() / teams.size), teams.size,
                 teams.max_restarts, std::exchange(job.machine_of, {})};
  }
  return job;
}

// Launchers that a scheduler started never meet, so each must work out the same name by itself.
std::string Plan::job_id() const {
  std::string text = formatted("job id {}", commands);
  for (const Host& host : std::span(hosts).first(first_hosts()))
    text += formatted(" {}:{}", host.name, host.address.port);
  const std::string id = short_hash(text, key, 4);
  return scheduler_job.empty() ? id : id + short_hash(scheduler_job, key, 2);
}

std::string Plan::spool_name(const std::string& host) const {
  return formatted("tidelock-{}.{}.out", job_id(), host);
}

bool is_same_job(const std::string& one_id, const std::string& other_id) {
  return one_id.starts_with(other_id) || other_id.starts_with(one_id);
}

Time from_seconds(double seconds) {
  return std::chrono::duration_cast<Time>(std::chrono::duration<double>(seconds));
}

double to_seconds(Time time) { return std::chrono::duration<double>(time).count(); }

}  // namespace tidelock::launch
