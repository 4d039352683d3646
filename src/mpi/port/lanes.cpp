#include "mpi/port/lanes.hpp"

#include <unordered_map>

#include "mpi/port/channel.hpp"

namespace tidelock::mpi::port::lanes {
namespace {

using wire::Lane;
using wire::Mailbox;

struct Outgoing {
  Mapping mailbox;       // the receiver's
  Lane* lane = nullptr;  // null if none was left
  wire::QueueWriter<Lane::Queue> writer;
  std::uint64_t detours = 0;
};

auto& outgoing = *new std::unordered_map<Rank, Outgoing>;
auto& incoming = *new std::vector<wire::QueueReader<Lane::Queue>>;
Outgoing* writing = nullptr;

std::size_t lanes_claimed() {
  return std::min<std::size_t>(channel.mailbox->lanes_claimed.load(), Mailbox::kLanes);
}

void claim(Outgoing& out, Rank receiver) {
  try {
    out.mailbox = Mapping(channel.arena, wire::slice_start(index_of(receiver)), sizeof(Mailbox));
  } catch (const std::system_error&) {
    return;
  }
  Mailbox& mailbox = *out.mailbox.as<Mailbox>();
  const std::size_t number = mailbox.lanes_claimed.fetch_add(1);
  if (number >= Mailbox::kLanes) {
    out.mailbox = {};
    return;
  }
  out.lane = &mailbox.lanes[number];
  out.lane->sender.store(channel.rank + 1);
  out.writer = wire::QueueWriter(&out.lane->queue);
}

}  // namespace

std::byte* begin(const wire::Header& header) {
  if (machine_of(header.destination) != machine_of(channel.rank)) return nullptr;
  const auto [place, is_new] = outgoing.try_emplace(header.destination);
  Outgoing& out = place->second;
  if (is_new) claim(out, header.destination);
  if (out.lane == nullptr) return nullptr;
  const bool may_use =
      header.body_bytes <= Lane::kLongest && out.lane->detours.load() == out.detours;
  std::byte* space = may_use ? out.writer.reserve(wire::record_bytes(header.body_bytes)) : nullptr;
  if (space == nullptr) {
    ++out.detours;
    return nullptr;
  }
  writing = &out;
  return wire::start_record(space, header);
}

bool end() {
  Outgoing* out = std::exchange(writing, nullptr);
  if (out == nullptr) return false;
  out->writer.publish();
  out->mailbox.as<Mailbox>()->wake(Mailbox::kForInput);
  return true;
}

bool refresh() {
  for (std::size_t number = incoming.size(); number < lanes_claimed(); ++number) {
    incoming.emplace_back(&channel.mailbox->lanes[number].queue);
  }
  bool any = false;
  for (auto& reader : incoming) any |= reader.refresh();
  return any;
}

void deliver(Listener& listener) {
  for (auto& reader : incoming) {
    if (reader.empty()) continue;
    while (!reader.empty()) {
      const wire::Record record = reader.front();
      listener.on_message(record.header.source, record.body);
      reader.pop(record);
    }
    reader.release();
  }
}

void note_detour(Rank source) {
  if (machine_of(source) != machine_of(channel.rank)) return;
  for (Lane& lane : std::span(channel.mailbox->lanes).first(incoming.size())) {
    if (lane.sender.load() == source + 1) lane.detours.fetch_add(1);
  }
}

std::uint64_t bytes_read() {
  std::uint64_t bytes = 0;
  for (const auto& reader : incoming) bytes += reader.position();
  return bytes;
}

std::uint64_t bytes_published() {
  std::uint64_t bytes = 0;
  for (const Lane& lane : std::span(channel.mailbox->lanes).first(lanes_claimed())) {
    bytes += lane.queue.published.load(std::memory_order_relaxed);
  }
  return bytes;
}

}  // namespace tidelock::mpi::port::lanes
