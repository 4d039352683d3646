// What the data path keeps for a rank of its own machine, with a lock for each part.
#pragma once

#include "protocol/data/data_path.hpp"

namespace tidelock::protocol {

struct DataPath::LocalRank final : Server::Host {
  LocalRank(DataPath& path, Rank id, std::uint32_t its_strand);

  std::byte* send(const wire::Header& header) override { return data.send(*turn, header); }
  bool congested(Rank origin) const override { return data.is_backed_up(*turn, origin); }
  bool leased(Rank origin) override { return data.leased(*turn, origin); }
  void depend_on(Rank origin) override { data.depend_on(*turn, origin, rank); }
  void lock_event(const LockEvent& event) override { data.control_.lock_event(event); }

  DataPath& data;
  const Rank rank;
  const std::uint32_t strand;
  std::atomic<LocalVault*> vault = nullptr;

  alignas(wire::kCacheLine) Mutex outbox_mutex;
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
