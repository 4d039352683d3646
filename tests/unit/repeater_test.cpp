#include "protocol/link/repeater.hpp"

#include <gtest/gtest.h>

#include <random>

namespace tidelock::protocol {
namespace {

using Datagram = std::vector<std::byte>;

class RepeaterTest : public testing::Test {
 protected:
  RepeaterTest() { sender.set_loss(200); }

  void add_frame(std::size_t bytes) {
    std::generate_n(out.append(bytes), bytes, [&] { return static_cast<std::byte>(random()); });
    out.seal({}, 0s);
  }
  std::vector<Datagram> sent(Time now = 0s) {
    std::vector<Datagram> all;
    sender.send(out, now, [&](Bytes each) { all.emplace_back(each.begin(), each.end()); });
    return all;
  }

  std::minstd_rand random{static_cast<unsigned>(testing::UnitTest::GetInstance()->random_seed())};
  Outbound out;
  Repeater sender;
  Repeater receiver;
};

TEST_F(RepeaterTest, FramesComeWholeAndInOrderThroughLossAndReordering) {
  for (const std::size_t bytes : {0, 8, 1128, 1136, 2304, 100'000}) add_frame(bytes);
  std::uint64_t taken = 0;
  Time now{};
  do {
    std::vector<Datagram> datagrams = sent(now);
    std::ranges::shuffle(datagrams, random);
    for (const Datagram& each : datagrams) {
      ASSERT_TRUE(each.size() <= kMostShortFrame && Repeater::is_piece(each));
      if (random() % 10 >= 4) receiver.receive(each, taken);
      for (Buffer frame; !(frame = receiver.take_frame(taken)).empty();) {
        ASSERT_TRUE(std::ranges::equal(frame.view(), out.kept(++taken)));
      }
    }
  } while (sender.tick(out, now += 20ms));
  EXPECT_EQ(taken, 6U);
}

TEST_F(RepeaterTest, AFrameThatIsNeverAcknowledgedIsGivenUp) {
  add_frame(8);
  std::size_t total = sent().size();
  EXPECT_TRUE(sent().empty());
  for (Time now = 20ms; now < 10s; now += 20ms) {
    if (sender.tick(out, now)) total += sent(now).size();
  }
  EXPECT_EQ(total, 4U * 6);
}

TEST_F(RepeaterTest, BulkIsLeftToTheStream) {
  for (int i = 0; i < 3; ++i) add_frame(kMaxFramePayload);
  EXPECT_TRUE(sent().empty());
  out.acknowledge(2);
  EXPECT_FALSE(sent().empty());
}

TEST_F(RepeaterTest, APieceOfTheWrongLengthCountsForNothing) {
  add_frame(64);
  Datagram piece = sent().front();
  receiver.receive(Bytes(piece).first(piece.size() - 8), 0);
  piece.resize(piece.size() + 8);
  receiver.receive(piece, 0);
  EXPECT_TRUE(receiver.take_frame(0).empty());
}

}  // namespace
}  // namespace tidelock::protocol
