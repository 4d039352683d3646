// What the data path keeps for a rank of its own machine, with a lock for each part.
#pragma once

#include <deque>

#include "protocol/data/data_path.hpp"

namespace tidelock::protocol {

struct DataPath::LocalRank final : Server::Host {
  LocalRank(DataPath& path, Rank id, std::uint32_t its_link_index);

  std::byte* send(const wire::Header& header) override;
  bool has_room(Rank origin, std::uint64_t& place) override {
    return data.has_room(*turn, origin, rank, place);
  }
  bool leased(Rank origin) override { return data.leased(*turn, origin, rank); }
  Time lease_time() override { return data.lease_clock_.read(turn->now_ = data.clock_.now()); }
  Time wanted_at(Rank origin, Time needed) override {
    return data.wanted_at(*turn, origin, rank, needed);
  }
  void depend_on(Rank origin) override { data.depend_on(*turn, origin, rank); }
  void lock_event(const LockEvent& event) override { data.control_.lock_event(event); }
  wire::Reach reach_of(Rank other) override;
  bool is_local(Rank other) override { return data.is_local(other); }
  bool is_outnumbered() override;
  Buffer take_mail() override;
  wire::IntentSlot* intent_slot(std::size_t index) override {
    return index < wire::IntentSlot::kCount ? &data.host_.outbox(rank).intent_slot(index) : nullptr;
  }

  DataPath& data;
  const Rank rank;
  const std::uint32_t link_index;
  std::atomic<LocalCheckpointStore*> store = nullptr;

  alignas(wire::kCacheLine) Mutex outbox_mutex;
  // Records for links that stood still, taken out of the way of those for others.
  std::map<LinkId, std::deque<Buffer>> aside;
  std::vector<bool> touched;  // the machines that it has sent to

  alignas(wire::kCacheLine) Mutex server_mutex;
  Turn* turn = nullptr;
  Time now{};
  Server server;
  bool slice_queued = false;

  Mutex mail_mutex;
  Buffer mail;  // see intent::Host::take_mail()

  alignas(wire::kCacheLine) Mutex inbox_mutex;
  const Turn* to_publish = nullptr;  // a turn that will
};

}  // namespace tidelock::protocol
