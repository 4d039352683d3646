#include "launch/agent/uplink.hpp"

#include <fcntl.h>

#include "base/clock.hpp"
#include "base/format.hpp"
#include "launch/system/process_state.hpp"

namespace tidelock::launch {
namespace {

constexpr std::size_t kWindowBytes = 1 << 20;
constexpr std::size_t kBytesPerRecord = 256;  // about

std::optional<Cipher> cipher_for(const Plan& plan, MachineId self) {
  if (plan.hosts[self].local) return std::nullopt;
  return Cipher(plan.key, Cipher::Side::kCaller);
}

}  // namespace

Uplink::Uplink(const Plan& plan, MachineId self, engine::Poller& poller, const RunningClock& clock,
               Fd socket, Channel::Handlers handlers)
    : plan_(plan),
      self_(self),
      clock_(clock),
      handlers_(std::move(handlers)),
      channel_(poller, std::move(socket),
               {[this](const auto& type, const auto& message) { on_message(type, message); },
                handlers_.lost},
               cipher_for(plan, self)) {}

void Uplink::send(std::string_view type, Json message) { channel_.send(type, std::move(message)); }

void Uplink::publish(const std::string& type, Json message) {
  if (!attended()) {
    write_unacknowledged();
    return own_transcript().show(type, message);
  }
  const std::size_t bytes =
      type == "output" ? kBytesPerRecord + message["text"].get_ref<const std::string&>().size()
                       : kBytesPerRecord * message["records"].size();
  channel_.send(type, message);
  ++published_;
  unacknowledged_bytes_ += bytes;
  unacknowledged_.push_back({type, std::move(message), bytes});
}

bool Uplink::has_room() {
  if (attended()) return unacknowledged_bytes_ < kWindowBytes;
  return !transcript_ || transcript_->console().has_room();
}

void Uplink::on_message(const std::string& type, const Json& message) {
  last_heard_ = clock_.running();
  if (std::exchange(silent_, false) && transcript_ && !is_local()) channel_.send("resumed");
  if (type != "beat") return handlers_.message(type, message);
  const std::uint64_t outstanding = published_ - message.at("shown").get<std::uint64_t>();
  for (; unacknowledged_.size() > outstanding; unacknowledged_.pop_front()) {
    unacknowledged_bytes_ -= unacknowledged_.front().bytes;
  }
}

bool Uplink::launcher_is_silent() const {
  if (!channel_.is_open() || clock_.running() - last_heard_ <= kSilentAfter) return false;
  if (!is_local()) return true;
  const auto sight = ProcessProbe(parent_).look();  // on a crowded host it may merely be slow
  return sight && sight->halt != Halt::kNone;
}

void Uplink::tick() {
  const Time now = clock_.running();
  silent_ = launcher_is_silent();
  if (now >= next_beat_ && channel_.unsent_bytes() == 0) {
    channel_.send("beat");
    next_beat_ = now + kBeatInterval;
  }
  if (!attended()) write_unacknowledged();
  if (transcript_) transcript_->tick(read_clock());
}

// The launcher may have shown some of it, and a line twice is better than a line lost.
void Uplink::write_unacknowledged() {
  if (may_answer()) return;
  for (; !unacknowledged_.empty(); unacknowledged_.pop_front()) {
    own_transcript().show(unacknowledged_.front().type, unacknowledged_.front().message);
  }
  unacknowledged_bytes_ = 0;
}

void Uplink::conclude_alone(const Json& outcome) {
  write_unacknowledged();
  if (outcome.value("first_live", false)) own_transcript().show_outcome(outcome);
  transcript_.reset();
}

Transcript& Uplink::own_transcript() {
  if (transcript_) return *transcript_;
  // On another host the standard descriptors lead back to the launcher. Here they cannot be
  // written, which sends everything to the spool file.
  if (!is_local()) {
    const Fd unwritable(open("/dev/null", O_RDONLY | O_CLOEXEC));
    for (const int stream : {STDOUT_FILENO, STDERR_FILENO}) dup2(unwritable.get(), stream);
  }
  const std::string name = formatted("tidelock-{}.{}.out", plan_.job_id(), plan_.hosts[self_].name);
  const Strings spool_paths{plan_.programs[0].directory + "/" + name, "/tmp/" + name};
  Fd events_file;
  try {
    events_file = open_events_file(plan_.output.events_file);
  } catch (const UserError&) {  // NOLINT(bugprone-empty-catch): the lines are still written
  }
  return transcript_.emplace(plan_, std::move(events_file), spool_paths);
}

}  // namespace tidelock::launch
