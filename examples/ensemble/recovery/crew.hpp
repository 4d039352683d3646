// The ranks of a group that are at work on its current order, and the mail between them.
#pragma once

#include <algorithm>
#include <cstddef>
#include <optional>
#include <span>
#include <vector>

#include "recovery/order.hpp"
#include "recovery/window.hpp"

namespace ensemble {

// Thrown by any call that waits or sends: drop the work in hand and take the new order.
struct NewOrder {};
// Thrown likewise, once some rank has seen every member done.
struct Finished {};

// One put: a stamp that says which order and step it belongs to, and then the payload.
struct Letter {
  struct Stamp {
    bool operator==(const Stamp&) const = default;
    std::int64_t order;
    std::int64_t step;
  };
  static constexpr std::size_t kStampWords = sizeof(Stamp) / sizeof(double);

  void resize(std::size_t doubles) { words.resize(kStampWords + doubles); }
  double* payload() { return words.data() + kStampWords; }
  std::size_t bytes() const { return words.size() * sizeof(double); }

  std::vector<double> words;
};

class Crew {
 public:
  // Collective. Letter i of a step may hold up to capacities[i] doubles.
  Crew(const Options& options, const Placement& placement, std::span<const std::size_t> capacities);

  void take_order();
  void start(MPI_Comm bell);  // the first rank to finish revokes `bell`, which the others hear
  int member() const { return order_.member(); }
  const std::vector<int>& seats() const { return seats_; }
  bool aboard() const { return order_.includes(placement_.seat()); }
  int captain() const { return seats_.front(); }

  // For the captain.
  [[noreturn]] void assign(int member);
  [[noreturn]] void finish();
  void rest(double seconds);
  // For the others.
  [[noreturn]] void await_order();

  // Puts the letters, numbered from `first`, into the window of `seat` in one epoch.
  void send(int seat, int step, std::span<Letter> letters, int first = 0);
  // Waits for `count` letters from each of `senders`. `read` gets (sender's index, letter,
  // payload).
  template <class Read>
  void receive(std::span<const int> senders, int step, int count, Read read);

  std::size_t window_bytes() const { return window_.bytes(); }
  int rank_at(int seat) const { return ranks_[seat]; }
  bool has_life(int group);  // whether any rank of another group is still running

 private:
  static constexpr double kCheckSeconds = 0.25;

  template <class Ready>
  void await(int seat, Ready ready);
  void listen();
  void nap(double waited) const;
  std::optional<std::int64_t> exchange(int rank, std::int64_t word);
  bool tell(int seat, Order order);
  [[noreturn]] void drop(int seat);
  [[noreturn]] void issue(Order order);
  std::size_t slot(int seat, int step, int letter) const;
  bool arrived(int seat, int step, int count) const;

  const Options& options_;
  const Placement& placement_;
  const std::vector<int>& ranks_;
  std::vector<std::size_t> letter_offsets_;
  Window window_;
  MPI_Comm bell_ = MPI_COMM_NULL;
  Order order_;
  std::vector<int> seats_;
  double last_pulse_ = 0;
};

// Waits until `ready`, checking now and then that `seat`, which it depends on, is still running.
template <class Ready>
void Crew::await(int seat, Ready ready) {
  const double start = now();
  for (double check = start + kCheckSeconds; !ready(); nap(now() - start)) {
    listen();
    if (now() < check) continue;
    if (!tell(seat, order_)) drop(seat);
    check = now() + kCheckSeconds;
  }
}

template <class Read>
void Crew::receive(std::span<const int> senders, int step, int count, Read read) {
  const auto has_arrived = [&](int seat) { return arrived(seat, step, count); };
  for (bool complete = false; !complete;) {
    for (const int seat : senders) await(seat, [&] { return has_arrived(seat); });
    // Taking the lock waits for a sender in mid-epoch, and erases what a dead one left.
    window_.epoch(world_rank(), [&] {
      complete = std::ranges::all_of(senders, has_arrived);
      for (std::size_t i = 0; complete && i < senders.size(); ++i) {
        for (int letter = 0; letter < count; ++letter) {
          const std::size_t offset = slot(senders[i], step, letter) + sizeof(Letter::Stamp);
          read(i, letter, &window_.at<const double>(offset));
        }
      }
    });
  }
  listen();
}

}  // namespace ensemble
