// Whoever finds a rank dead, silent or stopped issues the same order without it. The others start
// the member again on a new tiling, and no other group hears of it.
#include "recovery/crew.hpp"

#include <chrono>
#include <cstring>
#include <thread>

#include "faults.hpp"
#include "report/events.hpp"

namespace ensemble {
namespace {

// The window: the largest order that this rank was told, the time at which it last ran, and then
// two steps' letters for each sender. A slot has one writer, so a latecomer overwrites nobody.
constexpr std::size_t kOrder = 0;
constexpr std::size_t kPulse = 8;
constexpr std::size_t kInbox = 64;

std::vector<std::size_t> offsets_of(std::span<const std::size_t> capacities) {
  std::vector<std::size_t> offsets{0};
  for (const std::size_t doubles : capacities) {
    offsets.push_back(offsets.back() + sizeof(Letter::Stamp) + doubles * sizeof(double));
  }
  return offsets;
}

}  // namespace

Crew::Crew(const Options& options, const Placement& placement,
           std::span<const std::size_t> capacities)
    : options_(options),
      placement_(placement),
      ranks_(placement.ranks_of(placement.group())),
      letter_offsets_(offsets_of(capacities)),
      window_("halo", std::max(slot(options.group, 0, 0), options.window_mib << 20), kInbox),
      order_(0, options.members) {}

void Crew::start(MPI_Comm bell) {
  if (bell_ != MPI_COMM_NULL) tell(placement_.seat(), order_.then(Order::kIdle));
  bell_ = bell;
}

void Crew::take_order() {
  window_.epoch(world_rank(), [&] {
    order_ = {window_.at<std::int64_t>(kOrder), options_.members};
  });
  if (order_.word() == Order::kFinished) throw Finished{};
  seats_ = order_.seats(static_cast<int>(ranks_.size()));
}

// Absentees that answer again are taken back.
void Crew::assign(int member) {
  listen();
  Order next = order_.then(member);
  for (int seat = 0; seat < std::ssize(ranks_); ++seat) {
    if (!order_.includes(seat) && !tell(seat, order_)) next = next.without(seat);
  }
  issue(next);
}

void Crew::drop(int seat) {
  events::dropped(ranks_[seat]);
  if (seats_.size() > 1) issue(order_.without(seat));
  issue(order_.then(Order::kIdle));  // an absentee has outlived the whole crew
}

// A seat that misses the order, because the issuer dies here, gets it from a waiting neighbour.
void Crew::issue(Order order) {
  for (int seat = 0; seat < std::ssize(ranks_); ++seat) {
    tell(seat, order);
    faults::at(order.member() == order_.member() ? faults::kRegroup : faults::kAssign);
  }
  throw NewOrder{};
}

// Both ranks end up with the larger of their orders. False if the other is not running.
bool Crew::tell(int seat, Order order) {
  const std::optional<std::int64_t> theirs = exchange(ranks_[seat], order.word());
  if (theirs > order.word()) exchange(world_rank(), *theirs);
  return theirs.has_value();
}

// A stopped rank's window is still served, so only its pulse shows that it has stopped.
std::optional<std::int64_t> Crew::exchange(int rank, std::int64_t word) {
  const double asked = now();
  std::int64_t theirs = 0;
  double pulse = 0;
  const bool answered = window_.epoch(rank, [&] {
    window_.fetch_and_op(&word, &theirs, kOrder, MPI_MAX);
    window_.get(&pulse, sizeof pulse, kPulse);
  });
  if (!answered || (rank != world_rank() && asked - pulse > options_.patience)) return {};
  catch_up(pulse);  // or a rank whose clock lags would look stopped for ever
  return theirs;
}

bool Crew::has_life(int group) {
  return std::ranges::any_of(placement_.ranks_of(group),
                             [&](int rank) { return exchange(rank, 0).has_value(); });
}

void Crew::finish() {
#ifdef TIDELOCK
  checked(MPIX_Comm_revoke(bell_));
#else
  for (int rank = 0; rank < world_size(); ++rank) exchange(rank, Order::kFinished);
#endif
  throw Finished{};
}

// Throws if there is news. The probe also lets an MPI without a progress engine serve our window.
void Crew::listen() {
  int found = 0;
  [[maybe_unused]] const int error =
      MPI_Iprobe(MPI_ANY_SOURCE, 0, bell_, &found, MPI_STATUS_IGNORE);
#ifdef TIDELOCK
  if (error == MPIX_ERR_REVOKED) throw Finished{};
#endif
  if (now() > last_pulse_ + kCheckSeconds) {
    window_.epoch(world_rank(), [&] { window_.at<double>(kPulse) = last_pulse_ = now(); });
  }
  if (window_.peek(kOrder) != order_.word()) throw NewOrder{};
}

// MPI has no way to sleep until a put arrives. Naps that grow with the wait keep both the number
// of wake-ups and the time overslept small.
void Crew::nap(double waited) const {
  const double shortest = options_.nap_us * 1e-6;
  if (shortest == 0 || waited < shortest / 4) return std::this_thread::yield();
  const double seconds = std::max(shortest, std::min(waited / 4, 0.02));
  std::this_thread::sleep_for(std::chrono::duration<double>(seconds));
}

void Crew::rest(double seconds) {
  const double end = now() + seconds;
  await(placement_.seat(), [&] { return now() > end; });
}

void Crew::await_order() {
  for (;;) await(captain(), [] { return false; });
}

void Crew::send(int seat, int step, std::span<Letter> letters, int first) {
  const Letter::Stamp stamp{order_.word(), step};
  const bool saved = window_.epoch(ranks_[seat], [&] {
    for (int index = first; Letter & letter : letters) {
      std::memcpy(letter.words.data(), &stamp, sizeof stamp);
      window_.put(letter.words.data(), letter.bytes(), slot(placement_.seat(), step, index++));
    }
    faults::at(faults::kHaloLock);
  });
  if (!saved) drop(seat);
}

bool Crew::arrived(int seat, int step, int count) const {
  for (int letter = 0; letter < count; ++letter) {
    const std::size_t offset = slot(seat, step, letter);
    const Letter::Stamp stamp{window_.peek(offset), window_.peek(offset + sizeof(std::int64_t))};
    if (stamp != Letter::Stamp{order_.word(), step}) return false;
  }
  return true;
}

std::size_t Crew::slot(int seat, int step, int letter) const {
  return kInbox + (2 * seat + step % 2) * letter_offsets_.back() + letter_offsets_[letter];
}

}  // namespace ensemble
