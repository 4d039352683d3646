// Envelopes that one thread wraps while another unwraps, as the engine's datagrams are.
#include <gtest/gtest.h>

#include <algorithm>
#include <latch>
#include <thread>

#include "engine/net/proof.hpp"

namespace tidelock::engine {
namespace {

TEST(EnvelopesTest, OneThreadWritesToNewMachinesWhileAnotherHearsFromNewOnes) {
  constexpr MachineId kMachines = 2000;
  constexpr int kRounds = 100;
  std::vector<std::vector<std::byte>> post;
  for (MachineId from = 1; from <= kMachines; ++from) {
    Envelopes sender(Key{1}, "datagram", from);
    const Bytes envelope = sender.wrap(0, {});
    post.emplace_back(envelope.begin(), envelope.end());
  }
  for (int round = 0; round < kRounds; ++round) {
    Envelopes own(Key{1}, "datagram", 0);
    const auto accepts = [&](Bytes envelope) { return own.unwrap(envelope).has_value(); };
    std::latch start(2);
    const std::jthread writer([&] {
      start.arrive_and_wait();
      for (MachineId to = 1; to <= kMachines; ++to) own.wrap(kMachines + to, {});
    });
    start.arrive_and_wait();
    ASSERT_EQ(std::ranges::count_if(post, accepts), kMachines);
    ASSERT_EQ(std::ranges::count_if(post, accepts), 0) << "each is accepted only once";
  }
}

}  // namespace
}  // namespace tidelock::engine
