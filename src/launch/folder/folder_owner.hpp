// The file by which a job shows that it has a folder, and how another finds out whether
// it still lives. That only spares a living job: a wrong answer could spoil nothing there.
#pragma once

#include <functional>

#include "engine/disk/folder.hpp"
#include "launch/plan/plan.hpp"

namespace tidelock::launch {

using Say = std::function<void(const std::string&)>;

// How often the leader of a job or an ensemble's run writes to its folder.
inline constexpr Time kConfirmEvery = 1s;

// The folder, as the user knows it. Empty if the job has none.
inline const std::string& given_path(const Plan& plan) {
  return plan.is_ensemble() ? plan.ensemble.state_dir : plan.checkpoint_dir;
}

// What that file holds.
std::string describe_owner(const Plan& plan, const engine::Folder& folder);
// The line that the plan's last host adds to it, as it joins.
std::string describe_new_owner(const Plan& plan);
// Shows that the job lives, for as long as the descriptor is open.
Fd hold_owner_file(const engine::Folder& folder, const std::string& name, MachineId self);
// As far as the lock shows, without asking any host.
std::optional<bool> owner_lives(engine::Folder& folder, const std::string& name);
// Returns once the job of that file is dead, or has been silent for its --expel-after. Throws
// std::runtime_error if it lives. `number` is that job's, and `plan` is of the job that asks.
void await_end_of_owner(const Plan& plan, engine::Folder& folder, const std::string& name,
                        std::uint32_t number, const Say& say);
// Whether the owner's lock or its signs of life show here, which they do in no copy of the folder.
// Without the lock it waits for some seconds.
bool shows_living_owner(const Plan& plan, engine::Folder& folder, const std::string& name,
                        std::uint32_t number);

}  // namespace tidelock::launch
