// What the data path keeps for a rank of its own machine, with a lock for each part.
#pragma once

#include <deque>

#include "protocol/data/data_path.hpp"

namespace tidelock::protocol {

struct DataPath::LocalRank final : Server::Host {
  LocalRank(DataPath& path, Rank id, std::uint32_t its_link_index);

  std::byte* send(const wire::Header& header) override { return data.send(*turn, header); }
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

  alignas(wire::kCacheLine) Mutex inbox_mutex;
  const Turn* to_publish = nullptr;  // a turn that will
};

}  // namespace tidelock::protocol
