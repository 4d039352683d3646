// The ranks of a group that are at work on its current order, and the mail between them.
#pragma once

#include <algorithm>
#include <cstddef>
#include <optional>
#include <span>
#include <vector>

#include "placement.hpp"
#include "recovery/order.hpp"
#include "recovery/window.hpp"

namespace ensemble {

// Thrown by any call that waits or sends: drop the work in hand and take the new order.
struct NewOrder {};
// Thrown likewise if a rank has failed, in a group that is to be kept whole.
struct Broken {};
// One put: a stamp that says which order and step it belongs to, and then the payload.
struct Letter {
  struct Stamp {
    std::int64_t order;
    std::int32_t step;
    std::int32_t meeting;  // the earliest step for which the sender knows one to be called
  };
  static constexpr std::size_t kStampWords = sizeof(Stamp) / sizeof(double);

  void resize(std::size_t doubles) { words.resize(kStampWords + doubles); }
  double* payload() { return words.data() + kStampWords; }
  std::size_t bytes() const { return words.size() * sizeof(double); }

  std::vector<double> words;
};

class Crew {
 public:
  // Letter i of a step may hold up to capacities[i] doubles.
  Crew(const Options& options, const Placement& placement, std::span<const std::size_t> capacities);

  // For a crew that goes on without those that it loses. All such crews share one window.
  void open_window();  // collective over the survivors
  void open_links();   // so that dialling counts as start-up
  // Seats this rank among `ranks`. Nobody may be writing to it meanwhile.
  void start(const std::vector<int>& ranks);

  // For one that is kept whole, with a window of its own. Both calls are collective over `group`.
  // The first gives it `member` as its order, and returns false on all after a failure.
  bool start_whole(MPI_Comm group, const std::vector<int>& ranks, int captain, int member);
  void close_window() { window_.close(); }
  void while_waiting(std::function<void()> look) { look_ = std::move(look); }
  // A call moves on by one tile in each step. The earliest stands for all.
  void call_meeting(int step) { meeting_ = std::min(meeting_, step); }
  bool take_meeting(int step);

  int latest_member();
  bool take_order();  // false once the round is over for this group
  // Must precede a collective call, in which this rank could tell nobody who returns.
  void await_delivery();
  int member() const { return order_.member(); }
  const std::vector<int>& seats() const { return seats_; }
  int seat() const { return seat_; }
  bool aboard() const { return order_.includes(seat_); }
  int captain() const { return lasting_captain_ ? *lasting_captain_ : seats_.front(); }
  bool is_captain() const { return seat_ == captain(); }

  // For the captain.
  [[noreturn]] void assign(int member);
  [[noreturn]] void finish();
  void await_majority();
  // For the others.
  [[noreturn]] void await_order();

  // Puts each seat's letters, from number `first` up to `end`, into its window in one epoch.
  void send(std::span<const int> seats, int step, std::span<std::vector<Letter>> letters, int first,
            int end);
  // Waits for `count` letters from each of `senders`. `read` gets (sender's index, letter,
  // payload).
  template <class Read>
  void receive(std::span<const int> senders, int step, int count, Read read);

  std::size_t window_bytes() const;
  int rank_at(int seat) const { return ranks_[seat]; }

 private:
  static constexpr int kNoMeeting = std::numeric_limits<int>::max();

  template <class Ready>
  void await(Ready ready) {
    for (listen(); !ready(); listen()) window_.await(options_.nap_us);
  }
  bool is_live(int seat) const { return window_.state_of(ranks_[seat]) == State::kLive; }
  bool has_failed(int seat) const { return window_.state_of(ranks_[seat]) == State::kFailed; }
  bool is_kept_whole() const { return lasting_captain_.has_value(); }
  bool has_majority() const;
  void listen();
  void pass_on(Order order);
  void tell(int seat, Order order);
  void drop(int seat);
  [[noreturn]] void issue(Order order);
  std::size_t slot(int seat, int step, int letter) const;
  bool arrived(int seat, int step, int count) const;
  void await_letters(std::span<const int> senders, int step, int count);

  const Options& options_;
  const Placement& placement_;
  std::vector<std::size_t> letter_offsets_;
  Window window_{"halo", options_};
  std::vector<int> ranks_;  // by seat
  int seat_ = 0;
  Order order_;
  std::vector<int> seats_;          // those aboard
  std::vector<std::int64_t> told_;  // by seat, the largest order that it is known to have
  std::optional<int> lasting_captain_;
  std::function<void()> look_;
  int meeting_ = kNoMeeting;
};

template <class Read>
void Crew::receive(std::span<const int> senders, int step, int count, Read read) {
  const auto has_arrived = [&](int seat) { return arrived(seat, step, count); };
  for (bool complete = false; !complete;) {
    await_letters(senders, step, count);
    // Taking the lock waits for a sender in mid-epoch, and erases what a dead one left.
    window_.epoch(world_rank(), [&] {
      complete = std::ranges::all_of(senders, has_arrived);
      for (std::size_t i = 0; complete && i < senders.size(); ++i) {
        call_meeting(window_.at<Letter::Stamp>(slot(senders[i], step, 0)).meeting);
        for (int letter = 0; letter < count; ++letter) {
          const std::size_t offset = slot(senders[i], step, letter) + sizeof(Letter::Stamp);
          read(i, letter, &window_.at<const double>(offset));
        }
      }
    });
  }
}

}  // namespace ensemble
