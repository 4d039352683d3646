// The limit on copies under way, against a path with one queue.
#include "protocol/checkpoint/throttle.hpp"

#include <gtest/gtest.h>

#include <deque>
#include <random>

#include "protocol/checkpoint/send_queue.hpp"

namespace tidelock::protocol::checkpoint {
namespace {

struct Path {
  double rate = 125e6;
  Time delay = 100us;  // each credit's, and up to `jitter` more
  Time jitter{};

  struct Use {
    double share = 0;  // of the rate
    Time longest_queue{};
  };

  // The first second does not count.
  Use carry(Time length) {
    const Time from = now + 1s;
    const Time per_piece(static_cast<std::int64_t>(1e9 * kPieceBytes / rate));
    Use use;
    for (const Time until = from + length; now < until; under_way.pop_front()) {
      while (std::ssize(under_way) * kPieceBytes < throttle.limit()) {
        if (now >= from) use.longest_queue = std::max(use.longest_queue, free_at - now);
        free_at = std::max(free_at, now) + per_piece;
        under_way.emplace_back(now, free_at + delay + Time(random() % (jitter.count() + 1)));
      }
      throttle.note_wait();
      const auto [sent, back] = under_way.front();
      now = std::max(now, back);
      throttle.note_credit(kPieceBytes, now - sent, now);
      if (now >= from) use.share += std::chrono::duration<double>(per_piece) / length;
    }
    return use;
  }

  Throttle throttle;
  std::mt19937_64 random{1};
  std::deque<std::pair<Time, Time>> under_way;
  Time now{};
  Time free_at{};
};

TEST(Throttle, FillsAPathAndQueuesLittle) {
  for (const double rate : {125e6, 1.25e9, 5e9}) {
    for (const Time delay : {100us, 1000us}) {
      const Path::Use use = Path{rate, delay}.carry(2s);
      EXPECT_GT(use.share, 0.8) << rate;  // from there, a trial cannot gain a quarter
      EXPECT_LT(use.longest_queue, 1500us) << rate;
    }
  }
}

TEST(Throttle, TakesNoBusyReceiverForAQueue) {
  for (const Time jitter : {0ms, 8ms}) {
    Path path;
    path.carry(1s);
    path.delay = 8ms;
    path.jitter = jitter;
    EXPECT_GT(path.carry(3s).share, 0.7);
  }
}

TEST(Throttle, FollowsAPathThatChanges) {
  Path path{1.25e9};
  for (const double rate : {1.25e9, 125e6, 1.25e9}) {
    path.rate = rate;
    path.carry(2s);
    const Path::Use use = path.carry(2s);
    EXPECT_GT(use.share, 0.95) << rate;
    EXPECT_LT(use.longest_queue, 1500us) << rate;
  }
}

struct Store final : Host {
  std::byte* send(Place, std::size_t) override { return nullptr; }
  void tell(Rank, const wire::CheckpointResult&) override {}
  Block allocate(std::size_t) override { return nullptr; }
  Room& room() override { std::abort(); }
  SendQueue& send_queue() override { std::abort(); }
  std::uint64_t question_membership() override { return 0; }
  bool is_settled(std::uint64_t) override { return true; }
  bool has_failed(Rank) override { return false; }
  void checkpoint_event(const CheckpointEvent&) override {}
  Time shared_time() override { return {}; }
  Disk* disk() override { return nullptr; }
  void run_in_store(std::function<void()>) override { ++wakes; }
  int wakes = 0;
};

// Nobody has noticed it yet.
TEST(Throttle, AReceiverThatHasStoppedHoldsUpNoOther) {
  constexpr auto kSave = SendQueue::Purpose::kBackgroundSave;
  SendQueue queue;
  std::array<Store, 3> stores;
  SendQueue::Entry& stopped = *queue.enter(stores[0], kSave, 1);
  SendQueue::Entry* first = queue.enter(stores[1], kSave, 2);
  SendQueue::Entry& second = *queue.enter(stores[2], kSave, 2);
  queue.note_sent(stopped, Throttle::kMost);
  EXPECT_FALSE(queue.may_send(stopped));
  EXPECT_TRUE(queue.may_send(*first));
  queue.note_sent(*first, kPieceBytes);
  EXPECT_FALSE(queue.may_send(second));
  stores[2].wakes = 0;
  queue.leave(first);
  EXPECT_EQ(stores[2].wakes, 1);
  EXPECT_TRUE(queue.may_send(second));
}

TEST(Throttle, ARepairYieldsToARestoreAtEitherEnd) {
  SendQueue queue;
  Store store;
  SendQueue::Entry& repair = *queue.enter(store, SendQueue::Purpose::kRepair, 1);
  queue.note_sent(repair, 3 * kPieceBytes);
  queue.note_credit(repair, kPieceBytes, 1ms, 1ms, true);
  EXPECT_FALSE(queue.may_send(repair));
  queue.note_credit(repair, 2 * kPieceBytes, 1ms, 2ms, true);
  EXPECT_TRUE(queue.may_send(repair));
  queue.note_sent(repair, 2 * kPieceBytes);
  queue.note_credit(repair, kPieceBytes, 1ms, 3ms, false);
  EXPECT_TRUE(queue.may_send(repair));
  queue.enter(store, SendQueue::Purpose::kRestore, 2);
  queue.note_sent(repair, kPieceBytes);
  queue.note_credit(repair, kPieceBytes, 1ms, 4ms, false);
  EXPECT_FALSE(queue.may_send(repair));
}

}  // namespace
}  // namespace tidelock::protocol::checkpoint
