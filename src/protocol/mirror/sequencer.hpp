// The host of a mirrored window, for one reign. It puts requests, failures and the time into the
// log, and lets each answer go once the batch that led to it is committed.
#pragma once

#include "protocol/mirror/choice.hpp"
#include "protocol/mirror/host.hpp"
#include "protocol/mirror/window_state.hpp"

namespace tidelock::protocol::mirror {

class Sequencer final : WindowState::Listener {
 public:
  struct Surroundings {
    Host& host;
    Post& post;
    const Choice& machines;
    Budget& images;
    const Time& now;  // the running time
    // Also true of a local rank that is dying.
    std::function<bool(Rank)> has_failed;
    std::function<void(Id)> wake;  // after the disk has answered
  };

  Sequencer(const Surroundings& around, Replica& replica, WindowState& state, Id id, Reign reign,
            const Placement& placement);
  ~Sequencer() { state_.listener = nullptr; }
  Sequencer(const Sequencer&) = delete;
  Sequencer& operator=(const Sequencer&) = delete;

  void receive(MachineId from, Bytes body);
  void receive(MachineId from, const Demand& demand);
  void follow_machines();
  void tick();
  // A tick would do nothing, unless a rank has failed.
  bool is_at_rest() const;
  void flush();
  // An earlier job has left an image that cannot be read, so the window is lost.
  bool is_unreadable() const { return is_unreadable_; }
  // The catalog lists its drop, whose caller may not have lived to finish that.
  bool is_dropped() const { return is_dropped_; }
  // Asks the catalog whether it does.
  void look_for_drop();

 private:
  // What one machine may be told, and has been.
  struct Outlet {
    Position answers = 0;
    Position taken = 0;
    Position answers_sent = 0;
    Position taken_sent = 0;
    Time asked_at = kLongAgo;  // for an echo
    bool wants_echo = false;
    bool is_changed = false;  // by the entry that is being applied
  };

  // The same, once a batch is committed.
  struct Mark {
    Index batch;
    MachineId machine;
    Position answers;
    Position taken;
  };

  struct Write {
    Written covers;
    Index batch = 0;
    bool is_last = false;  // of the job
    bool has_begun = false;
    std::shared_ptr<Buffer> image;  // null if the last one will do, and once it has begun
  };

  void session_changed(MachineId machine, bool has_answers) override;
  void ask_for_echo(MachineId machine, Time needed) override;
  void lock_event(const LockEvent& event) override;

  void append(Entry entry, Bytes records = {});
  void fence(Rank rank, MachineId machine);
  void follow_failures();
  void send(MachineId to);

  // writing.cpp
  void read_image();
  void follow_writes();
  void ask_cataloguer(ImageRequest request, CatalogResult then);
  void catalog_write(ImageRequest::Verb verb, std::uint64_t bytes);
  void end_write(wire::MirrorOutcome outcome);
  void log_write(wire::MirrorOutcome outcome);
  void on_disk(DiskTask task, DiskResult then);

  const Surroundings& around_;
  Replica& replica_;
  WindowState& state_;
  const Id id_;
  const Reign reign_;
  const std::string name_;
  const wire::MirrorUse use_;

  Time appended_at_;  // the running time
  std::optional<std::uint64_t> failures_;
  std::set<Rank> awaited_;  // that are fenced, for their last records
  std::map<MachineId, Outlet> outlets_;
  std::vector<MachineId> changed_;
  std::deque<Mark> marks_;
  Index last_ = 0;           // the batch of the last entry
  Index awaited_batch_ = 0;  // the last that somebody waits for
  bool has_answers_ = false;
  std::set<MachineId> due_;
  std::set<MachineId> owed_;  // only word of what was taken, which can wait for a tick
  std::set<MachineId> busy_;  // whose further requests wait for that word

  std::vector<std::pair<MachineId, std::vector<std::byte>>> early_;  // requests, before the image
  bool is_unreadable_ = false;
  bool is_dropped_ = false;
  std::optional<Time> write_at_;  // none while all is written
  std::optional<Write> write_;
  bool has_failed_to_write_ = false;
  const std::shared_ptr<bool> life_ = std::make_shared<bool>();
};

}  // namespace tidelock::protocol::mirror
