// Early copies, between a sender and a receiver whose datagrams are lost, repeated and delayed.
#include <gtest/gtest.h>
#include <sodium.h>

#include <deque>
#include <random>
#include <set>

#include "protocol/early/receiver.hpp"
#include "protocol/early/sender.hpp"

namespace tidelock::protocol::early {
namespace {

using Way = Sender::Way;

constexpr Rank kFrom = 0;
constexpr Rank kTo = 1;
const Address kAddress{.port = 1};

struct Message {
  std::uint64_t number;
  std::uint64_t obstacles;  // that were sent before it
  std::int64_t stamp;
};

class Pair {
 public:
  Way send(std::size_t bytes = sizeof(Message)) {
    const Sender::Plan plan = sender.plan(kTo, bytes, sent, obstacles_sent_, now);
    const Message message{sent++, obstacles_sent_, now.count()};
    if (plan.address.port != 0) {
      datagrams.emplace_back(wire::EarlyHead{kFrom, kTo, plan.series, plan.index, now.count()},
                             message);
    }
    stream.emplace_back([=, this] { bring(plan, message); });
    return plan.way;
  }
  void send_obstacle() {
    ++obstacles_sent_;
    stream.emplace_back([this] { ++obstacles_passed_; });
  }
  void land(std::size_t index) {
    receiver.arrived(datagrams[index].first, wire::bytes_of(datagrams[index].second));
  }
  void send_receipt() {
    answers.emplace_back([this, receipt = receiver.receipt_for(kFrom)] {
      sender.confirmed(kTo, receipt, [&](std::uint64_t number) { withdrawn.insert(number); });
    });
  }
  void take_due() { receiver.take_due(lease_clock, take_copy); }
  static void advance(std::deque<std::function<void()>>& queue, std::size_t most = SIZE_MAX) {
    for (; most > 0 && !queue.empty(); --most, queue.pop_front()) queue.front()();
  }
  // One message, and all that follows from it.
  Way round(bool loses = false) {
    lease_clock = now += 100us;
    const Way way = send();
    if (!loses && !datagrams.empty()) land(0);
    datagrams.clear();
    take_due();
    advance(stream);
    advance(answers);
    sender.end_burst();
    return way;
  }
  int copies_in(int rounds, bool loses = false) {
    int copies = 0;
    while (rounds-- > 0) copies += round(loses) == Way::kCopy ? 1 : 0;
    return copies;
  }

  Sender sender;
  Receiver receiver;
  Time now{};
  Time lease_clock{};  // the receiver's
  std::deque<std::function<void()>> stream;
  std::deque<std::function<void()>> answers;
  std::vector<std::pair<wire::EarlyHead, Message>> datagrams;
  std::set<std::uint64_t> withdrawn;
  std::uint64_t sent = 0;
  std::uint64_t taken = 0;
  std::uint64_t taken_early = 0;
  const Receiver::Take take_copy = [this](Rank, Bytes bytes) {
    take(wire::take<Message>(bytes).value());
    ++taken_early;
    return true;
  };

 private:
  void take(const Message& message) {
    EXPECT_EQ(message.number, taken++);
    EXPECT_LE(message.obstacles, obstacles_passed_);
    EXPECT_LE(message.stamp, (lease_clock + kClockSlack).count());
  }
  void answer(bool is_heard) {
    answers.emplace_back([=, this] { sender.answered(kTo, kAddress, is_heard, now); });
  }
  void bring(const Sender::Plan& plan, const Message& message) {
    if (withdrawn.contains(message.number)) return;
    lease_clock = std::max(lease_clock, Time(message.stamp));
    if (plan.way == Way::kCopy && receiver.has_taken(kFrom, plan.index)) return;
    take(message);
    if (plan.way == Way::kCopy && receiver.pass_next(kFrom)) answer(false);
    if (plan.way == Way::kAsk) answer(receiver.asked(kFrom, nullptr).value());
    if (plan.way == Way::kSeries) receiver.begin_series(kFrom, plan.series);
  }

  std::uint64_t obstacles_sent_ = 0;
  std::uint64_t obstacles_passed_ = 0;
};

void take_random_step(Pair& pair, std::mt19937& random) {
  const auto one_in = [&](unsigned many) { return random() % many == 0; };
  pair.now += one_in(1000) ? 10ms : 100us;
  if (one_in(3)) pair.lease_clock = pair.now;
  if (one_in(500)) pair.send_obstacle();
  if (one_in(2)) pair.send(one_in(300) ? 5000 : sizeof(Message));
  if (!one_in(4)) pair.sender.end_burst();
  if (one_in(20)) Pair::advance(pair.stream, random() % 30);
  if (one_in(10)) pair.send_receipt();
  if (one_in(5)) Pair::advance(pair.answers, 1);
  if (one_in(2)) pair.take_due();
  if (one_in(50))
    pair.receiver.take_due(pair.lease_clock, [&](Rank from, Bytes message) {
      return !one_in(20) && pair.take_copy(from, message);
    });
  if (pair.datagrams.empty() || one_in(4)) return;
  const std::size_t index = random() % pair.datagrams.size();
  if (!one_in(1000)) pair.land(index);
  if (!one_in(10)) pair.datagrams.erase(pair.datagrams.begin() + static_cast<int>(index));
}

TEST(EarlyCopies, ArriveOnceInOrderAndOvertakeNothing) {
  std::uint64_t early = 0;
  std::size_t withdrawn = 0;
  for (unsigned seed = 0; seed < 100 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    Pair pair;
    for (int step = 0; step < 5000; ++step) take_random_step(pair, random);
    Pair::advance(pair.stream);
    EXPECT_EQ(pair.taken, pair.sent);
    early += pair.taken_early;
    withdrawn += pair.withdrawn.size();
  }
  EXPECT_GT(early, 1000U);
  EXPECT_GT(withdrawn, 100U);
}

TEST(EarlyCopies, AreNotReliedOnBehindAFirewall) {
  Pair pair;
  EXPECT_EQ(pair.copies_in(10'000, true), 0);
  EXPECT_GT(pair.copies_in(30'000), 10'000);
  EXPECT_EQ(pair.copies_in(10'000, true), 3);
}

TEST(EarlyCopies, LeaveABurstToTheEngines) {
  Pair pair;
  ASSERT_GT(pair.copies_in(300), 0);
  int copies = 0;
  for (int i = 0; i < 1000; ++i) copies += pair.send() == Way::kCopy ? 1 : 0;
  EXPECT_EQ(copies, 3);
}

TEST(EarlyCopies, CountOnlyIfTheyCameBeforeAParting) {
  Pair pair;
  ASSERT_GT(pair.copies_in(300), 0);
  pair.send();
  pair.send();
  pair.land(0);
  pair.receiver.part_from([](Rank) { return true; }, pair.lease_clock, pair.take_copy);
  pair.land(1);
  pair.take_due();
  EXPECT_EQ(pair.taken, pair.sent - 1);
}

TEST(EarlyCopies, HaveTheSameHashAsLibsodiums) {
  const SipKey key{0x0123456789abcdef, 0x1122334455667788};
  for (std::vector<unsigned char> text{1}; text.size() < 300; text.push_back(text.back() * 5 + 3)) {
    std::uint64_t expected = 0;
    crypto_shorthash(reinterpret_cast<unsigned char*>(&expected), text.data(), text.size(),
                     reinterpret_cast<const unsigned char*>(key.data()));
    EXPECT_EQ(siphash(key, std::as_bytes(std::span(text))), expected);
  }
}

TEST(EarlyCopies, FailedPeersLeaveTheirPlacesToOthers) {
  Pair pair;
  for (Rank other = kTo + 1; other < 100; ++other) {
    pair.sender.plan(other, 1, 0, 0, pair.now);
    pair.sender.end_burst();
  }
  EXPECT_EQ(pair.copies_in(500), 0);
  const auto has_failed = [](Rank peer) { return peer != kTo; };
  pair.sender.forget(has_failed);
  EXPECT_GT(pair.copies_in(500), 0);
  pair.sender.forget(has_failed);
  EXPECT_EQ(pair.copies_in(10), 10);
}

}  // namespace
}  // namespace tidelock::protocol::early
