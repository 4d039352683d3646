// The mirrored windows of a job, as one machine has them: it knows where each is, sends its ranks'
// requests there, and holds copies of some. No I/O. docs/internals/mirror-design.md has the whole
// picture.
#pragma once

#include "protocol/mirror/pings.hpp"
#include "protocol/mirror/sender.hpp"
#include "protocol/mirror/sequencer.hpp"
#include "wire/mirror.hpp"

namespace tidelock::protocol::mirror {

class Mirrors final : Post {
 public:
  // `now` is the running time, which the host keeps current.
  Mirrors(const Directory& directory, MachineId self, Host& host, const Time& now);

  // Each that a view has, in order.
  void placed(const Placement& placement, std::uint32_t view);
  void fenced(std::uint32_t view);
  // Writes may have been saved under any name, by machines that have all crashed.
  void placements_lost();
  void machine_changed(MachineId machine, MachineState state);
  void health_changed(MachineId machine, const MachineHealth& health);
  void machine_joined() { is_review_due_ = true; }

  // These two return false if no rank may send the record.
  bool call(const wire::Record& record);
  bool request(const wire::Record& record);
  bool is_user(Rank rank) const { return used_by_.contains(rank); }
  // Follows all that the rank has published.
  void user_changed(Rank rank, wire::Condition condition);

  void receive(MachineId from, const wire::Record& note);
  void tick();
  // Sends what the other calls have led to. It must soon follow them.
  void flush();
  bool needs_flush() const { return !due_.empty() || is_review_due_ || have_wishes_changed_; }

  void describe(Snapshot& snapshot) const;
  void for_each_copy(wire::MirrorUse use,
                     const std::function<void(const Placement&, Bytes)>& visit) const;
  // No copy here is needed any more, or none can be moved.
  bool is_drained() const;

 private:
  struct Copy {
    Copy(Post& post, Budget& snapshots, Id id, MachineId self, Time hold_limit,
         WindowState::Storage storage)
        : state(wire::kFirstMirror + id, hold_limit, storage),
          replica(state, post, snapshots, id, self) {}

    WindowState state;
    Replica replica;
    std::optional<Sequencer> sequencer;
  };

  // What this machine has to say about a window and the checkpoint folder.
  struct Standing {
    bool is_unwritten = false;
    bool is_lost = false;
    bool is_told_here = false;

    bool operator==(const Standing&) const = default;
  };

  struct Window {
    bool is_held() const { return placement.is_held(); }
    bool is_held_by(MachineId id) const { return std::ranges::count(placement.holders, id) > 0; }

    Id id = 0;
    Placement placement;
    Reign reign = 0;
    bool is_at_risk = false;    // it has lost a copy, which is yet to be made again
    bool may_be_stale = false;  // since placements were lost, its name has not been found lost
    std::uint32_t fence = 0;  // the view without which a machine could serve an old copy, or zeros
    std::optional<Time> deposed_at;  // as the host, not long ago
    bool is_due = false;             // for a flush
    // It gets no ticks until something happens to it. These machines are watched meanwhile.
    std::optional<std::vector<MachineId>> rests_with;
    bool is_dropped_on_disk = false;  // which decides it
    Standing standing;                // as the record of unwritten names has it
    // Of its oldest change that the folder lacks: by the window's time, and by this machine's.
    std::pair<Time, Time> unwritten_since{Time::min(), {}};
    std::unique_ptr<Sender> sender;
    std::unique_ptr<Copy> copy;
  };

  struct Call {
    Rank rank = 0;
    wire::MirrorCall asked;
    std::optional<Id> dropped;              // the window that it found
    std::optional<Placement> wish;          // but for its holders
    std::optional<std::uint64_t> dropping;  // the number in the catalog whose drop it has asked for
  };

  using Stored = std::map<std::string, disk::ListedImage, std::less<>>;

  std::byte* space_for(MachineId to, const wire::Header& header) override;

  Window* find(std::string_view name);
  Window* find(Rank target);
  void mark(Window& window);
  void wake(Window& window);
  std::vector<MachineId> partners_of(const Window& window) const;
  void tick(Window& window);
  bool are_holders_gone(const Window& window) const;
  void note_standing(Window& window);

  // moves.cpp
  void follow(Window& window, const Placement& next);
  bool await_fence(const Window& window);
  void end(Window& window);
  void make_copy(Window& window);
  void drop_copy(Window& window);
  // Tells of its placement, or else as CheckpointEvent does of copies.
  void announce(const Window& window, std::optional<int> copies = {});
  void review(Window& window);
  std::optional<Choice::Machines> next_holders(Window& window);
  std::optional<Choice::Machines> review_as_host(Window& window);

  // calls.cpp
  void serve_calls();
  bool serve(Call& call);
  bool serve_unplaced(Call& call, Version next);
  void open(const Call& call, Window& window);
  void answer(const Call& call, wire::MirrorOutcome outcome, Rank target = 0);
  wire::MirrorOutcome report(const disk::FileError& error);
  void list_folder();
  void list_tasks(const Call& call, wire::MirrorUse use);
  void list_stored_tasks(const Call& call);
  bool drop_on_disk(Call& call, const Window* window);
  void ask_for_drop(const std::string& name, std::uint64_t number);
  void send_wishes();

  const Directory& directory_;
  const MachineId self_;
  Host& host_;
  Choice machines_{directory_};
  Pings pings_;
  Budget snapshots_;
  Budget images_;
  const Sequencer::Surroundings around_;
  bool is_out_ = false;  // of the job, or of its majority, for good
  bool has_lost_placements_ = false;
  std::uint32_t fence_wanted_ = 0;
  std::uint32_t fence_ = 0;
  std::set<Id> unfenced_;  // that wait for more

  std::deque<Window> windows_;
  std::map<std::string, Id, std::less<>> by_name_;     // the latest
  std::set<Id> in_use_;                                // with a sender or a copy
  std::set<Id> awake_;                                 // the others rest
  std::map<MachineId, std::size_t> partners_at_rest_;  // and of how many windows
  std::optional<std::uint64_t> failures_;  // that hosts at rest have followed, if there may be any
  std::map<Rank, std::set<Id>> used_by_;
  std::vector<Call> calls_;
  std::optional<Stored> stored_;              // by earlier jobs
  std::set<std::string> stored_and_dropped_;  // of those, by this machine
  bool is_listing_ = false;

  std::vector<Id> due_;
  Buffer own_notes_;
  bool is_review_due_ = false;      // of all windows
  std::map<Id, Placement> wishes_;  // other than those of calls
  bool have_wishes_changed_ = false;
  std::vector<Placement> wished_;
};

}  // namespace tidelock::protocol::mirror
