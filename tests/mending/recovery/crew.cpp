// Whoever finds a rank dead, silent or stopped issues the same order without it. The others start
// the member again on a new tiling, and no other group hears of it.
#include "recovery/crew.hpp"

#include <fmt/format.h>

#include <array>
#include <bit>
#include <cstring>

#include "faults.hpp"
#include "report/events.hpp"

namespace ensemble {
namespace {

// The window: the largest order that this rank was told, and then two steps' letters for each
// sender. A slot has one writer, so a latecomer overwrites nobody.
constexpr std::size_t kOrder = 0;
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
      letter_offsets_(offsets_of(capacities)),
      order_(0, options.members) {}

std::size_t Crew::window_bytes() const {
  return std::max(slot(options_.group, 0, 0), options_.window_mib << 20);
}

void Crew::open_window() {
  window_.open(window_bytes(), kInbox);
  window_.clear(0, window_bytes());
}

void Crew::open_links() {
  for (const int rank : placement_.mates()) window_.epoch(rank, [] {});
}

void Crew::start(const std::vector<int>& ranks) {
  ranks_ = ranks;
  seat_ = index_in(ranks, world_rank());
  told_.assign(ranks.size(), 0);
  // Most slots are never used, and touching all their pages would take most of a mend's time.
  window_.epoch(world_rank(), [&] {
    window_.at<std::int64_t>(kOrder) = 0;
    for (int index = 0; index < 2 * options_.group; ++index) {
      for (int letter = 0; letter + 1 < std::ssize(letter_offsets_); ++letter)
        window_.at<Letter::Stamp>(slot(index / 2, index, letter)) = {};
    }
  });
}

bool Crew::start_whole(MPI_Comm group, const std::vector<int>& ranks, int captain, int member) {
  if (!window_.open(group, ranks, window_bytes(), kInbox)) return false;
  lasting_captain_ = captain;
  window_.clear(0, options_.window_mib << 20);  // so that it takes the memory that was asked for
  start(ranks);
  tell(seat_, Order(0, options_.members).then(member));
  return all_agree(group, true);  // so that nobody writes to a window before it is cleared
}

bool Crew::take_meeting(int step) {
  if (step != meeting_) return false;
  meeting_ = kNoMeeting;
  return true;
}

int Crew::latest_member() {
  const Order order(window_.peek(kOrder), options_.members);
  return order.word() == Order::kFinished ? Order::kIdle : order.member();
}

bool Crew::take_order() {
  window_.epoch(world_rank(), [&] {
    order_ = {window_.at<std::int64_t>(kOrder), options_.members};
  });
  seats_ = order_.seats(static_cast<int>(ranks_.size()));
  meeting_ = kNoMeeting;
  if (order_.word() == Order::kFinished) return false;
  if (is_kept_whole() && is_captain()) await_delivery();
  return true;
}

void Crew::await_delivery() {
  for (int seat = 0; seat < std::ssize(ranks_); ++seat)
    await([&] { return told_[seat] >= order_.word() || has_failed(seat); });
}

// Absentees that run again are taken back.
void Crew::assign(int member) {
  Order next = order_.then(member);
  for (int seat = 0; seat < std::ssize(ranks_); ++seat) {
    if (!order_.includes(seat) && !is_live(seat)) next = next.without(seat);
  }
  issue(next);
}

void Crew::finish() { issue({Order::kFinished, options_.members}); }

void Crew::await_order() {
  for (;;) await([] { return false; });
}

// Throws if there is news. While all are aboard, the captain alone delivers an order, and is
// dropped if it cannot. After that everybody passes it on, also to those who return.
void Crew::listen() {
  if (order_.has_absentees() || is_captain()) pass_on(order_);
  if (window_.peek(kOrder) != order_.word()) throw NewOrder{};
  for (const int seat : seats_) {
    if (!is_live(seat)) drop(seat);
  }
  if (is_kept_whole()) look_();
}

void Crew::drop(int seat) {
  if (is_kept_whole()) {
    if (!has_failed(seat)) return;
    events::dropped(ranks_[seat]);
    throw Broken{};
  }
  await_majority();
  if (is_live(seat)) return;  // the other side has kept its place too
  events::dropped(ranks_[seat]);
  // If an absentee has outlived the whole crew, it takes over.
  issue(seats_.size() > 1 ? order_.without(seat) : order_.then(member()).without(seat));
}

void Crew::issue(Order order) {
  tell(seat_, order);
  pass_on(order);
  throw NewOrder{};
}

void Crew::pass_on(Order order) {
  for (int seat = 0; seat < std::ssize(ranks_); ++seat) {
    while (told_[seat] < order.word() && is_live(seat)) {
      tell(seat, order);
      if (order.word() == Order::kFinished) continue;
      faults::at(order.has_absentees() ? faults::kRegroup : faults::kAssign);
    }
  }
}

// Both ranks end up with the larger of their orders.
void Crew::tell(int seat, Order order) {
  const std::int64_t word = order.word();
  std::int64_t old = 0;
  if (!window_.epoch(ranks_[seat], [&] { window_.fetch_and_op(&word, &old, kOrder, MPI_MAX); }))
    return;
  told_[seat] = std::max(word, old);
  if (old > word && seat != seat_) tell(seat_, {old, options_.members});
}

// A side that is cut off would compute what the others do, and could never report it.
void Crew::await_majority() {
  if (has_majority()) return;
  fmt::print(stderr, "{:7.2f} s  rank {}: cut off, and waits for contact\n", now(), world_rank());
  int regulars = 0;
  MPI_Comm_size(all_regulars(), &regulars);
  while (!has_majority()) {
    // Ranks that save or mend cannot wait out a long cut, so their groups do not either.
    for (int index = 0; index < regulars && is_kept_whole(); ++index)
      leave_if_cut_off_from(all_regulars(), index);
    window_.await(options_.nap_us);
  }
}

bool Crew::has_majority() const {
  int lead = 0;
  for (int machine = 0; machine < placement_.machines(); ++machine) {
    for (const int rank : placement_.ranks_on(machine)) {
      const State state = state_of_regular(rank);
      if (state == State::kFailed) continue;
      lead += state == State::kUnreachable ? -1 : 1;
      break;
    }
  }
  return lead > 0;
}

void Crew::send(std::span<const int> seats, int step, std::span<std::vector<Letter>> letters,
                int first, int end) {
  const Letter::Stamp stamp{order_.word(), step, meeting_};
  const auto put_letters = [&](int n) {
    for (int index = first; index < end; ++index) {
      Letter& letter = letters[n][index];
      std::memcpy(letter.words.data(), &stamp, sizeof stamp);
      window_.put(letter.words.data(), letter.bytes(), slot(seat_, step, index));
    }
    faults::at(faults::kHaloLock);
  };
  std::vector<int> targets;
  for (const int seat : seats) targets.push_back(ranks_[seat]);
  for (const int n : window_.epochs(targets, put_letters)) {
    while (!window_.epoch(targets[n], [&] { put_letters(n); }))
      await([&] { return is_live(seats[n]); });
  }
}

void Crew::await_letters(std::span<const int> senders, int step, int count) {
  std::vector<int> late;
  const auto are_all_here = [&] {
    late.clear();
    for (const int seat : senders) {
      if (!arrived(seat, step, count)) late.push_back(ranks_[seat]);
    }
    return late.empty();
  };
  do {
    listen();
    if (!are_all_here()) window_.await(late, options_.nap_us);
  } while (!are_all_here());
}

bool Crew::arrived(int seat, int step, int count) const {
  for (int letter = 0; letter < count; ++letter) {
    const std::size_t offset = slot(seat, step, letter);
    const auto stamp = std::bit_cast<Letter::Stamp>(
        std::array{window_.peek(offset), window_.peek(offset + sizeof(std::int64_t))});
    if (stamp.order != order_.word() || stamp.step != step) return false;
  }
  return true;
}

std::size_t Crew::slot(int seat, int step, int letter) const {
  return kInbox + (2 * seat + step % 2) * letter_offsets_.back() + letter_offsets_[letter];
}

}  // namespace ensemble
