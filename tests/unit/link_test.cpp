// Frames of any size, on connections that split them anywhere and break at any time.
#include "protocol/link/link.hpp"

#include <gtest/gtest.h>

#include <deque>
#include <random>

#include "protocol/link/reassembly.hpp"

namespace tidelock::protocol {
namespace {

class LinkTest : public testing::Test {
 protected:
  void append(std::size_t bytes) {
    std::byte* place = sender.append(bytes, {});
    for (std::size_t i = 0; i < bytes; ++i) sent.push_back(place[i] = std::byte(random()));
  }

  void write(std::size_t frames) {
    for (std::array<Bytes, 1> next; frames > 0 && sender.out.unsent(next) > 0; --frames) {
      network.insert(network.end(), next[0].begin(), next[0].end());
      sender.out.sent(1);
    }
  }

  void send_datagram() {
    const std::optional<Bytes> frame = sender.out.lone_short_frame();
    if (!frame) return;
    datagrams.emplace_back(frame->begin(), frame->end());
    sender.out.withhold();
  }

  // Any of them may come next, come again, or be lost.
  void read_datagram() {
    if (datagrams.empty()) return;
    const auto any = datagrams.begin() + static_cast<std::ptrdiff_t>(random() % datagrams.size());
    if (random() % 8 != 0) receiver.received(*any, {});
    receiver.in.keep();
    if (random() % 8 != 0) datagrams.erase(any);
  }

  void break_connection() {
    network.clear();
    sender.out.restart();
    input = {};
  }

  void finish() {
    sender.flush({});
    sender.out.release_overdue(Time::zero());
    write(SIZE_MAX);
    read(SIZE_MAX);
    while (receiver.in.holding()) act(SIZE_MAX);
  }

  void read(std::size_t limit) {
    while (limit > 0 && !network.empty()) {
      const MutableBytes room = input.space();
      const std::size_t count = std::min({limit, network.size(), room.size()});
      std::copy_n(network.begin(), count, room.begin());
      limit -= count;
      network.erase(network.begin(), network.begin() + static_cast<std::ptrdiff_t>(count));
      receiver.received(input.filled(count).value(), {});
      while (random() % 4 != 0 && receiver.in.holding()) act(random() % 200'000);
      receiver.in.keep();
    }
  }

  void act(std::size_t limit) {
    const Bytes taken = receiver.in.front().first(std::min(limit, receiver.in.front().size()));
    received.insert(received.end(), taken.begin(), taken.end());
    receiver.acted_on_all_but(receiver.in.front().subspan(taken.size()));
  }

  Reassembly input;
  std::mt19937 random{1};
  LeaseClock clock;
  Link sender{0, clock, 2};
  Link receiver{0, clock, 2};
  std::deque<std::byte> network;
  std::vector<std::vector<std::byte>> datagrams;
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
      write(random() % 4);
    } else if (choice < 26) {
      read(random() % 200'000);
    } else if (choice < 31) {
      sender.out.acknowledge(receiver.in.delivered());
    } else {
      break_connection();
    }
  }
  finish();
  EXPECT_TRUE(sent == received);
}

TEST_F(LinkTest, RecordsArriveOnceAndInOrderWhateverBecomesOfDatagrams) {
  for (int step = 0; step < 50'000; ++step) {
    const unsigned choice = random() % 64;
    if (choice < 20) {
      append(8 + 8 * (random() % (choice < 19 ? 8 : 400)));
      sender.flush({});
      send_datagram();
      write(SIZE_MAX);
    } else if (choice < 46) {
      read_datagram();
    } else if (choice < 52) {
      read(random() % 4000);
    } else if (choice < 61) {
      sender.out.acknowledge(receiver.in.delivered());
    } else if (choice < 63) {
      sender.out.release_overdue(Time::zero());
    } else {
      break_connection();
    }
  }
  finish();
  EXPECT_TRUE(sent == received);
}

TEST_F(LinkTest, ADatagramThatOvertakesTheStreamIsKeptAndNotSentAgain) {
  append(4000);
  sender.flush({});
  write(1);
  append(8);
  sender.flush({});
  send_datagram();
  receiver.received(datagrams.at(0), {});
  receiver.in.keep();
  EXPECT_FALSE(receiver.in.holding());
  EXPECT_FALSE(sender.out.has_unsent());
  read(SIZE_MAX);
  while (receiver.in.holding()) act(SIZE_MAX);
  EXPECT_TRUE(sent == received);
}

TEST(Bypass, IsReliedOnOnlyWhileTheLinkIsBusyAndDatagramsArrive) {
  using enum Bypass::Use;
  Bypass near({.port = 1, .least_frames_per_tick = 2});
  Bypass far({.port = 2, .least_frames_per_tick = 2});
  const auto answer = [&](Time now) {
    FrameHeader header;
    far.describe(header, now);
    near.read(header);
  };
  answer(0s);
  EXPECT_EQ(near.choose(), kNone);
  EXPECT_EQ(near.choose(), kNone);
  near.tick();
  EXPECT_EQ(near.choose(), kTrial);
  EXPECT_EQ(near.choose(), kNone);
  EXPECT_TRUE(far.note_arrival(0s));
  answer(0s);
  EXPECT_FALSE(far.note_arrival(0s));
  EXPECT_EQ(near.choose(), kAlone);
  answer(timing::kDatagramMemory);
  EXPECT_EQ(near.choose(), kNone);
  near.tick();
  near.tick();
  far.note_arrival(1s);
  answer(1s);
  EXPECT_EQ(near.choose(), kNone);
}

}  // namespace
}  // namespace tidelock::protocol
