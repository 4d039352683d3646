#include "protocol/checkpoint/line.hpp"

#include <numeric>
#include <queue>

#include "base/scramble.hpp"

namespace tidelock::protocol::checkpoint {
namespace {

constexpr std::uint64_t kGolden = 0x9e3779b97f4a7c15;  // 2^64 over the golden ratio
constexpr std::uint32_t kApart = 3;

// Takes the high bits of `fraction` for a part of `whole`.
std::uint64_t scale(std::uint64_t fraction, std::uint64_t whole) {
  return (fraction >> 32) * whole >> 32;
}

}  // namespace

std::uint64_t hash_of(const Name& name) {
  std::uint64_t value = 0;
  for (const char letter : name.text()) {
    value = (value ^ value >> 32 ^ static_cast<unsigned char>(letter)) * kGolden;
  }
  return value;
}

Line::Line(std::uint32_t at_start) : at_start_(at_start), stride_(scale(kGolden, at_start)) {
  while (at_start_ > 1 && std::gcd(stride_, at_start_) != 1) ++stride_;
}

MachineId Line::among_first(std::uint64_t hash, std::uint32_t index) const {
  return static_cast<MachineId>((scale(hash, at_start_) + index * stride_) % at_start_);
}

MachineId Line::at(const Name& name, std::uint32_t index) const {
  return index < at_start_ ? among_first(hash_of(name), index) : index;
}

// Every machine draws a position, whose low bits are its id. Those that the job started with then
// share theirs out, so that the first three of them are far apart.
void Line::walk(const Name& name, std::uint32_t established, std::uint32_t machines,
                const std::function<bool(MachineId, Position)>& visit) const {
  const std::uint64_t hash = hash_of(name);
  std::vector<Position> drawn(established);
  for (MachineId id = 0; id < established; ++id) {
    drawn[id] = scramble(scramble(hash) + id * kGolden) / kMostMachines * kMostMachines + id;
  }
  std::priority_queue rising(std::greater<>(), std::move(drawn));
  std::vector<MachineId> first;  // in the order in which they get their positions
  while (first.size() < std::min(kApart, at_start_))
    first.push_back(among_first(hash, first.size()));
  const auto apart = std::ssize(first);
  for (std::size_t next = 0; !rising.empty(); rising.pop()) {
    const auto id = static_cast<MachineId>(rising.top() % kMostMachines);
    if (id < at_start_ && std::count(first.begin(), first.begin() + apart, id) == 0)
      first.push_back(id);
    if (!visit(id < at_start_ ? first[next++] : id, rising.top())) return;
  }
  for (MachineId id = established; id < machines; ++id) {
    if (!visit(id, kLast)) return;
  }
}

}  // namespace tidelock::protocol::checkpoint
