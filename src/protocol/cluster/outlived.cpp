#include "protocol/cluster/outlived.hpp"

#include <bit>
#include <tuple>

namespace tidelock::protocol::cluster {
namespace {

std::uint32_t count_on(const OutlivedLosses& outlived, MachineId machine) {
  std::uint32_t count = 0;
  for (std::size_t place = 0; place < outlived.digits.size(); ++place) {
    if (outlived.digits[place][machine]) count |= 1U << place;
  }
  return count;
}

void set_count(OutlivedLosses& outlived, MachineId machine, std::uint32_t count) {
  std::vector<MachineSet>& digits = outlived.digits;
  while (std::ssize(digits) < static_cast<int>(std::bit_width(count)))
    digits.emplace_back(outlived.final.size());
  for (std::size_t place = 0; place < digits.size(); ++place)
    digits[place][machine] = (count >> place & 1) != 0;
  while (!digits.empty() && digits.back().none()) digits.pop_back();
}

// Higher for more knowledge.
auto knowledge(const OutlivedLosses& outlived, MachineId machine) {
  return std::tuple(outlived.final[machine], count_on(outlived, machine), outlived.absent[machine],
                    outlived.lacking[machine]);
}

}  // namespace

// Failures on final machines are left out, since a machine that joins may never hear of those.
OutlivedLosses outlive(const Losses& losses, const MachineSet& final) {
  OutlivedLosses outlived{.final = final, .absent = losses.machines};
  outlived.resize(final.size());
  for (const auto& [machine, count] : losses.failed_ranks) {
    if (!final[machine]) set_count(outlived, machine, count);
  }
  return outlived;
}

void merge(OutlivedLosses& into, const OutlivedLosses& other) {
  if (into == other) return;
  for (MachineId machine = 0; machine < into.final.size(); ++machine) {
    if (knowledge(into, machine) >= knowledge(other, machine)) continue;
    set_count(into, machine, count_on(other, machine));
    into.final[machine] = other.final[machine];
    into.absent[machine] = other.absent[machine];
    into.lacking[machine] = other.lacking[machine];
  }
}

OutlivedLosses checked_against(OutlivedLosses outlived, const Losses& losses) {
  for (const auto& [machine, count] : losses.failed_ranks) {
    if (!outlived.final[machine] && count_on(outlived, machine) < count)
      outlived.lacking.set(machine);
  }
  outlived.lacking |= losses.machines - outlived.absent;
  return outlived;
}

}  // namespace tidelock::protocol::cluster
