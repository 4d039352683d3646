#include "protocol/checkpoint/layout.hpp"

#include <numeric>

namespace tidelock::protocol::checkpoint {
namespace {

constexpr std::uint64_t kGolden = 0x9e3779b97f4a7c15;  // 2^64 over the golden ratio

// The same on every machine, which std::hash does not promise.
std::uint64_t hash(const Name& name) {
  std::uint64_t value = 0;
  for (const char letter : name.text()) {
    value = (value ^ value >> 32 ^ static_cast<unsigned char>(letter)) * kGolden;
  }
  return value;
}

// Takes the high bits of `fraction` for a part of `whole`.
std::uint64_t scale(std::uint64_t fraction, std::uint64_t whole) {
  return (fraction >> 32) * whole >> 32;
}

// Whether no run of `length` places has both, in a ring of `all`.
bool are_apart(std::size_t one, std::size_t other, std::size_t all, std::size_t length) {
  const std::size_t ahead = (all + other - one) % all;
  return std::min(ahead, all - ahead) >= length;
}

// The parts of a fitness, in rising order of weight. A silent or slow machine only costs time.
constexpr int kUsable = 1;
constexpr int kPrompt = 2;
constexpr int kApartAmongHosts = 4;  // by a quarter, counting those that are lost
constexpr int kApartInRing = 8;      // by a quarter of those that are left
constexpr int kOtherDomain = 16;     // by name
constexpr int kStaying = 32;

}  // namespace

Layout::Layout(const Directory& directory)
    : directory_(directory),
      at_start_(static_cast<std::uint32_t>(directory.start().machines.size())),
      stride_(scale(kGolden, at_start_)) {
  while (at_start_ > 1 && std::gcd(stride_, at_start_) != 1) ++stride_;
  while (hosts_ < at_start_) machines_.push_back({hosts_++});
}

void Layout::learn_of(MachineId machine) {
  while (machines() <= machine) {
    const std::string& name = directory_.machine(machines()).name;
    MachineId same = 0;
    while (directory_.machine(same).name != name) ++same;
    machines_.push_back({same < machines() ? machines_[same].host : hosts_++});
    news_ = true;
    ring_.reset();
  }
}

void Layout::set_state(MachineId machine, MachineState state) {
  learn_of(machine);
  MachineState& known = machines_[machine].state;
  if (is_final(known) || std::exchange(known, state) == state) return;
  news_ = true;
  if (is_final(state)) ring_.reset();
}

void Layout::set_readiness(MachineId machine, Readiness readiness) {
  learn_of(machine);
  if (std::exchange(machines_[machine].readiness, readiness) == readiness) return;
  news_ = true;
  ring_.reset();
}

std::set<MachineId> Layout::failed_machines() const {
  std::set<MachineId> all;
  for (MachineId machine = 0; machine < machines(); ++machine) {
    if (failed({machine})) all.insert(machine);
  }
  return all;
}

const Layout::Ring& Layout::ring() const {
  if (ring_) return *ring_;
  Ring ring{.stores_before = {0}, .index = std::vector<std::uint32_t>(machines())};
  for (MachineId machine = 0; machine < machines(); ++machine) {
    if (!failed({machine})) ring.machines.push_back(machine);
  }
  std::ranges::stable_sort(ring.machines, {}, [&](MachineId id) { return machines_[id].host; });
  ring.widest = kApartAmongHosts | kApartInRing;
  const std::string* domain = nullptr;
  for (std::uint32_t i = 0; i < ring.machines.size(); ++i) {
    const MachineId machine = ring.machines[i];
    ring.index[machine] = i;
    ring.stores_before.push_back(ring.stores_before.back() + planned_on(machine));
    if (!stays(machine)) continue;
    ++ring.staying;
    const std::string& its = directory_.machine(machine).domain;
    if (domain != nullptr && *domain != its) ring.widest |= kOtherDomain;
    domain = &its;
  }
  return *(ring_ = std::move(ring));
}

// Of two machines that have not failed.
int Layout::separation(MachineId one, MachineId other) const {
  const Ring& all = ring();
  const std::size_t left = all.machines.size();
  const std::size_t quarter = std::max<std::size_t>(at_start_, left) / 4;
  int parts = 0;
  if (are_apart(machines_[one].host, machines_[other].host, hosts_, quarter))
    parts |= kApartAmongHosts;
  if (are_apart(all.index[one], all.index[other], left, left / 4)) parts |= kApartInRing;
  if (directory_.machine(one).domain != directory_.machine(other).domain) parts |= kOtherDomain;
  return parts;
}

MachineId Layout::in_line(std::uint64_t hash, std::uint32_t term) const {
  if (term >= at_start_ && term < machines()) return term;
  return static_cast<MachineId>((scale(hash, at_start_) + term * stride_) % at_start_);
}

StoreId Layout::registrar(const Name& name, std::uint32_t term) const {
  const std::uint64_t value = hash(name);
  const MachineId machine = in_line(value, term);
  return {machine, static_cast<SlotId>((value >> 8) % planned_on(machine))};
}

std::uint32_t Layout::term(const Name& name) const {
  const std::uint64_t value = hash(name);
  std::uint32_t term = 0;
  while (term < machines() && failed({in_line(value, term)})) ++term;
  return term;
}

std::uint32_t Layout::reach(const Name& name) const {
  const std::uint64_t value = hash(name);
  MachineId first = 0;
  std::uint32_t holders = 0;
  std::uint32_t end = 0;
  int spread = 0;
  for (std::uint32_t next = 0; next < machines(); ++next) {
    const MachineId machine = in_line(value, next);
    if (!is(machine, Readiness::kJoining)) end = next + 1;
    if (failed({machine}) || !stays(machine)) continue;
    if (holders == 0) first = machine;
    spread |= separation(first, machine);
    if (++holders > kSuccessors && spread == ring().widest) break;
  }
  return end;
}

// Hosts only get further apart as others join, and a quarter is never less than at the start.
bool Layout::may_have_listed_alone(const std::vector<MachineId>& lost) const {
  if (lost.size() <= kSuccessors) return false;
  const auto is_elsewhere = [&](MachineId id) {
    return directory_.machine(id).domain != directory_.machine(lost[0]).domain;
  };
  const auto stays_elsewhere = [&](MachineId id) { return stays(id) && is_elsewhere(id); };
  if (std::ranges::none_of(lost, is_elsewhere) &&
      std::ranges::any_of(ring().machines, stays_elsewhere)) {
    return false;
  }
  return std::ranges::any_of(lost, [&](MachineId one) {
    return std::ranges::any_of(lost, [&](MachineId other) {
      return are_apart(machines_[one].host, machines_[other].host, hosts_, at_start_ / 4);
    });
  });
}

int Layout::fitness(StoreId first, StoreId second) const {
  if (failed(second) || second.machine == first.machine || is(second.machine, Readiness::kJoining))
    return 0;
  return kUsable | (is_prompt(second) ? kPrompt : 0) | separation(first.machine, second.machine) |
         (must_empty(second) ? 0 : kStaying);
}

bool Layout::is_fittest(StoreId first, StoreId second) const {
  return fitness(first, second) >= (kUsable | kPrompt | ring().widest | kStaying);
}

std::optional<StoreId> Layout::partner(const Name& name, StoreId first, std::uint64_t draw) const {
  // Each store is the opposite of one, so the copies are spread evenly.
  const std::vector<std::uint32_t>& before = ring().stores_before;
  const std::uint32_t place =
      (before[ring().index[first.machine]] + number_of(first.slot) + before.back() / 2) %
      before.back();
  const auto start = std::prev(std::ranges::upper_bound(before, place));
  const StoreId opposite{ring().machines[start - before.begin()], SlotId{place - *start}};
  return is_fittest(first, opposite) ? opposite : draw_partner(name, first, draw);
}

std::optional<StoreId> Layout::draw_partner(const Name& name, StoreId first,
                                            std::uint64_t draw) const {
  const std::uint64_t value = hash(name);
  std::vector<MachineId> fittest;
  int best = kUsable;
  for (const MachineId machine : ring().machines) {
    const int its = fitness(first, {machine});
    if (its > best) fittest.clear();
    if (its >= best) fittest.push_back(machine);
    best = std::max(best, its);
  }
  if (fittest.empty()) return std::nullopt;
  draw += value >> 32;
  const MachineId machine = fittest[draw % fittest.size()];
  return StoreId{machine,
                 static_cast<SlotId>(((value >> 8) + draw / fittest.size()) % planned_on(machine))};
}

}  // namespace tidelock::protocol::checkpoint
