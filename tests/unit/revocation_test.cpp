// A revocation must end, even if its holder has finalized and gone without a last word.
#include <gtest/gtest.h>

#include <map>

#include "harness/memory_outbox.hpp"
#include "protocol/data/data_path.hpp"

namespace tidelock::protocol {
namespace {

class Revocation : public testing::Test, DataPath::Host, DataPath::Control, Transport {
 protected:
  struct NoBytes final : Memory {
    NoBytes() : Memory(nullptr) {}
  };

  void lock(Rank origin) {
    const wire::Lock request{.epoch = 1, .window = 1};
    outboxes[origin].post(wire::header_for<wire::Lock>(origin, 0), wire::bytes_of(request));
    data.outboxes().drain(turn, origin, DataPath::Reach::kEverything);
  }

  Outbox& outbox(Rank rank) override { return outboxes[rank]; }
  std::byte* deliver(Rank /*rank*/, std::size_t bytes) override { return inbox.extend(bytes); }
  void publish(Rank /*rank*/) override {}
  void chores_waiting() override {}
  bool from_rank(Turn& /*turn*/, const wire::Record& /*record*/) override { return false; }
  void lock_event(const LockEvent& event) override { events.push_back(event); }
  void silent_machine_awaited(MachineId /*machine*/) override {}
  std::size_t send(LinkId /*link*/, std::span<const Bytes> /*frames*/) override { return 0; }

  const Job job{.machines = {{"only"}}, .machine_of = {0, 0, 0}};
  const Directory directory{job};
  EngineClock clock{[] { return Time(1s); }};
  LeaseClock lease_clock{1s};
  std::map<Rank, harness::MemoryOutbox> outboxes;
  Buffer inbox;
  std::vector<LockEvent> events;
  DataPath data{directory, 0, 1, {clock, lease_clock, *this, *this, *this}};
  Turn turn;
};

TEST_F(Revocation, EndsThoughItsHolderHasEnded) {
  data.ranks().with_server(turn, 0, [](Server& server) {
    server.expose(0, {.window = 1}, std::make_unique<NoBytes>());
  });
  lock(1);
  lock(2);
  data.origins().tell_targets(turn, 1, wire::Condition::kPaused);
  data.outboxes().close(turn, 1);
  ASSERT_TRUE(events.empty());
  data.flush(turn);
  ASSERT_EQ(events.size(), 1);
  EXPECT_EQ(events[0].kind, LockEvent::Kind::kReclaimed);
}

}  // namespace
}  // namespace tidelock::protocol
