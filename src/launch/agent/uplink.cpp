#include "launch/agent/uplink.hpp"

#include <fcntl.h>

#include <algorithm>
#include <thread>

#include "base/clock.hpp"
#include "launch/system/files.hpp"
#include "launch/system/process_state.hpp"

namespace tidelock::launch {
namespace {

constexpr std::size_t kBytesPerRecord = 256;   // about
constexpr std::size_t kProbeBytes = 16 << 10;  // more than any packet
// The launcher's host is then taken to be lost, as TCP by itself would take it.
constexpr Time kLongestCut = 900s;
// What a rank's two pipes hold, and as much again that has been read from them.
constexpr std::size_t kBytesPerRank = 256 << 10;

// The launcher holds every agent's window while its reader is slow.
std::size_t window_bytes(const Plan& plan) {
  return std::clamp<std::size_t>((32 << 20) / plan.first_hosts(), 64 << 10, 4 << 20);
}

// How much may be on its way to the spool.
std::size_t spool_window_bytes(const Plan& plan) {
  return std::max<std::size_t>(window_bytes(plan), 1 << 20);
}

}  // namespace

Uplink::Uplink(const Plan& plan, MachineId self, engine::Poller& poller, const RunningClock& clock,
               Fd socket, Handlers handlers)
    : plan_(plan),
      self_(self),
      host_(plan.hosts[self]),
      poller_(poller),
      clock_(clock),
      handlers_(std::move(handlers)),
      spool_({plan.programs[0].directory, "/tmp"}) {
  connect(std::move(socket));
}

void Uplink::reserve_spool(std::size_t ranks) {
  if (!is_local()) spool_.reserve(2 * (spool_window_bytes(plan_) + ranks * kBytesPerRank));
}

void Uplink::connect(Fd socket) {
  channel_.emplace(
      poller_, std::move(socket),
      Channel::Handlers{
          [this](const auto& type, const auto& message) { on_message(type, message); },
          [this](const std::string& why, int error) { on_break(why, error); }},
      is_local() ? std::nullopt : std::optional(Cipher(plan_.remote.key, Cipher::Side::kCaller)));
  channel_->send("hello", {{"machine", self_}});
}

void Uplink::redial() {
  dialled_at_ = clock_.running();
  try {
    connect(start_connecting(plan_.remote.launcher));
  } catch (const std::system_error& error) {
    on_break(error.code().message(), error.code().value());
  }
}

// A firewall that is being reloaded also refuses calls, but not for long.
void Uplink::on_break(const std::string& why, int error) {
  const Time now = clock_.running();
  const bool hung_up = !std::exchange(broken_, true) && error == 0;
  // A launcher that is crowded by strangers drops callers before they have shown the key.
  const bool was_dropped = !was_heard_ && (error == 0 || error == ECONNRESET || error == EPIPE);
  if (was_dropped && !is_local() && now < from_seconds(plan_.limits.start_timeout_s)) return;
  if (std::exchange(probe_, std::nullopt)) probe_lost_ = true;
  if (now - dialled_at_ > 2 * kSilentAfter) last_connected_ = now;  // a dial fails sooner
  if (error != ECONNREFUSED && error != EKEYREJECTED && error != EPROTO) {
    refused_since_.reset();
  } else if (!refused_since_) {
    refused_since_ = now;
  }
  const bool gone = hung_up || is_local() || !job_started_ ||
                    now - refused_since_.value_or(now) > kSilentAfter ||
                    now - last_connected_ > kLongestCut;
  if (!gone || std::exchange(gone_, true)) return;
  spooling_ = true;
  handlers_.launcher_gone(why);
}

void Uplink::send(std::string_view type, Json message) {
  if (broken_) return;
  // Told once it is over, or looks like lasting.
  const bool due = !spooling_ || probe_lost_ || type == "done";
  if (has_spooled_ && due && !is_local()) message["spooled"] = true;
  if (const int error = spool_error()) message["spool_error"] = error;
  channel_->send(type, std::move(message));
}

std::uint64_t Uplink::next_number() {
  if (received_ == published_) last_progress_ = clock_.running();
  return ++published_;
}

// Totals come all the time, and each makes up for the last. So they are not worth a spool, and
// their loss is no lost output.
void Uplink::pass_on_totals(const Json& record) {
  if (plan_.output.events_file.empty()) return;
  const Json message{{"records", Json::array({record})}};
  if (attended()) {
    if (channel_->unsent_bytes() < window_bytes(plan_)) send("events", message);
  } else if (gone_ || transcript_) {
    open_transcript().show("events", message);
  }
}

void Uplink::publish(const std::string& type, Json message) {
  if (type == "events") {
    auto& records = message.at("records").get_ref<Json::array_t&>();
    const auto is_totals = [](const Json& record) {
      return record.at("event") == "time_spent" || record.at("event") == "crews_ended";
    };
    for (const Json& record : records) {
      if (is_totals(record)) pass_on_totals(record);
    }
    std::erase_if(records, is_totals);
    if (records.empty()) return;
  }
  ++taken_;
  if (backlog_.empty() && !launcher_stopped()) return deliver(type, std::move(message));
  backlog_.push({type, std::move(message)});
}

void Uplink::deliver(const std::string& type, Json message) {
  if (!attended()) {
    write_unacknowledged();
    return write_here(delivered_++, type, message);
  }
  const std::size_t bytes =
      type == "output" ? kBytesPerRecord + message["text"].get_ref<const std::string&>().size()
                       : kBytesPerRecord * message["records"].size();
  message["number"] = next_number();
  send(type, message);
  unacknowledged_bytes_ += bytes;
  unacknowledged_.push_back({published_, type, std::move(message), bytes, delivered_++});
}

void Uplink::write_here(std::uint64_t place, const std::string& type, const Json& message) {
  own_transcript().show(type, message);
  unwritten_.emplace_back(place, own_transcript().console().writer().taken());
}

std::uint64_t Uplink::written() const {
  return std::min({delivered_, unacknowledged_.empty() ? delivered_ : unacknowledged_.front().place,
                   unwritten_.empty() ? delivered_ : unwritten_.front().first});
}

void Uplink::expect_silence(bool expected) {
  silence_expected_ = expected;
  last_progress_ = clock_.running();
}

bool Uplink::has_room() {
  return launcher_stopped() ? backlog_.has_room() : backlog_.empty() && can_deliver();
}

bool Uplink::has_backlog() {
  return !backlog_.empty() || (transcript_ && !transcript_->console().idle());
}

bool Uplink::can_deliver() {
  if (launcher_stopped()) return false;
  if (attended()) return unacknowledged_bytes_ < window_bytes(plan_);
  if (!transcript_) return true;
  const Writer& writer = transcript_->console().writer();
  return writer.taken() - writer.written() < spool_window_bytes(plan_);
}

void Uplink::on_message(const std::string& type, const Json& message) {
  last_connected_ = last_heard_ = clock_.running();
  was_heard_ = true;
  job_started_ = job_started_ || type == "start";
  if (std::exchange(broken_, false)) {
    gone_ = false;
    refused_since_.reset();
    for (const Published& kept : unacknowledged_) send(kept.type, kept.message);
    handlers_.reconnected();
  }
  if (type == "beat") return on_beat(message);
  handlers_.message(type, message);
}

void Uplink::on_beat(const Json& beat) {
  if (const std::uint64_t received = beat.at("received"); received > received_) {
    received_ = received;
    last_progress_ = clock_.running();
  }
  const std::uint64_t shown = beat.at("shown");
  for (; !unacknowledged_.empty() && unacknowledged_.front().number <= shown;
       unacknowledged_.pop_front()) {
    unacknowledged_bytes_ -= unacknowledged_.front().bytes;
  }
  if (!spooling_) return;
  // A path may carry beats and still lose large packets, so output waits for proof.
  if (is_local() || (probe_ && received_ >= *probe_)) {
    spooling_ = false;
    probe_.reset();
  } else if (!probe_) {
    probe_ = next_number();
    send("probe", {{"number", *probe_}, {"padding", std::string(kProbeBytes, ' ')}});
  }
}

bool Uplink::nothing_gets_through() const {
  // Before the start a launcher may be suspended unannounced, and TCP tells of a lost one.
  if (silence_expected_ || !job_started_) return false;
  const Time now = clock_.running();
  const bool silent = now - last_heard_ > kSilentAfter;
  if (!is_local()) return silent || (received_ < published_ && now - last_progress_ > kSilentAfter);
  if (!silent) return false;
  const auto sight = ProcessProbe(parent_).look();  // on a crowded host it may merely be slow
  return sight && sight->halt != Halt::kNone;
}

void Uplink::tick() {
  const Time now = clock_.running();
  spooling_ = spooling_ || nothing_gets_through();
  if ((job_started_ || !gone_) && !is_local() && !channel_->is_open() &&
      now - dialled_at_ >= (gone_ ? kSilentAfter : kBeatInterval))
    redial();
  if (now >= next_beat_ && channel_->unsent_bytes() == 0) {
    send("beat");
    next_beat_ = now + kBeatInterval;
  }
  // Without room here, what was sent is better kept for a launcher that is only stopped.
  const bool can_spool = is_local() || spool_.reserved_bytes() >= unacknowledged_bytes_;
  if (!attended() && (can_spool || gone_ || !channel_->host_answers())) write_unacknowledged();
  while (!backlog_.empty() && can_deliver()) {
    Json kept = backlog_.pop();
    deliver(kept.at(0), std::move(kept.at(1)));
  }
  if (!transcript_) return;
  transcript_->tick(read_clock());
  const std::uint64_t written = transcript_->console().writer().written();
  while (!unwritten_.empty() && unwritten_.front().second <= written) unwritten_.pop_front();
}

// The launcher may have shown some of it, and a line twice is better than a line lost.
void Uplink::write_unacknowledged() {
  if (may_answer()) return;
  for (; !unacknowledged_.empty(); unacknowledged_.pop_front()) {
    const Published& kept = unacknowledged_.front();
    write_here(kept.place, kept.type, kept.message);
  }
  unacknowledged_bytes_ = 0;
}

void Uplink::conclude_alone(const Json& outcome) {
  while (transcript_ && !transcript_->console().idle()) std::this_thread::sleep_for(1ms);
  earlier_spool_error_ = spool_error();
  // These are only copies, so that it is no loss if they fail and the launcher returns.
  for (const Published& kept : unacknowledged_) own_transcript().show(kept.type, kept.message);
  if (outcome.value("first_live", false)) own_transcript().show_outcome(outcome);
  transcript_.reset();
}

Transcript& Uplink::own_transcript() {
  has_spooled_ = true;
  return open_transcript();
}

Transcript& Uplink::open_transcript() {
  if (transcript_) return *transcript_;
  // On another host the standard descriptors lead back to the launcher. Here they cannot be
  // written, which sends everything to the spool file.
  if (!is_local()) {
    const Fd unwritable(open("/dev/null", O_RDONLY | O_CLOEXEC));
    for (const int stream : {STDOUT_FILENO, STDERR_FILENO}) dup2(unwritable.get(), stream);
  }
  spool_.set_name(plan_.spool_name(host_.name));
  Fd events_file;
  try {
    events_file = open_events_file(plan_.output.events_file, O_NONBLOCK);
  } catch (const UserError&) {  // NOLINT(bugprone-empty-catch): the lines are still written
  }
  return transcript_.emplace(plan_, std::move(events_file), &spool_);
}

}  // namespace tidelock::launch
