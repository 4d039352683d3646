// Large frames, on a network that reads their parcels only when it delivers them.
#include "protocol/link/link.hpp"

#include <gtest/gtest.h>

#include <deque>
#include <random>

#include "data/streaming.hpp"

namespace tidelock::protocol {
namespace {

class LinkTest : public testing::Test {
 protected:
  struct Piece {
    std::vector<std::byte> copy;
    Bytes rest;
  };

  void append(std::size_t bytes) {
    std::byte* place = sender.append(bytes, {});
    for (std::size_t i = 0; i < bytes; ++i) sent.push_back(place[i] = std::byte(random()));
  }

  void write(std::size_t limit) {
    for (std::array<Bytes, 1> next; limit > 0 && sender.out.unsent(next) > 0;) {
      const Bytes bytes = next[0].first(std::min(limit, next[0].size()));
      Piece& piece = network.emplace_back(Piece{{}, bytes});
      if (bytes.data() >= space.data() && bytes.data() < space.data() + space.size()) {
        by_reference += bytes.size();
      } else {
        piece.copy.assign(bytes.begin(), bytes.end());
        piece.rest = piece.copy;
      }
      limit -= bytes.size();
      sender.out.sent(bytes.size());
    }
  }

  void read(std::size_t limit) {
    while (limit > 0 && !network.empty()) {
      Bytes& rest = network.front().rest;
      const MutableBytes room = receiver.in.space();
      const std::size_t count = std::min({limit, rest.size(), room.size()});
      std::copy_n(rest.begin(), count, room.begin());
      receiver.received(count, {});
      limit -= count;
      rest = rest.subspan(count);
      if (rest.empty()) network.pop_front();
      while (receiver.in.holding()) {
        const Bytes payload = receiver.in.take_payload();
        received.insert(received.end(), payload.begin(), payload.end());
      }
    }
  }

  std::mt19937 random{1};
  std::vector<std::byte> space = std::vector<std::byte>(3 * Depot::kParcelBytes);
  Depot depot{space};
  Link sender{0, depot};
  Link receiver{0, depot};
  std::deque<Piece> network;
  std::vector<std::byte> sent;
  std::vector<std::byte> received;
  std::size_t by_reference = 0;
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
  EXPECT_GT(by_reference, sent.size() / 4);
}

TEST_F(LinkTest, TheParcelOfAnEndedLinkRestsForLongerThanALease) {
  depot.take();
  depot.take();
  Link(0, depot).append(64 * 1024, {});
  depot.tick(10s);
  depot.tick(10s + Link::kPromise);
  EXPECT_EQ(depot.take(), nullptr);
  depot.tick(13s);
  EXPECT_NE(depot.take(), nullptr);
}

TEST(StreamCopy, CopiesExactlyItsBytesAtAnyAlignment) {
  std::vector<std::byte> from(400);
  for (std::size_t i = 0; i < from.size(); ++i) from[i] = std::byte(i % 255 + 1);
  for (std::size_t offset = 0; offset < 64; ++offset) {
    for (std::size_t bytes = 0; bytes < 300; ++bytes) {
      std::vector<std::byte> to(from.size());
      std::vector<std::byte> expected(from.size());
      stream_copy(&to[offset], &from[3], bytes);
      std::copy_n(&from[3], bytes, &expected[offset]);
      ASSERT_TRUE(to == expected) << offset << " " << bytes;
    }
  }
}

}  // namespace
}  // namespace tidelock::protocol
