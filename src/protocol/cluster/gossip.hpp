// Everything that keeps a running job's machines informed of each other: heartbeats, news and
// ballots. The end of the job is left to its owner. joining.cpp and establishing.cpp have the part
// for machines that join, retiring.cpp that for one which retires, and absences.cpp that for one
// which is set aside. kept_news.cpp says which news stays.
#pragma once

#include <deque>

#include "protocol/cluster/doubts.hpp"
#include "protocol/cluster/news.hpp"
#include "protocol/cluster/overlay.hpp"
#include "protocol/cluster/roster.hpp"
#include "protocol/cluster/rounds.hpp"
#include "protocol/health/account.hpp"

namespace tidelock::protocol::cluster {

class Gossip {
 public:
  struct Owner {
    std::function<void(MachineId to, Bytes payload)> send;
    Roster::Report machine_changed;
    std::function<void(MachineId machine)> health_changed;
    std::function<void(const NewsItem& item)> heard;  // of a rank, context or world; once for each
    // For each view of which this machine is a member, after the next if it is an amendment.
    std::function<void(const WorldChanges& changes)> entered;
    std::function<void(Bytes amendment, std::size_t machines_before)> amended;
    std::function<void(const Admission&)> add_machine;  // to the directory
    std::function<void()> write_off_failures;           // see establishing.cpp
    std::function<void()> views_lost;                   // ahead of the crashes of all who knew them
    const WorldProgress& progress;                      // rides on heartbeats
  };

  Gossip(Directory& directory, MachineId self, Owner owner, Time now);

  void receive(MachineId from, const Datagram& datagram, Time now);
  // The part of receiving that goes on after an abort, for the list of lost ranks.
  void receive_failures(const NewsBatch& batch, Time now);
  // A view that the others have long had is not passed on.
  enum class Age : std::uint8_t { kFresh, kOld };
  void receive_view(const View& view, Time now, Age age = Age::kFresh);
  void receive_bundle(MachineId from, const std::vector<Bytes>& parts, Time now);
  void tick(Time now);
  // The part of a tick that only judges who is silent.
  void watch(Time now);
  void learn(const NewsItem& item, Time now);
  // That machine's connections prove its crash only to those who have entered the view.
  void note_fence(MachineId machine, std::uint32_t view);
  void crash_confirmed(MachineId machine, Time now);
  // The view of the last placement, or a later one.
  std::uint32_t placed_in() const { return placed_in_; }
  void round_trip_completed(MachineId machine, Time now);
  void stream_connected(MachineId machine) { stalls_.note_connected(machine); }
  void stream_stalled(MachineId machine, Time since, Time now);
  void stream_recovered(MachineId machine, Time now);
  std::vector<MachineId> witnesses() const;
  void trial_passed(std::uint64_t trials, Time now);
  // Sends the news that is waiting, unless a burst has used up this tick's allowance.
  void flush_news();
  void send_all_news();

  // What this machine wants of the next view. The caller must review them in each that it enters.
  WorldChanges& wishes() { return views_.wishes; }
  void wish_end(const WorldEnd& end, Time now);
  // Begins a ballot if there is reason to. Each tick does too.
  void propose(Time now);
  std::size_t amendments() const { return amendments_made_; }
  std::size_t amendments_kept() const { return amendments_.size(); }
  // What a new rank of the family has not been told.
  EarlierNews news_of(WorldId family) const;
  std::vector<wire::RankNews> news_on(std::uint64_t topic) const;
  // Drops the news of worlds that have ended.
  void forget_news();
  std::size_t news_kept() const { return news_.kept(); }
  // As in Rounds.
  bool take_turn_in_round(Time now) {
    const bool wants_one = wants_calm_rounds();
    return !is_expelled() && rounds_.take_turn(news_.logged(), now, wants_one);
  }
  void join_round(Time now);

  // What a machine that has just been added must know, and how it takes in each part of that.
  Welcome welcome(MachineId machine, const std::vector<Recap>& history);
  void catch_up(const Recap& recap, Time now);
  void catch_up(MachineId from, const Datagram& datagram, Time now);
  void wish_to_join() { wishes().joins = {self_}; }

  // Some machine of the job has saved or restored.
  bool has_checkpoints() const { return has_checkpoints_; }
  // It was set aside by that many changes of seats.
  void note_told_aside(std::uint32_t changes) {
    is_told_aside_ |= changes > directory_.seat_changes();
  }
  // Counts the joins, failures and changes of seats, each of which moves lists.
  std::uint32_t turnover() const;
  bool may_be_moving_lists() const { return own_lists_rested_ != turnover(); }
  void note_lists_rested(std::uint32_t after) { own_lists_rested_ = after; }
  void note_fellows(const Fellows& fellows) { own_fellows_ = fellows; }

  // Holds until the next call or view.
  void wish_to_retire(bool wanted);
  bool may_retire_in_next_view() const { return retirement_.was_wished; }
  bool has_retired() const { return roster_.state(self_) == MachineState::kRetired; }
  // These take the place of receive() and tick() once it has.
  void receive_in_retirement(MachineId from, const Datagram& datagram);
  void announce_retirement(Time now);
  std::vector<MachineId> unaware_of_retirement() const;

  void send(MachineId to, const Datagram& datagram);
  void flood(const Datagram& datagram);

  Doubts& doubts() { return doubts_; }
  const Roster& roster() const { return roster_; }
  void woke(Time slept, Time now) {
    detector_.woke(slept, now);
    roster_.woke(slept, now);
  }
  void excuse(MachineId machine, Time now) { detector_.excuse(machine, now); }
  // Tells those who may need them. `own` also has the stakes that each of those knows by itself.
  void announce_stakes(const Stakes& stakes, const Stakes& own, Time now);
  void set_path_full(bool is_full) { detector_.set_path_full(is_full); }
  void stop_watching(MachineId machine) { detector_.forget(machine); }
  const Detector& detector() const { return detector_; }
  const MachineSet& electorate() const { return views_.electorate(); }
  const Stalls& stalls() const { return stalls_; }
  const Overlay& overlay() const { return overlay_; }
  bool is_expelled() const { return roster_.final()[self_]; }  // or has retired
  const health::Account& health() const { return health_; }

 private:
  struct Amendment {
    std::uint32_t view;
    std::uint32_t machines;  // before it
    std::vector<std::byte> payload;
    int rounds = 0;
  };

  // The first so many of each.
  struct Seats {
    MachineId machines = 0;
    std::uint32_t returns = 0;

    auto operator<=>(const Seats&) const = default;
  };

  // Those that had come about by some moment.
  struct Losses {
    MachineSet machines;
    std::uint32_t seat_changes = 0;
    std::uint32_t turnover = 0;
    Fellows fellows;  // of the machine that had followed them
  };

  void receive_heartbeat(MachineId from, const Heartbeat& heartbeat, Time now);
  void receive_parting(const Parting& parting, Time now);
  void receive_from_parted(MachineId from, const Datagram& datagram, Time now);
  void receive_news(MachineId from, const NewsBatch& batch, Time now);
  void learn_crash(MachineId machine, std::uint32_t from_view, Time now);
  void review_early_crashes(Time now);
  void learn_crashes(const MachineSet& crashed, std::uint32_t from_view, Time now);
  void spread_vote();
  void follow_views(Time now, Age age = Age::kFresh);
  void follow_machine_changes(const WorldChanges& changes, Time now);
  void follow_removals(Time now);
  void follow_own_removal();
  void record(const View& entered, Time now);
  void keep(Amendment amendment);
  void grow(Time now);
  NewsBatch next_news(MachineId to);
  void review(Time now);
  void take_turn(Time now);
  void send_heartbeat(const Overlay::Contact& turn, Time now);
  void transmit(MachineId to, Bytes payload);
  void send_news(MachineId to);
  void send_news_ahead_of(const Datagram& datagram, MachineId to);
  void send_views_after(std::uint32_t known, MachineId to);
  void send_bundles(std::size_t next, MachineId to);
  View view() const;
  WorldId family_of(const NewsItem& item) const;
  void forget_failures(const std::vector<WorldEnd>& ends);
  bool is_obsolete(const NewsItem& item) const;
  bool is_passing(const NewsItem& item) const;
  void receive_round(MachineId from, const Round& round);
  void spread_round(MachineId to);
  void send_round(MachineId to);
  bool may_change_seat(const SeatWish& wish) const;
  void change_seat(MachineId machine, Time now);
  void wish_for_seats(Time now);
  MachineSet missed_by(MachineId machine) const;
  MachineSet seated_but(const MachineSet& lost) const;
  bool may_have_all_of_a_list(MachineSet lost) const;
  bool may_have_only_list(MachineId machine) const;
  bool are_all_lists_heard(Time now) const;
  std::optional<MachineId> next_absentee(Time now) const;
  void follow_rest(MachineId machine, const Heartbeat& heartbeat);
  MachineSet unseated() const;
  MachineSet losses_since(const Losses& known) const;
  Seats to_be_established() const;
  bool wants_calm_rounds() const;
  void count_calm_round(Time now);

  Directory& directory_;
  const MachineId self_;
  const Owner owner_;
  Detector detector_;
  Overlay overlay_;
  Stalls stalls_;
  health::Account health_;
  Views views_;
  Roster roster_;
  Doubts doubts_{self_, detector_, views_, roster_};
  News news_;
  Rounds rounds_{self_};
  Seats established_{static_cast<MachineId>(directory_.start().machines.size())};
  std::array<std::size_t, 6> known_in_round_{};  // of machines, in the last that it joined
  int calm_rounds_ = 0;                          // in a row in which that was the same
  Losses written_off_;
  bool has_checkpoints_ = false;        // the job
  bool is_told_aside_ = false;          // and has yet to enter a view that says so
  std::uint32_t own_lists_rested_ = 0;  // see Heartbeat
  Fellows own_fellows_;
  std::map<MachineId, Losses> lists_rested_;  // after which each neighbour's last had
  std::map<MachineId, Time> returned_at_;
  std::map<MachineId, std::uint32_t> fences_;
  std::map<MachineId, std::uint32_t> early_crashes_;  // and the view from which each counts
  std::uint32_t placed_in_ = 0;
  std::uint32_t followed_view_ = 0;
  std::deque<Amendment> amendments_;  // that some member may lack
  std::size_t amendments_made_ = 0;
  Time ends_wished_at_{};  // or the last was granted
  int flushes_ = 0;        // since the last tick
  int missed_views_ = 0;   // likewise
  Time next_quick_reply_ = Time::min();
  std::minstd_rand random_;

  struct Retirement {
    bool was_wished = false;
    std::uint32_t shared_news = 0;  // of its log, that the sender of the latest heartbeat had
    MachineId last_asked = 0;
    std::set<MachineId> aware;
    Time announce_at = Time::min();
  };
  Retirement retirement_;
};

}  // namespace tidelock::protocol::cluster
