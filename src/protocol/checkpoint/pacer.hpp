// Tells a machine's ranks which of their offers to save, and when to stand still. Any thread may
// call it. // See journal/state.md for the reasoning.
#pragma once

#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <vector>

#include "protocol/checkpoint/tally.hpp"
#include "wire/checkpoint.hpp"

namespace tidelock::protocol::checkpoint {

class Pacer {
 public:
  // Whether the machine could take that many more bytes for copies.
  using HasRoom = std::function<bool(std::size_t bytes)>;

  // A save that a rank has been asked for.
  struct Debt {
    Rank rank = 0;
    wire::CheckpointName name;
    bool has_met = false;  // since it was asked
    bool is_saving = false;
    bool has_died = false;  // so it will never be made
  };

  // `fixed` is the user's interval, or negative.
  Pacer(Time fixed, Time now, HasRoom has_room)
      : fixed_(fixed), began_(now), has_room_(std::move(has_room)) {}

  // Of the job: those that it has now, and those that have crashed or been expelled.
  void count_machines(std::size_t live, std::size_t lost, Time now);
  // A loss on a live machine, which has sent this share of the job's savers back to their saves.
  void note_setback(double share, Time now);
  // One whose share nobody knows. Those that come together count as the loss of one machine.
  void note_lost_rank(Time now);

  // The rank makes State or Queue calls. It has nothing to save under that name, or else under any,
  // until its next offer.
  void enlist(Rank rank, const wire::CheckpointName& name = {});
  // The time from one save to the next, or none if the rank is to save now.
  std::optional<Time> advise(Rank rank, const wire::CheckpointOffer& offer, Time now,
                             const wire::CheckpointName& name = {});
  // Whether it is the turn of that group's save. The rank then has it until release() or its
  // result. `place` is the same on all its machines, and the lowest is first. `has_drafts` says
  // that other saves or repairs have memory here.
  bool reserve(Rank rank, ContextId group, std::int64_t place, const wire::CheckpointOffer& offer,
               Time now, bool has_drafts = false);
  void release(Rank rank);
  // `is_waiting` says that the rank computes nothing until it has ended.
  void save_began(Rank rank, const wire::CheckpointName& name = {}, bool is_waiting = false,
                  Time now = {});
  // The engine has spent this on the rank's store, while the rank was not waiting for it.
  void note_work(Rank rank, Time spent);
  void save_ended(Rank rank, bool is_done, const wire::CheckpointName& name = {}, Time now = {},
                  Time spent = {}, bool has_given_way = false);
  // That save, which took `spent`, has given way to others for memory. It is soon tried again.
  void give_way(Rank rank, ContextId call, Time spent, Time now);
  void rank_ended(Rank rank, bool has_finalized = false);

  bool offers(Rank rank);
  // The state of all ranks that offer, or none if no rank does.
  std::optional<std::uint64_t> offered_bytes();
  // The rank is to leave. Its group saves each name at its next meeting, and again until a save is
  // done. To repeat it changes nothing.
  void ask_to_save(Rank rank);
  void let_stay(Rank rank);
  // Every rank that offers. After the last time, all are to leave.
  void ask_all(bool is_last_time);
  void call_off_stop();
  bool is_stopping();
  // Those of dead ranks stay until their names are saved here, or all are asked anew.
  std::vector<Debt> debts();
  Tally tally(Rank rank);
  void note_tally(Rank rank, const Tally& of_world);
  wire::Course course(Rank rank, Time now, bool is_between_tasks = false);
  // From asking until the saves are safe in memory, by what has been measured.
  Time time_to_save();
  std::vector<Rank> enlisted();

 private:
  // A rank's offers of one name.
  struct Series {
    wire::CheckpointName name;
    Time met_at{};
    std::optional<Time> gap;  // between its last two meetings
    bool has_lapsed = false;  // nobody waits for it, unless it meets again
    bool is_asked = false;
    bool has_met = false;
    bool has_saved = false;
    bool is_answering = false;  // its save has all that was computed when it was asked
    bool is_waiting = false;    // the rank, for that save
    Time answered_at = Time::min();

    bool is_owed() const { return is_asked && !has_lapsed; }
  };

  struct Saver {
    bool is_enlisted = false;
    bool offers = false;
    bool is_leaving = false;
    std::optional<Time> leaves_since;  // its first meeting as such
    bool has_stopped = false;          // as in Tally
    Tally of_world;
    bool is_asked = false;  // and has saved no name since
    std::vector<Series> series;
    ContextId group = 0;
    std::uint64_t bytes = 0;  // that it last offered
    std::size_t reserved = 0;
    int ways_given = 0;  // in a row
    Time not_before{};
    Time began_save_at = Time::min();  // the last for which it waited
    Time work{};                       // for the save that is under way
    Time last_work{};                  // for the last that was done
  };

  // A group whose save has yet to begin.
  struct Waiter {
    std::int64_t place = 0;
    Time kept_until{};
    std::map<Rank, std::size_t> bytes;
  };

  bool leaves(const Saver& saver) const { return is_stopping_ || saver.is_leaving; }
  static void ask(Saver& saver);
  static Time longest_gap(const Saver& saver);
  void let_lapse(Saver& saver, Series* own, Time since, Time now) const;
  void note_answer(Saver& saver, Series& series, Time now) const;
  Series& note_meeting(Saver& saver, const wire::CheckpointName& name, Time now) const;

  const Time fixed_;
  const Time began_;
  const HasRoom has_room_;
  std::mutex mutex_;
  bool is_stopping_ = false;
  std::size_t live_ = 1;
  std::size_t lost_ = 0;
  std::size_t lost_before_ = 0;  // it joined, which do not count
  std::size_t outages_ = 0;      // losses of one machine, or of several together
  Time machine_lost_at_ = Time::min();
  std::size_t ranks_lost_ = 0;
  Time rank_lost_at_ = Time::min();
  double setbacks_ = 0;
  std::uint64_t offered_ = 0;  // the bytes of all savers
  Time longest_save_{};
  std::map<Rank, Saver> savers_;
  std::vector<Debt> unpaid_;  // by ranks that have died
  std::map<ContextId, Waiter> waiters_;
};

}  // namespace tidelock::protocol::checkpoint
