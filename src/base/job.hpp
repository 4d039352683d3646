// What every machine of a job knows before it starts. The Directory goes on from there.
#pragma once

#include <array>
#include <string>
#include <vector>

#include "base/address.hpp"
#include "base/ids.hpp"

namespace tidelock {

// Gives each rank the id of its job.
inline constexpr const char* kJobVariable = "TIDELOCK_JOB_ID";

using Key = std::array<unsigned char, 32>;

struct MachineEntry {
  std::string name;               // what MPI_Get_processor_name returns there
  Address address;                // its engine's TCP and UDP port
  std::uint32_t slots = 0;        // the Directory adds any that the first world needs
  std::uint32_t extra_slots = 0;  // the last of those, which are not expected to be used
  std::string domain;             // its failure domain, if the hosts have named ones

  // Workers and links are made for these. An extra slot shares those of another.
  std::uint32_t planned_slots() const { return slots - extra_slots; }
};

// A job with teams has an empty first world. Each attempt of a team is a later one.
struct Teams {
  std::uint32_t count = 0;
  Rank size = 0;
  std::uint32_t max_restarts = 0;
  std::vector<MachineId> machine_of;  // by rank of the first attempts, team after team
  // Attempts that no longer count are erased once they have more ranks than this in all.
  std::uint32_t superseded_ranks = 4096;
};

struct Job {
  std::vector<MachineEntry> machines;
  std::vector<MachineId> machine_of;  // by rank of the first world
  Time expel_after = 30s;
  Time hold_limit = 600s;       // zero for never
  Time checkpoint_every = -1s;  // negative to let the cost of saves decide
  // Only for a machine that joins the running job: those that were added to `machines`, up to
  // itself.
  std::vector<MachineEntry> added;
  Teams teams;

  bool has_teams() const { return teams.count > 0; }
};

}  // namespace tidelock
