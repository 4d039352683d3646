// Frames of any size, on connections that split them anywhere and break at any time.
#include "protocol/link/link.hpp"

#include <gtest/gtest.h>

#include <deque>
#include <random>

namespace tidelock::protocol {
namespace {

class LinkTest : public testing::Test {
 protected:
  void append(std::size_t bytes) {
    std::byte* place = sender.append(bytes, {});
    for (std::size_t i = 0; i < bytes; ++i) sent.push_back(place[i] = std::byte(random()));
  }

  void write(std::size_t limit) {
    for (std::array<Bytes, 1> next; limit > 0 && sender.out.unsent(next) > 0;) {
      const Bytes bytes = next[0].first(std::min(limit, next[0].size()));
      network.insert(network.end(), bytes.begin(), bytes.end());
      limit -= bytes.size();
      sender.out.sent(bytes.size());
    }
  }

  void read(std::size_t limit) {
    while (limit > 0 && !network.empty()) {
      const MutableBytes room = receiver.in.space();
      const std::size_t count = std::min({limit, network.size(), room.size()});
      std::copy_n(network.begin(), count, room.begin());
      receiver.received(count, {});
      limit -= count;
      network.erase(network.begin(), network.begin() + static_cast<std::ptrdiff_t>(count));
      while (receiver.in.holding()) {
        const Bytes payload = receiver.in.take_payload();
        received.insert(received.end(), payload.begin(), payload.end());
      }
    }
  }

  std::mt19937 random{1};
  Link sender{0};
  Link receiver{0};
  std::deque<std::byte> network;
  std::vector<std::byte> sent;
  std::vector<std::byte> received;
};

TEST_F(LinkTest, RecordsArriveOnceAndUnchangedAcrossBrokenConnections) {
  for (int step = 0; step < 6000; ++step) {
    const unsigned choice = random() % 32;
    if (choice < 8) {
      append(8 + 8 * (random() % (choice < 4 ? 8 : 8000)));
    } else if (choice < 12) {
      sender.flush({});
    } else if (choice < 19) {
      write(random() % 200'000);
    } else if (choice < 26) {
      read(random() % 200'000);
    } else if (choice < 31) {
      sender.out.acknowledge(receiver.in.delivered());
    } else {
      network.clear();
      sender.restart();
      receiver.restart();
    }
    ASSERT_FALSE(receiver.in.malformed());
  }
  sender.flush({});
  write(SIZE_MAX);
  read(SIZE_MAX);
  EXPECT_TRUE(sent == received);
}

}  // namespace
}  // namespace tidelock::protocol
