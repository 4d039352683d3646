// Carries the short frames of many machines to a crowded one in few packets, and its answers back.
//
// Machines form groups of about the square root of their number, and one of each group relays for
// the rest. It takes their frames as records on its own links, and keeps one batch at a time on the
// way to the crowded machine. Frames are numbered, acknowledged and leased from end to end, so a
// relay that fails is only a broken connection: the link goes direct, and sends them again.
#pragma once

#include "protocol/data/crowd_meter.hpp"
#include "protocol/data/handlers.hpp"
#include "protocol/data/links.hpp"

namespace tidelock::protocol::data {

class LinkInput;

class Relays {
 public:
  Relays(const Context& context, Links& links, Handlers& handlers);

  // These four need the link's state locked, and the link open.
  // Chooses the way of its frames. Returns whether that has changed.
  bool reroute(SharedLink& shared, Now now);
  // Whether its open frame should wait until the batch before it has been answered.
  static bool keeps_batch_back(SharedLink& shared, Now now);
  void note_arrival(SharedLink& shared, std::size_t bytes, std::optional<MachineId> relay, Now now);
  // In place of Transport::send.
  std::size_t send(const SharedLink& shared, std::span<const Bytes> frames);

  // Moves on the frames that wait here. Returns whether this thread has moved any.
  bool pass_on(Turn& turn, LinkInput& input);
  void add_machines(std::size_t total) { counted_in_.grow_to(total); }
  void tick(Time running) { crowd_.tick(running); }

 private:
  std::optional<MachineId> relay_to(MachineId crowded) const;
  void take(Turn& turn, SharedLink& trunk, const wire::Record& record);
  void put_on_trunk(Turn& turn, MachineId next, const wire::Record& record);

  const Context& context_;
  Links& links_;
  Table<std::atomic<std::uint32_t>> counted_in_;  // by machine: a window of the crowd's meter
  alignas(wire::kCacheLine) CrowdMeter crowd_;

  alignas(wire::kCacheLine) std::atomic<bool> has_relayed_ = false;
  Mutex mutex_;
  Buffer relayed_;
  bool passing_ = false;
};

}  // namespace tidelock::protocol::data
