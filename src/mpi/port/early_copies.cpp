#include "mpi/port/early_copies.hpp"

#include <poll.h>

#include "base/clock.hpp"
#include "base/fd.hpp"
#include "mpi/port/listeners.hpp"
#include "mpi/port/news.hpp"
#include "protocol/early/receiver.hpp"
#include "protocol/early/sender.hpp"

namespace tidelock::mpi::port::early_copies {
namespace {

using protocol::early::Sender;
using wire::EarlyHead;
using wire::EarlyStep;
using wire::Kind;

constexpr Time kExpectedFor = protocol::early::kLongestGap + 2ms;
constexpr std::uint64_t kMostUnhurried = wire::Queue::kBytes / 8 * 7;
constexpr int kMostReads = 256;  // in one call, whatever strangers send
constexpr std::size_t kProofBytes = sizeof(std::uint64_t);
using Datagram = wire::EarlyDatagram;

auto& sender = *new Sender;
auto& receiver = *new protocol::early::Receiver;
int own_socket = -1;
Time expected_by{};
std::atomic<bool> has_kept = false;  // a copy that waits only for the lease clock

Sender::Plan plan;  // for the message that is being written
std::optional<wire::Record> writing;
std::uint64_t own_end = 0;        // in the outbox, of the last record that was written here
std::uint64_t other_records = 0;  // how often others have come between

const wire::EarlyTerms& terms() { return channel.page->early; }
Time lease_clock() { return read_clock() + terms().lease_offset.load(); }

bool takes_part() {
  static const bool does = are_possible() && machine_of(channel.rank) < wire::EarlyTerms::kMachines;
  return does;
}

bool has_parted(Rank rank) { return terms().has_parted.at(machine_of(rank)); }

// Without one, messages only take longer.
void open_socket() {
  Fd made = try_datagram_socket(terms().bound_ip);
  if (!made) return;
  channel.mailbox->early_socket.descriptor = own_socket = made.release();
  channel.mailbox->early_socket.port = local_address(own_socket).port;
}

bool has_socket() {
  static bool has_tried = false;
  if (!std::exchange(has_tried, true)) open_socket();
  return own_socket >= 0;
}

void count_other_records() {
  if (std::exchange(own_end, channel.outbox.position()) != channel.outbox.position()) {
    ++other_records;
  }
}

void post_step(Rank to, const EarlyStep& step) {
  count_other_records();
  post(to, step);
  own_end = channel.outbox.position();
}

bool send_datagram(Rank to, Bytes message) {
  alignas(std::uint64_t) Datagram datagram;
  std::byte* text = datagram.data() + kProofBytes;
  const EarlyHead head{
      channel.rank, to, plan.series, plan.index, lease_clock().count(), receiver.receipt_for(to)};
  std::byte* end = std::ranges::copy(message, wire::put(text, head)).out;
  wire::put(datagram.data(), siphash(terms().key, {text, end}));
  return send_to(own_socket, datagram.data(), end - datagram.data(), plan.address) > 0;
}

// The engine may be reading the record, and either kind will do.
void mark_as_taken(std::uint64_t position) {
  if (channel.outbox.position() > position + wire::Queue::kBytes) return;  // its space is reused
  auto* header = reinterpret_cast<wire::Header*>(channel.mailbox->outbox.at(position));
  std::atomic_ref(header->kind).store(Kind::kTakenMessage, std::memory_order_relaxed);
}

// Returns whether the outbox has enough without the worker, whose waking would hold up the job.
bool make_room() {
  const auto has_room = [] { return channel.outbox.position() - channel.hurried < kMostUnhurried; };
  if (has_room()) return true;
  channel.hurried = std::max(channel.hurried, channel.outbox.withdraw_oldest(Kind::kTakenMessage));
  return has_room();
}

// Returns whether it is the next of its series. One that the engine has read came before the
// partings that follow it in the inbox.
bool keep(Bytes datagram, bool is_from_engine) try {
  const auto proof = wire::take<std::uint64_t>(datagram);
  if (proof != siphash(terms().key, datagram)) return false;
  const auto head = wire::take<EarlyHead>(datagram);
  if (!head || head->destination != channel.rank || head->source >= ranks_so_far()) return false;
  if (!is_from_engine && (has_parted(head->source) || has_parted(channel.rank))) return false;
  sender.confirmed(head->source, head->receipt, mark_as_taken);
  return receiver.arrived(*head, datagram);
} catch (const std::bad_alloc&) {
  return false;
}

// Until it is empty, or `is_enough` once the next copy of some series has come.
void read_socket(auto is_enough) {
  for (int reads = 0; reads < kMostReads; ++reads) {
    Datagram datagram;
    const ssize_t size = recv(own_socket, datagram.data(), datagram.size(), MSG_DONTWAIT);
    if (size < 0 || (keep(Bytes(datagram).first(size), false) && is_enough())) return;
  }
}

void expect_more() { expected_by = read_clock() + kExpectedFor; }

void take(Rank source, Bytes message) {
  spread_news();
  listeners.messages->on_message(source, message);
  expect_more();
  end_burst();
}

bool take_copy(Rank source, Bytes message) try {
  take(source, message);
  return true;
} catch (const NoRoom&) {
  return false;
}

void answer(Rank to, bool is_heard) {
  post_step(to, {is_heard ? EarlyStep::What::kHeard : EarlyStep::What::kNotHeard,
                 channel.mailbox->early_socket.port, terms().own_ip});
  hurry();
}

void handle_step(Rank source, const EarlyStep& step) {
  if (step.what == EarlyStep::What::kSeries) {
    receiver.begin_series(source, step.series);
    expect_more();
  } else if (step.what != EarlyStep::What::kAsk) {
    sender.answered(source, {step.ip, static_cast<std::uint16_t>(step.port)},
                    step.what == EarlyStep::What::kHeard, read_clock());
  } else if (takes_part() && has_socket() && channel.mailbox->early_socket.is_shared != 0) {
    read_socket([] { return false; });
    try {
      if (const auto is_heard = receiver.asked(source, failed)) answer(source, *is_heard);
    } catch (const std::bad_alloc&) {
      return;  // it will ask again
    }
  }
}

void handle_message(Rank source, Bytes message) {
  if (receiver.has_taken(source, wire::take<std::uint64_t>(message).value())) return;
  const auto has_copy = [&] { return receiver.has_copy_of_next(source); };
  if (!has_copy()) read_socket(has_copy);  // or it would count as lost
  take(source, message);
  if (receiver.pass_next(source)) answer(source, false);
}

void handle_parting(MachineId machine) {
  const auto is_meant = [&](Rank rank) {
    return machine_of(rank) == machine || machine_of(channel.rank) == machine;
  };
  receiver.part_from(is_meant, lease_clock(), take_copy);
}

Sender::Plan plan_for(Rank destination, std::size_t bytes) try {
  if (!takes_part()) return {};
  count_other_records();
  return sender.plan(destination, bytes, channel.outbox.position(),
                     other_records + terms().ends_logged, read_clock());
} catch (const std::bad_alloc&) {
  return {};  // for a new peer, which has no series
}

}  // namespace

std::byte* begin(Rank destination, std::size_t bytes) {
  plan = plan_for(destination, bytes);
  const bool is_copied = plan.way == Sender::Way::kCopy;
  const wire::Header header{static_cast<std::uint32_t>(bytes + (is_copied ? sizeof plan.index : 0)),
                            is_copied ? Kind::kCopiedMessage : Kind::kMessage, channel.rank,
                            destination};
  std::byte* body = begin_record(header);
  if (is_copied) body = wire::put(body, plan.index);
  own_end += wire::record_bytes(header.body_bytes);
  writing = {header, {body, bytes}};
  return body;
}

// The copy leaves last, so that the engine has every message that anybody has seen.
bool end() {
  channel.outbox.publish();
  const std::optional<wire::Record> message = std::exchange(writing, std::nullopt);
  if (!message || plan.way == Sender::Way::kPlain) return true;
  const Rank to = message->header.destination;
  if (plan.way == Sender::Way::kCopy) return !send_datagram(to, message->body) || !make_room();
  if (plan.way == Sender::Way::kSeries) {
    post_step(to, {.what = EarlyStep::What::kSeries, .series = plan.series});
  } else if (has_socket()) {
    static constexpr std::array<std::byte, wire::kLongestEarlyCopy> kTrial{};
    if (plan.address.port != 0) send_datagram(to, kTrial);
    post_step(to, {EarlyStep::What::kAsk});
  }
  return true;
}

void overlook(std::size_t bytes) { own_end += bytes; }

void end_burst() { sender.end_burst(); }

void forget_failed_peers() {
  if (are_possible()) sender.forget(failed);
}

Time expected_until() { return expected_by; }

bool any_unread() {
  if (expected_by == Time{}) return false;
  const auto any_due = [] { return receiver.holds_any() && receiver.any_due(lease_clock()); };
  const bool is_late = read_clock() > expected_by;
  if (!any_due()) read_socket([] { return true; });
  has_kept.store(receiver.any_due(Time::max() - 1s), std::memory_order_relaxed);
  if (any_due()) return true;
  if (is_late) expected_by = {};
  return false;
}

bool may_have_unread() {
  if (!Entry::threaded) return any_unread();
  if (has_kept.load(std::memory_order_relaxed)) return true;
  pollfd watched{.fd = own_socket, .events = POLLIN};
  return ::poll(&watched, 1, 0) > 0;
}

// What the engine had told this rank before a copy was sent comes first.
void deliver() {
  if (receiver.holds_any() && !channel.inbox.refresh()) receiver.take_due(lease_clock(), take_copy);
}

void handle(const wire::Record& record) {
  if (record.header.kind == Kind::kCopiedMessage) {
    handle_message(record.header.source, record.body);
  } else if (record.header.kind == Kind::kEarlyStep) {
    handle_step(record.header.source, record.as<EarlyStep>().value());
  } else if (record.header.kind == Kind::kEarlyDatagram) {
    keep(record.body, true);
  } else {
    handle_parting(static_cast<MachineId>(record.as<wire::EarlyParting>().value().machine));
  }
}

}  // namespace tidelock::mpi::port::early_copies
