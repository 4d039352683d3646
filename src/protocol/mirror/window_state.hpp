// All of a mirrored window that is replicated: its bytes, an ordinary Server with its locks and
// reports, and the streams to and from each machine. So a new host goes on in the middle of an
// epoch. Whatever the server learns, even the time, comes in an entry.
#pragma once

#include <cstdlib>

#include "protocol/mirror/replica.hpp"
#include "protocol/mirror/stream.hpp"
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
  };

  What what{};
  MachineId machine = 0;
  std::uint64_t rank = 0;  // on that machine
  Requests requests;
  Time time{};                 // rises with each entry, and stands still during a takeover
  std::uint64_t answered = 0;  // as in WindowState, to show a copy that has gone astray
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

  WindowState(Rank target, Time hold_limit);

  void apply(Bytes bytes) override;
  void renew() override;
  void write_snapshot(Buffer& snapshot) override;
  void read_snapshot(Bytes snapshot) override;

  Time time() const { return time_; }
  std::uint64_t answered() const { return answered_; }  // bytes, to all machines
  Bytes bytes() const { return {bytes_.get(), static_cast<std::size_t>(size_)}; }
  bool wants_tick() const { return server_->wants_tick(); }
  const std::map<MachineId, Session>& sessions() const { return sessions_; }
  const std::map<Rank, User>& users() const { return users_; }

  Listener* listener = nullptr;

 private:
  struct Free {
    void operator()(std::byte* bytes) const { std::free(bytes); }
  };

  std::byte* send(const wire::Header& header) override;
  void depend_on(Rank origin) override;
  void lock_event(const LockEvent& event) override;
  Time lease_time() override { return time_; }
  bool has_room(Rank /*origin*/, std::uint64_t& /*place*/) override { return true; }
  Time wanted_at(Rank origin, Time needed) override;
  bool leased(Rank /*origin*/) override { return true; }  // no request is ever given up
  Aliases& aliases() override { return no_aliases_; }

  void take_requests(MachineId machine, const Requests& requests, Bytes records);
  void take_request(MachineId machine, const wire::Record& record);
  void lose_machine(MachineId machine, Cause cause);
  void finish_work();
  void resize(std::int64_t size);
  void start_server();
  void archive_all_but_bytes(Archive& io);

  const Rank target_;
  const Time hold_limit_;
  Time time_{};
  std::uint64_t answered_ = 0;
  std::uint64_t deliveries_ = 0;
  std::map<MachineId, Session> sessions_;
  std::map<Rank, User> users_;

  std::unique_ptr<std::byte, Free> bytes_;  // pages of zeros take no memory
  std::int64_t size_ = 0;
  std::int64_t capacity_ = 0;
  Aliases no_aliases_{[] {}};
  std::unique_ptr<Server> server_;
  Buffer nowhere_;  // takes the answers to ranks that have ended
};

}  // namespace tidelock::protocol::mirror
