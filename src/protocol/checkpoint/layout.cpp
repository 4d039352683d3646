#include "protocol/checkpoint/layout.hpp"

#include "base/invariant.hpp"

namespace tidelock::protocol::checkpoint {
namespace {

constexpr std::size_t kHeadsKept = 16;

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
      at_start_(static_cast<std::uint32_t>(directory.start().machines.size())) {
  for (; hosts_ < at_start_; ++hosts_) {
    machines_.push_back({.host = hosts_, .seat = hosts_});
    seats_.push_back({hosts_});
  }
}

void Layout::learn_of(MachineId machine) {
  while (machines() <= machine) {
    while (seat_changes_ < directory_.seat_changes() &&
           directory_.seat_change(seat_changes_).machines <= machines()) {
      take_seat_change();
    }
    const std::string& name = directory_.machine(machines()).name;
    MachineId same = 0;
    while (directory_.machine(same).name != name) ++same;
    machines_.push_back(
        {.host = same < machines() ? machines_[same].host : hosts_++, .seat = seats()});
    seats_.push_back({machines() - 1});
    news_ = true;
    ring_.reset();
    heads_.clear();
  }
}

void Layout::take_seat_change() {
  const SeatChange& change = directory_.seat_change(seat_changes_++);
  invariant(change.machines == machines(), "every store gives out the seats in the same order");
  Machine& machine = machines_[change.machine];
  if (change.is_return) {
    absentees_.erase(change.machine);
    machine.seat = seats();
    machine.seated_at = seat_changes_;
    seats_.push_back({change.machine});
  } else {
    if (!is_final(machine.state)) absentees_.insert(change.machine);
    seats_[machine.seat].left_at = seat_changes_;
  }
  news_ = true;
  ring_.reset();
  heads_.clear();
}

void Layout::set_seat_changes(std::uint32_t count) {
  while (seat_changes_ < std::min(count, directory_.seat_changes())) {
    learn_of(directory_.seat_change(seat_changes_).machines - 1);
    take_seat_change();
  }
}

void Layout::set_stuck_pairs(const StuckPairs& pairs) {
  news_ |= std::exchange(stuck_pairs_, pairs) != pairs;
}

bool Layout::has_stuck_link(MachineId id) const {
  return std::ranges::any_of(
      stuck_pairs_, [id](const auto& pair) { return pair.first == id || pair.second == id; });
}

std::set<MachineId> Layout::away() const {
  std::set<MachineId> found = absentees_;
  std::erase_if(found, [&](MachineId machine) { return !is_away({machine}); });
  return found;
}

void Layout::set_state(MachineId machine, MachineState state) {
  learn_of(machine);
  MachineState& known = machines_[machine].state;
  if (is_final(known) || std::exchange(known, state) == state) return;
  news_ = true;
  if (!is_final(state)) return;
  absentees_.erase(machine);
  ring_.reset();
  heads_.clear();
}

void Layout::set_readiness(MachineId machine, Readiness readiness) {
  learn_of(machine);
  if (std::exchange(machines_[machine].readiness, readiness) == readiness) return;
  news_ = true;
  ring_.reset();
}

void Layout::set_established(std::uint32_t count) {
  count = std::min({count, seats(), at_start_ + Term::kMostJoined});
  if (count <= established_) return;
  for (; established_ < count; ++established_)
    established_machines_ = std::max(established_machines_, seats_[established_].machine + 1);
  news_ = true;
  heads_.clear();
}

void Layout::hear_term(const Name& name, Term heard) {
  if (heard == head(name).term || heard.joined > seats() - at_start_ || heard.failed == Term::kAll)
    return;
  set_established(at_start_ + heard.joined);
  line_.walk(name, at_start_ + heard.joined, seats(), [&](SeatId seat, Line::Position) {
    if (heard.failed-- == 0) return false;
    if (!is_vacant(seat)) set_state(seats_[seat].machine, MachineState::kCrashed);
    return true;
  });
}

std::set<MachineId> Layout::failed_machines() const {
  std::set<MachineId> all;
  for (MachineId machine = 0; machine < machines(); ++machine) {
    if (failed({machine})) all.insert(machine);
  }
  return all;
}

std::vector<StoreId> Layout::all_stores() const {
  std::vector<StoreId> all;
  for (MachineId machine = 0; machine < machines(); ++machine) {
    for (std::uint32_t slot = 0; slot < stores_on(directory_.machine(machine)); ++slot)
      all.push_back({machine, SlotId{slot}});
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

StoreId Layout::store_for(const Name& name, MachineId machine) const {
  return {machine, static_cast<SlotId>((hash_of(name) >> 8) % planned_on(machine))};
}

StoreId Layout::in_line(const Name& name, std::uint32_t index) const {
  return store_for(name, seats_[line_.at(name, index % seats())].machine);
}

// A machine that is established behind the registrar leaves the term as it is.
Layout::Head Layout::head(const Name& name) const {
  for (const auto& [known, its] : heads_) {
    if (known == name) return its;
  }
  Term term;
  SeatId first = 0;
  line_.walk(name, established_, seats(), [&](SeatId seat, Line::Position) {
    if (seat >= at_start_ && seat < established_)
      term.joined = std::max(term.joined, seat + 1 - at_start_);
    first = seat;
    term.failed += is_vacant(seat) ? 1 : 0;
    return is_vacant(seat);
  });
  if (is_vacant(first)) term.failed = Term::kAll;
  if (heads_.size() == kHeadsKept) heads_.clear();
  return heads_.emplace_back(name, Head{term, store_for(name, seats_[first].machine)}).second;
}

// Those that have joined hold it wherever they will stand, but only established ones are counted.
// If those are too few, the list is held by all who may then be first in line.
Layout::Holders Layout::holders(const Name& name) const {
  const auto is_joining = [&](SeatId seat) {
    return seat >= established_ && is(seats_[seat].machine, Readiness::kJoining);
  };
  SeatId joined = seats();
  while (is_joining(joined - 1)) --joined;
  Holders found{{Line::kLast}};
  MachineId first = 0;
  std::uint32_t counted = 0;
  int spread = 0;
  line_.walk(name, joined, joined, [&](SeatId seat, Line::Position position) {
    if (is_vacant(seat)) return true;
    const MachineId machine = seats_[seat].machine;
    found.stores.insert(store_for(name, machine));
    if (seat >= established_ || !stays(machine)) return true;
    if (counted == 0) first = machine;
    spread |= separation(first, machine);
    if (++counted <= kSuccessors || spread != ring().widest) return true;
    found.reach.position = position;
    std::erase_if(found.stores,
                  [&](StoreId each) { return is_joining(machines_[each.machine].seat); });
    return false;
  });
  for (const StoreId store : found.stores)
    found.reach.seats =
        std::max<std::uint64_t>(found.reach.seats, machines_[store.machine].seat + 1);
  return found;
}

std::vector<StoreId> Layout::within(const Name& name, const Reach& reach) const {
  const auto known = static_cast<SeatId>(std::min<std::uint64_t>(reach.seats, seats()));
  std::vector<StoreId> found;
  // A seat's position does not depend on how many others have one.
  const std::uint32_t drawn = std::max(known, at_start_);
  line_.walk(name, drawn, drawn, [&](SeatId seat, Line::Position position) {
    if (position > reach.position) return false;
    if (seat < known && !is_vacant(seat)) found.push_back(store_for(name, seats_[seat].machine));
    return true;
  });
  return found;
}

// They would all have been ahead of every living machine that the job had by then.
bool Layout::may_have_lost_list(const Name& name, bool ever) const {
  std::set<SeatId> lost;
  SeatId oldest_living = seats();
  line_.walk(name, established_, seats(), [&](SeatId seat, Line::Position) {
    const auto [machine, left_at] = seats_[seat];
    if (!is_vacant(seat)) {
      oldest_living = std::min(oldest_living, seat);
    } else if (ever || (left_at != 0 ? left_at > written_off_changes_
                                     : !machines_[machine].is_written_off)) {
      lost.insert(seat);
    }
    lost.erase(lost.lower_bound(oldest_living), lost.end());
    return lost.size() <= kSuccessors && oldest_living >= at_start_;
  });
  return lost.size() > kSuccessors;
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

std::set<StoreId> Layout::recorders(const Name& name) const {
  std::set<StoreId> found;
  for (std::uint32_t i = 0; i < machines() && found.size() < kMostRecorders; ++i) {
    const MachineId machine = line_.at({}, i);
    if (!failed({machine}) && !is(machine, Readiness::kJoining))
      found.insert(store_for(name, machine));
  }
  return found;
}

Turnover Layout::turnover() const {
  return {established_machines_, machines() - static_cast<std::uint32_t>(ring().machines.size()),
          seat_changes_};
}

bool Layout::has_every_record_since(Turnover then) const {
  const std::int64_t stayed =
      std::ranges::count_if(ring().machines, [&](MachineId id) { return id < then.established; });
  return turnover().failed <= then.failed + std::min<std::int64_t>(stayed, kMostRecorders / 2);
}

bool Layout::may_have_known_alone(const std::vector<MachineId>& lost) const {
  Turnover before = turnover();
  before.failed -= lost.size();
  return may_have_listed_alone(lost) && !has_every_record_since(before);
}

int Layout::fitness(StoreId first, StoreId second) const {
  if (failed(second) || second.machine == first.machine || is(second.machine, Readiness::kJoining))
    return 0;
  if (are_stuck(first, second)) return kUsable;
  return kUsable | (is_prompt(second) ? kPrompt : 0) | separation(first.machine, second.machine) |
         (must_empty(second) ? 0 : kStaying);
}

bool Layout::is_fittest(StoreId first, StoreId second) const {
  return fitness(first, second) >= (kUsable | kPrompt | ring().widest | kStaying);
}

bool Layout::is_fit_for_now(StoreId first, StoreId second) const {
  return (fitness(first, second) | kApartAmongHosts | kApartInRing) >=
         (kUsable | kPrompt | ring().widest | kStaying);
}

// The name's calls wait for a move, so a slow machine takes part only for a drain or a domain.
bool Layout::is_worth_moving(StoreId first, StoreId second, StoreId partner) const {
  int least_gain = kUsable;
  for (const StoreId store : {first, second, partner}) {
    const bool is_left_out = store == second && is_away(store);
    if (machines_[store.machine].state != MachineState::kLive && !is_left_out) return false;
    if (!is_prompt(store)) least_gain = kOtherDomain;
  }
  return fitness(first, partner) / least_gain > fitness(first, second) / least_gain;
}

// Groups that share a machine use up to four neighbours, so that its loss is restored over as many
// links. One group's copies stay together, or more pairs of losses would destroy its checkpoint.
std::optional<StoreId> Layout::partner(const Name& name, StoreId first, std::uint64_t draw,
                                       SlotId lead) const {
  constexpr std::array kShifts{0, 1, 2, -2};  // in machines
  const std::int64_t slots = planned_on(first.machine);
  const std::int64_t shift =
      ring().machines.size() < 2 * kShifts.size()
          ? 0
          : slots * kShifts[number_of(lead) % slots * kShifts.size() / slots];
  // Each store is the opposite of one, so the copies are spread evenly.
  const std::vector<std::uint32_t>& before = ring().stores_before;
  const std::uint32_t place = (before[ring().index[first.machine]] + number_of(first.slot) +
                               before.back() / 2 + before.back() + shift) %
                              before.back();
  const auto start = std::prev(std::ranges::upper_bound(before, place));
  const StoreId opposite{ring().machines[start - before.begin()], SlotId{place - *start}};
  return is_fittest(first, opposite) ? opposite : draw_partner(name, first, draw);
}

std::vector<MachineId> Layout::fittest_for(StoreId first,
                                           const std::set<MachineId>& passed_over) const {
  std::vector<MachineId> fittest;
  int best = kUsable;
  for (const MachineId machine : ring().machines) {
    if (passed_over.contains(machine)) continue;
    const int its = fitness(first, {machine});
    if (its > best) fittest.clear();
    if (its >= best) fittest.push_back(machine);
    best = std::max(best, its);
  }
  return fittest;
}

std::optional<StoreId> Layout::partner_in_step(const Name& name, StoreId first, StoreId from,
                                               std::size_t span,
                                               const std::set<MachineId>& passed_over) const {
  const std::vector<MachineId> fittest = fittest_for(first, passed_over);
  if (fittest.empty()) return std::nullopt;
  const std::size_t start = (machines_[from.machine].host + (hash_of(name) >> 32)) % hosts_;
  const MachineId machine = std::ranges::min(fittest, {}, [&](MachineId id) {
    const std::size_t ahead = (machines_[id].host + hosts_ - start) % hosts_;
    return std::pair(ahead % span, ahead);
  });
  return StoreId{machine, static_cast<SlotId>(number_of(from.slot) % planned_on(machine))};
}

std::optional<StoreId> Layout::draw_partner(const Name& name, StoreId first, std::uint64_t draw,
                                            const std::set<MachineId>& passed_over) const {
  const std::uint64_t value = hash_of(name);
  const std::vector<MachineId> fittest = fittest_for(first, passed_over);
  if (fittest.empty()) return std::nullopt;
  draw += value >> 32;
  const MachineId machine = fittest[draw % fittest.size()];
  return StoreId{machine,
                 static_cast<SlotId>(((value >> 8) + draw / fittest.size()) % planned_on(machine))};
}

}  // namespace tidelock::protocol::checkpoint
