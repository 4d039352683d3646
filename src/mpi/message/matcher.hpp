// Pairs messages with receives in the order that MPI requires, in constant time.
#pragma once

#include <algorithm>
#include <array>
#include <boost/intrusive/list.hpp>
#include <boost/intrusive/set.hpp>
#include <memory>
#include <vector>

#include "mpi/message/envelope_queue.hpp"
#include "mpi/message/spill.hpp"
#include "mpi/message/transfer.hpp"

namespace tidelock::mpi::message {

// A receive has one of four patterns: bit 0 is set for any source, and bit 1 for any tag.
inline constexpr unsigned kPatterns = 4;

// A message, or the offer of one.
struct Notice {
  Route route{};
  std::int64_t bytes = 0;
  Bytes early;              // the first of them, which are here
  std::uint64_t offer = 0;  // zero for a message of one frame
  std::int64_t coming = 0;  // how many more are on their way unasked
  bool wants_answer = false;
  Loan loan;
  const Spill* spilled = nullptr;  // holds the first bytes in place of `early`
};

// A notice that came before its receive.
struct Arrival
    : Notice,
      boost::intrusive::list_base_hook<>,
      boost::intrusive::set_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>,
                                      boost::intrusive::optimize_size<true>> {
  explicit Arrival(const Notice& notice) : Notice(notice) {
    // The set's hook keeps its colour in a bit of a pointer, and would leave that bit unset.
    using Node = boost::intrusive::rbtree_node_traits<void*, true>;
    Node::set_color(this, Node::black());
    early = {};
    make_room(std::ssize(notice.early) + coming);
    append(notice.early);
  }

  bool is_unmatched() const { return boost::intrusive::list_base_hook<>::is_linked(); }

  // For one that has no bytes yet. Throws std::bad_alloc, which append() then cannot.
  void make_room(std::int64_t size) {
    if (Spill::users == 0 || size == 0) return copy.reserve(size);
    spill = std::make_unique<Spill>(size);
    spilled = spill.get();
  }

  void append(Bytes more) {
    if (spill) return spill->append(more);
    copy.insert(copy.end(), more.begin(), more.end());
    early = copy;
  }

  std::vector<std::byte> copy;
  std::unique_ptr<Spill> spill;
  std::array<EnvelopeQueue<Arrival>::Link, kPatterns> links;
};

class Matcher {
 public:
  void post(Receive& receive);
  void unpost(Receive& receive);
  // The oldest receive that a message with this envelope matches.
  Receive* find_posted(const Envelope& envelope);
  std::vector<Receive*> all_posted();
  bool any_posted() const { return !std::ranges::all_of(posted_, &EnvelopeQueue<Receive>::empty); }

  void keep(std::unique_ptr<Arrival> arrival);
  bool any_kept() const { return !arrivals_.empty(); }
  // The oldest arrival that a receive with this envelope matches.
  Arrival* find_arrival(const Envelope& wanted);
  std::unique_ptr<Arrival> take(Arrival& arrival);

  template <class Predicate>
  std::vector<std::unique_ptr<Arrival>> take_if(Predicate predicate) {
    std::vector<std::unique_ptr<Arrival>> taken;
    for (auto next = arrivals_.begin(); next != arrivals_.end();) {
      Arrival& arrival = *next++;
      if (predicate(arrival)) taken.push_back(take(arrival));
    }
    return taken;
  }

 private:
  void index(Arrival& arrival, unsigned pattern);

  std::array<EnvelopeQueue<Receive>, kPatterns> posted_;
  std::uint64_t posts_ = 0;

  boost::intrusive::list<Arrival> arrivals_;  // owns them, oldest first
  // An index is built when a receive first has its pattern, so unused wildcards cost nothing.
  std::array<EnvelopeQueue<Arrival>, kPatterns> indexes_;
  std::array<bool, kPatterns> indexed_{};
};

}  // namespace tidelock::mpi::message
