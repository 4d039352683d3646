// One rank's use of one queue, with no I/O. The first rank of a taker runs it for all of them.
//
// A task is held while the seat of a living rank names it, and is done once its bit says so. Each
// epoch is ordered so that any first part of it leaves those two facts right, and does no harm if
// it is repeated. So a dead lock holder's writes need no undoing: the next take goes on from them.
#pragma once

#include <set>

#include "protocol/queue/opening.hpp"
#include "protocol/queue/survey.hpp"

namespace tidelock::protocol::queue {

class Client {
 public:
  static constexpr Task kNone = -1;
  static constexpr Task kLast = -2;

  struct Self {
    Rank rank = 0;
    Word job = 0;            // see job_word()
    std::int64_t seats = 0;  // enough for the job as it starts
    bool has_teams = false;
  };

  // What the ranks of a taker know of their seats.
  enum class Past : std::uint8_t {
    kUnseated,
    kSeated,   // some may hold a task
    kHadLast,  // and it is the last one, which they are now done with
  };

  Client(Host& host, const Self& self) : host_(host), self_(self) {}

  // All these throw Refusal, and whatever the host does.

  // Gives nothing if the taker must wait. It is then unseated, and asks again if has_news().
  std::optional<Task> take(const Taker& taker, Past past, const Layout& layout);
  bool has_news();

  // Whether the task that take() last gave had been handed out before.
  bool has_taken_over() const { return has_taken_over_; }

  // Reads it. It has no tasks yet if the first take is still under way.
  const Header& header() { return header_ = read_header(host_); }
  // Reads it only if need be.
  const Header& header_with(Task task);
  // Returns whether this is the task's first result. `holders` is empty unless they hold it.
  bool record(Task task, Bytes result, const Taker& holders, bool may_have_checkpoint);
  // Leaves `result` as it is unless the task is done.
  bool read_result(Task task, MutableBytes result);
  // For a rank that is about to save the task's checkpoint without holding it, so that it gets
  // dropped like a holder's. Returns false if it is too late for that save.
  bool announce_save(Task task);

  // For a rank that will not finish what it holds.
  void release(const Taker& taker);
  // Once this rank's drops have ended.
  void finish();

 private:
  // What a survey rested on when it found nothing free.
  struct Calm {
    std::optional<Word> losses = 0;
    Word releases = 0;
  };

  // Consecutive results of one block, with the stamps between them.
  struct Results {
    Task first = 0;
    Task end = 0;
    Word done = 0;
    std::vector<std::byte> entries;
    Time until{};
  };

  Layout layout() const { return Layout::of(header_); }
  bool has_losses_changed() { return !calm_.losses || calm_.losses != host_.losses(); }
  std::optional<Task> draw(bool is_surveyed);
  std::optional<Task> search(const Taker& taker);
  bool claim(const Taker& taker, Task task, Stamp seen, bool lets_go);
  bool seal(Task task);
  Epoch forget_drops();
  void seat(Epoch& epoch, const Taker& taker, std::optional<Task> task) const;

  Host& host_;
  const Self self_;
  Header header_;  // as last read
  Calm calm_;
  std::optional<Task> ticket_;  // drawn, and not yet tried
  // A taker that waits watches one undone task, and the ranks that hold any.
  std::optional<Task> watched_;
  std::vector<Rank> awaited_;
  Results read_;  // last
  Word claims_ = 0;
  Task claimed_ = kNone;  // last
  Stamp claim_;
  bool has_taken_over_ = false;
  std::set<Task> saved_by_others_;  // than this rank, which has recorded them, and perhaps again
};

}  // namespace tidelock::protocol::queue
