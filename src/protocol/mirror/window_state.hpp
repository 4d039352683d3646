// All of a mirrored window that is replicated: its bytes, an ordinary Server with its locks and
// reports, and the streams to and from each machine. So a new host goes on in the middle of an
// epoch. Whatever the server learns, even the time, comes in an entry.
#pragma once

#include "protocol/mirror/replica.hpp"
#include "protocol/mirror/stream.hpp"
#include "protocol/mirror/window_bytes.hpp"
#include "protocol/rma/server.hpp"

namespace tidelock::protocol::mirror {

// The server's name for the window, in place of each handle's own.
inline constexpr ContextId kContext = 1;

struct Entry {
  enum class What : std::uint32_t {
    kTick,
    kRequests,       // of the machine; followed by its records
    kFence,          // the rank has failed, and its last records may be on their way
    kRankLost,       // they have not come
    kSilence,        // of the machine
    kMachineFailed,  // with all its ranks
    kImageBegins,    // of an earlier job's
    kImagePart,      // followed by bytes of its file
    kImageEnds,
    kWritten,  // followed by a Written
  };

  What what{};
  MachineId machine = 0;
  std::uint64_t rank = 0;  // on that machine
  Requests requests;
  Time time{};                 // rises with each entry, and stands still during a takeover
  std::uint64_t answered = 0;  // as in WindowState, to show a copy that has gone astray
};

// The end of an attempt to write an image, or of a look at the last one.
struct Written {
  enum class Effect : std::uint64_t {
    kNone,
    kSettles,  // those changes are on disk
    kGivesUp,  // they get no other attempt
    kUndoes,   // the last image may be gone
  };

  std::uint64_t changes = 0;  // these three as they were when it began
  Time time{};
  std::uint32_t syncs = 0;
  wire::MirrorOutcome outcome{};
  Effect effect{};
  std::uint64_t serial = 0;  // of the image that is listed now
};

class WindowState final : public Replica::State, Server::Host {
 public:
  // Only the host's listens, and only to its own entries.
  class Listener {
   public:
    virtual void session_changed(MachineId machine, bool has_answers) = 0;
    // The server wants an echo of a stamp that is no older than `needed`.
    virtual void ask_for_echo(MachineId machine, Time needed) = 0;
    virtual void lock_event(const LockEvent& event) = 0;

   protected:
    ~Listener() = default;
  };

  struct Session {
    Position taken = 0;
    Stream answers;
    Time echo = kLongAgo;
    bool has_spoken = false;  // since its last silence
  };

  struct User {
    MachineId machine = 0;
    std::optional<Time> fenced_at;
    bool is_lost = false;
  };

  struct Storage {
    bool has_folder = false;
    bool awaits_image = false;
  };

  WindowState(Rank target, Time hold_limit, Storage storage);

  void apply(Bytes bytes) override;
  void renew() override;
  void write_snapshot(Buffer& snapshot) override;
  void read_snapshot(Bytes snapshot) override;

  Time time() const { return time_; }
  std::uint64_t answered() const { return answered_; }  // bytes, to all machines
  Bytes bytes() const { return bytes_.all(); }
  bool wants_tick() const { return server_->wants_tick() || server_->busy(); }
  const std::map<MachineId, Session>& sessions() const { return sessions_; }
  const std::map<Rank, User>& users() const { return users_; }

  TargetSnapshot describe_lock();
  bool awaits_image() const { return storage_.awaits_image; }
  std::uint64_t changes() const { return changes_; }
  bool is_unwritten() const override { return storage_.has_folder && changes_ != changes_written_; }
  bool has_given_up() const { return has_given_up_; }
  Time unwritten_since() const { return unwritten_since_; }
  std::uint64_t last_image() const { return last_image_; }  // its serial; 0 for an earlier job's
  std::uint32_t syncs() const { return static_cast<std::uint32_t>(syncs_.size()); }  // that wait
  Buffer make_image(std::string_view name);

  Listener* listener = nullptr;

 private:
  struct Sync {
    Rank rank = 0;
    std::uint64_t call = 0;
  };

  // What one holder has replaced since its last flush, if it was the only one all along.
  struct Undo {
    std::optional<std::pair<Rank, wire::EpochId>> owner;
    std::vector<Run> runs;
    Buffer bytes;
  };

  std::byte* send(const wire::Header& header) override;
  void depend_on(Rank origin) override;
  void lock_event(const LockEvent& event) override;
  Time lease_time() override { return time_; }
  bool has_room(Rank /*origin*/, std::uint64_t& /*place*/) override { return true; }
  Time wanted_at(Rank origin, Time needed) override;
  bool leased(Rank /*origin*/) override { return true; }  // no request is ever given up
  Aliases& aliases() override { return no_aliases_; }

  void act_on(const Entry& entry, Bytes bytes);
  void take_requests(MachineId machine, const Requests& requests, Bytes records);
  void take_request(MachineId machine, const wire::Record& record);
  void lose_machine(MachineId machine, Cause cause);
  void finish_work();
  void start_server();
  void archive(Archive& io);

  // window_image.cpp
  void note_change();
  void keep_old_bytes(std::span<const Run> runs);
  void load_image();
  void note_written(const Written& written);

  const Rank target_;
  const Time hold_limit_;
  Time time_{};
  std::uint64_t answered_ = 0;
  std::uint64_t deliveries_ = 0;
  std::map<MachineId, Session> sessions_;
  std::map<Rank, User> users_;

  Storage storage_;
  Buffer incoming_;            // an image
  std::uint64_t changes_ = 0;  // after which an image might differ
  std::uint64_t changes_written_ = 0;
  Time unwritten_since_{};
  std::uint64_t last_image_ = 0;
  bool has_given_up_ = false;
  std::vector<Sync> syncs_;
  Undo undo_;  // no answer depends on it, so a snapshot leaves it out

  WindowBytes bytes_;
  Aliases no_aliases_{[] {}};
  std::unique_ptr<Server> server_;
  Buffer nowhere_;  // takes the answers to ranks that have ended
};

}  // namespace tidelock::protocol::mirror
