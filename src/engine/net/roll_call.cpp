// Each machine calls its parent and children in a tree. Counts of absent machines travel up, and
// once the root's is zero the name of the run travels down.
#include "engine/net/roll_call.hpp"

#include <poll.h>
#include <sodium.h>
#include <sys/socket.h>

#include <algorithm>
#include <stdexcept>

#include "base/clock.hpp"
#include "base/format.hpp"
#include "base/running_clock.hpp"
#include "base/tree.hpp"
#include "engine/net/job_digest.hpp"
#include "engine/net/roll_call_message.hpp"
#include "protocol/timing.hpp"

namespace tidelock::engine {
namespace {

using Message = RollCallMessage;
using Kind = Message::Kind;

constexpr int kFailureCopies = 3;  // nobody stays to repeat a failure that was lost

class RollCall {
 public:
  RollCall(int socket, const Job& job, MachineId self, const Key& job_key, const Launch& launch)
      : socket_(socket),
        job_(job),
        self_(self),
        check_run_(launch.check_run),
        digest_(digest_of(job, launch)) {
    session_.run = launch.run.value_or(Key{});
    session_.job_key = job_key;
    randombytes_buf(session_.nonce.data(), session_.nonce.size());
    if (self != 0) relatives_[tree_parent(self)];
    const auto [first, end] = tree_children(self, job.machines.size());
    for (MachineId child = first; child < end; ++child) relatives_[child];
  }

  Session run(Time limit) {
    Time next_call{};
    while (!started_) {
      if (self_ == 0 && absent_below().count == 0) {
        if (!check_run_) randombytes_buf(session_.run.data(), session_.run.size());
        break;
      }
      if (now_ >= next_call) {
        check_patience(limit);
        for (const auto& [machine, relative] : relatives_) call(machine);
        if (!heard_from_relative_ && now_ >= timing::kAskAroundAfter) ask_around();
        next_call = now_ + timing::kCallEvery;
      }
      wait_and_receive(next_call - now_);
    }
    start_children();
    session_.job_digest = digest_;
    return session_;
  }

 private:
  struct Absent {
    std::uint32_t count = 0;
    std::string names;
  };

  struct Relative {
    std::optional<Nonce> nonce;  // once it has echoed ours
    Time heard{};
    Absent absent;
    Key run{};  // that it has checked
    std::optional<Time> other_key_since;
  };

  bool is_parent(MachineId machine) const { return self_ != 0 && machine == tree_parent(self_); }
  const std::string& name(MachineId machine) const { return job_.machines[machine].name; }

  void add_absent(Absent& total, MachineId machine, const Relative& relative) const {
    Absent part = relative.absent;
    if (!relative.nonce || (relative.run != session_.run && part.count == 0)) {
      part = {1, name(machine) + (relative.other_key_since ? " (its key differs)" : "")};
    }
    if (part.count == 0) return;
    total.names += (total.count == 0 ? "" : ", ") + part.names;
    total.count += part.count;
  }

  Absent absent_below() const {
    Absent total;
    for (const auto& [machine, relative] : relatives_) {
      if (!is_parent(machine)) add_absent(total, machine, relative);
    }
    return total;
  }

  // A parent's list covers the whole job.
  Absent absent_anywhere() const {
    Absent total;
    if (self_ != 0) add_absent(total, tree_parent(self_), relatives_.at(tree_parent(self_)));
    return total.count == 0 ? absent_below() : total;
  }

  Message message_to(MachineId machine, Kind kind, const Nonce& echo) const {
    Message message{.kind = kind, .from = self_, .to = machine, .nonce = session_.nonce};
    message.echo = echo;
    message.job_digest = digest_;
    message.run = session_.run;
    set_text(message.version, TIDELOCK_VERSION);
    if (kind == Kind::kCall) {
      const Absent absent = is_parent(machine) ? absent_below() : absent_anywhere();
      message.absent = absent.count;
      set_text(message.text, absent.names);
    }
    return message;
  }

  void send(const Message& message, const Address& to) const {
    prove_and_send(socket_, message, to, session_.job_key);
  }

  void call(MachineId machine) const {
    send(message_to(machine, Kind::kCall, relatives_.at(machine).nonce.value_or(Nonce{})),
         job_.machines[machine].address);
  }

  // A job cannot have counted a machine that has heard from no relative. So if another machine says
  // that the job is running, this one is a replacement whose relatives have died.
  void ask_around() {
    const auto others = static_cast<MachineId>(job_.machines.size() - 1);
    const MachineId machine = (self_ + 1 + asked_++ % others) % (others + 1);
    send(message_to(machine, Kind::kCall, Nonce{}), job_.machines[machine].address);
  }

  void start_children() {
    for (const auto& [machine, relative] : relatives_) {
      session_.relatives[machine] = relative.nonce.value_or(Nonce{});
      if (is_parent(machine)) continue;
      send(message_to(machine, Kind::kStart, session_.relatives[machine]),
           job_.machines[machine].address);
    }
  }

  void send_failure(MachineId machine, const Nonce& echo, const Address& to,
                    const std::string& reason) const {
    Message failure = message_to(machine, Kind::kFailure, echo);
    set_text(failure.text, reason);
    for (int copy = 0; copy < kFailureCopies; ++copy) send(failure, to);
  }

  [[noreturn]] void fail(const std::string& reason) const {
    for (const auto& [machine, relative] : relatives_) {
      if (!relative.nonce) continue;
      send_failure(machine, *relative.nonce, job_.machines[machine].address, reason);
    }
    throw std::runtime_error(reason);
  }

  void check_patience(Time limit) const {
    for (const auto& [machine, relative] : relatives_) {
      if (relative.nonce && now_ - relative.heard > timing::kRollCallSilence) {
        fail(formatted("{} stopped answering while the job was starting", name(machine)));
      }
      // Only the child gives up, so that a stranger with another key cannot end the whole job.
      if (is_parent(machine) && !relative.nonce && relative.other_key_since &&
          now_ - *relative.other_key_since > timing::kBadKeyPatience) {
        fail(formatted("{} and {} have different keys: give every host the same key file",
                       name(self_), name(machine)));
      }
    }
    if (now_ < limit) return;
    const Absent absent = absent_anywhere();
    fail(formatted("the job did not form within {:g} s: no answer from {}",
                   std::chrono::duration<double>(limit).count(),
                   absent.count == 0 ? name(tree_parent(self_)) : absent.names));
  }

  void wait_and_receive(Time wait) {
    pollfd readable{.fd = socket_, .events = POLLIN};
    poll(&readable, 1,
         static_cast<int>(std::chrono::ceil<std::chrono::milliseconds>(wait).count()));
    std::array<std::byte, sizeof(Message) + 1> buffer;
    SocketAddress source;
    const ssize_t size =
        recvfrom(socket_, buffer.data(), buffer.size(), MSG_DONTWAIT, source.get(), &source.size);
    if (size > 0) {
      const auto message = parse_roll_call_message(Bytes(buffer).first(size));
      if (message) receive(*message, address_of(source.get()));
    }
    clock_.advance();
    now_ = clock_.running();
  }

  void receive(const Message& message, const Address& source) {
    if (!is_proved(message, session_.job_key)) return receive_unproved(message, source);
    heard_from_relative_ |= relatives_.contains(message.from);
    if (message.echo != session_.nonce) {
      if (message.kind != Kind::kCall) return;
      return send(message_to(message.from, Kind::kCall, message.nonce), source);
    }
    if (message.kind == Kind::kFailure) fail(text_of(message.text));
    if (message.kind == Kind::kCall) check_same_job(message, source);
    const auto relative = relatives_.find(message.from);
    if (message.to != self_ || relative == relatives_.end()) return;
    if (message.kind == Kind::kCall) {
      receive_call(message, relative->second);
    } else if (message.kind == Kind::kStart && is_parent(message.from)) {
      relative->second.nonce = message.nonce;
      session_.run = message.run;
      started_ = true;
    }
  }

  void receive_unproved(const Message& message, const Address& source) {
    if (message.kind == Kind::kCall) {
      send(Message{.kind = Kind::kBadKey, .from = self_, .to = message.from, .echo = message.nonce},
           source);
    }
    const auto relative = relatives_.find(message.from);
    if (relative == relatives_.end() || relative->second.other_key_since) return;
    const bool answers_us = message.kind == Kind::kBadKey && message.echo == session_.nonce;
    if (answers_us || !is_parent(message.from)) relative->second.other_key_since = now_;
  }

  void check_same_job(const Message& message, const Address& source) const {
    const std::string other = message.from < job_.machines.size() ? name(message.from) : "a host";
    std::string reason;
    if (text_of(message.version) != TIDELOCK_VERSION) {
      reason = formatted("{} runs Tidelock version {}, but {} runs version {}", other,
                         text_of(message.version), name(self_), TIDELOCK_VERSION);
    } else if (const char* aspect = differing_aspect(digest_, message.job_digest)) {
      reason = formatted("{} and {} were given different jobs: their {} differ", other, name(self_),
                         aspect);
    } else {
      return;
    }
    send_failure(message.from, message.nonce, source, reason);
    fail(reason);
  }

  void receive_call(const Message& message, Relative& relative) {
    fill_unknown_aspects(digest_, message.job_digest);
    const bool was_complete = absent_below().count == 0;
    const bool is_new = relative.nonce != message.nonce;
    relative = {message.nonce, now_, {message.absent, text_of(message.text)}, message.run};
    if (check_run_ && is_parent(message.from) && message.run != Key{} &&
        message.run != session_.run)
      return adopt_run(message.run);
    if (is_new) call(message.from);
    if (self_ != 0 && !was_complete && absent_below().count == 0) call(tree_parent(self_));
  }

  void adopt_run(const Key& run) {
    try {
      check_run_(run);
    } catch (const std::runtime_error& error) {
      fail(error.what());
    }
    session_.run = run;
    for (const auto& [machine, relative] : relatives_) call(machine);
  }

  const int socket_;
  const Job& job_;
  const MachineId self_;
  const std::function<void(const Key&)> check_run_;
  Key digest_;
  std::map<MachineId, Relative> relatives_;
  Session session_;
  RunningClock clock_{read_clock, 2 * timing::kCallEvery};
  Time now_{};
  MachineId asked_ = 0;
  bool heard_from_relative_ = false;
  bool started_ = false;
};

}  // namespace

Session roll_call(int datagram_socket, const Job& job, MachineId self, const Key& job_key,
                  Time limit, const Launch& launch) {
  if (sodium_init() < 0) throw std::runtime_error("cannot initialise libsodium");
  return RollCall(datagram_socket, job, self, job_key, launch).run(limit);
}

}  // namespace tidelock::engine
