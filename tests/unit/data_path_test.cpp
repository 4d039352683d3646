// Two data paths on a wire whose pace the test sets: who gets to send, and how long a turn is.
#include "protocol/data/data_path.hpp"

#include <gtest/gtest.h>

#include <map>

#include "harness/memory_outbox.hpp"
#include "protocol/checkpoint/notes.hpp"
#include "protocol/data/checkpoint_stores.hpp"

namespace tidelock::protocol {
namespace {

using Blob = std::vector<std::byte>;
constexpr Rank kEach = 24;  // ranks on each of two machines
constexpr std::size_t kBulk = 32 * 1024;

class Side final : DataPath::Host,
                   DataPath::Control,
                   Transport,
                   CheckpointStores::Host,
                   CheckpointStores::Control {
 public:
  Side(const Directory& directory, MachineId self, Time& time, std::size_t links = 1)
      : time_(time), data(directory, self, links, {clock_, lease_clock_, *this, *this, *this}) {}

  void send_messages(Rank from, int count, std::size_t bytes) {
    const wire::Header header{static_cast<std::uint32_t>(bytes), wire::Kind::kMessage, from,
                              (from + kEach) % (2 * kEach)};
    for (int i = 0; i < count; ++i) outboxes[from].post(header, Blob(bytes));
    data.outboxes().drain(turn, from, DataPath::Reach::kUntilCongested);
    data.flush(turn);
  }

  // As at the end of a round. Returns whether anything left.
  bool send_in_round(Rank from, std::size_t bytes) {
    const std::size_t before = sent_[0].size();
    const wire::Header header{static_cast<std::uint32_t>(bytes), wire::Kind::kMessage, from,
                              (from + kEach) % (2 * kEach)};
    outboxes[from].post(header, Blob(bytes));
    data.outboxes().drain(turn, from, DataPath::Reach::kUntilCongested);
    data.flush_urgent(turn);
    return sent_[0].size() > before;
  }
  std::size_t frames_under_way() const { return sent_[0].size(); }

  void do_chores() {
    clock_.advance();
    while (data.chores().any()) data.chores().do_one(turn);
    data.flush(turn);
  }

  // Takes in up to `frames` of what the other side has sent, in one burst.
  void receive(Side& other, MachineId from, std::size_t frames, std::uint32_t link_index = 0) {
    std::deque<Blob>& sent = other.sent_.at(link_index);
    Blob burst;
    for (; frames > 0 && !sent.empty(); --frames, sent.pop_front()) {
      burst.insert(burst.end(), sent.front().begin(), sent.front().end());
    }
    data.input().receive(turn, {from, link_index}, burst);
    data.flush(turn);
  }

 private:
  Outbox& outbox(Rank rank) override { return outboxes[rank]; }
  std::byte* deliver(Rank rank, std::size_t bytes) override {
    time_ += cost;
    if (meanwhile) meanwhile();
    ++delivered[rank % kEach];
    space_.resize(bytes);
    return space_.data();
  }
  void publish(Rank /*rank*/) override {}
  void chores_waiting() override {}
  bool from_rank(Turn& /*turn*/, const wire::Record& /*record*/) override { return false; }
  void lock_event(const LockEvent& event) override { lock_events.push_back(event); }
  void silent_machine_awaited(MachineId /*machine*/) override {}
  std::size_t send(LinkId link, std::span<const Bytes> frames) override {
    for (const Bytes frame : frames)
      sent_.at(link.link_index).emplace_back(frame.begin(), frame.end());
    return frames.size();
  }

  Time& time_;
  EngineClock clock_{[this] { return time_; }};
  LeaseClock lease_clock_{time_};
  std::array<std::deque<Blob>, 2> sent_;
  Blob space_;

 public:
  std::map<Rank, harness::MemoryOutbox> outboxes;
  std::array<int, kEach> delivered{};  // by the sender's number on its machine
  Time cost{};                         // of each record
  std::function<void()> meanwhile;     // what another thread does during each
  std::vector<LockEvent> lock_events;
  DataPath data;
  CheckpointStores stores{data, *this, *this};
  Turn turn;
};

Job make_job() {
  Job made{.machines = {{"here"}, {"there"}}, .machine_of = std::vector<MachineId>(kEach)};
  made.machine_of.resize(2 * std::size_t{kEach}, 1);
  return made;
}

class DataPathTest : public testing::Test {
 protected:
  DataPathTest() {
    here.send_messages(0, 1, 8);
    there.send_messages(kEach, 1, 8);
    for (int i = 0; i < 4; ++i) step();  // until each has a lease
    there.delivered = {};
  }

  // The wire carries one frame out, and everything back.
  void step() {
    time += 1ms;
    there.receive(here, 0, 1);
    there.do_chores();
    here.receive(there, 1, SIZE_MAX);
    here.do_chores();
  }

  // In how many of the ticks this side looks at its link, while the wire carries nothing.
  std::size_t looks_in(int ticks) {
    std::size_t looks = 0;
    for (; ticks > 0; --ticks) {
      time += timing::kTick;
      here.data.tick(here.turn);
      here.do_chores();
      looks += here.data.links().machines_in_tick().size();
    }
    return looks;
  }

  const Job job = make_job();
  const Directory directory{job};
  Time time = 100s;
  Side here{directory, 0, time};
  Side there{directory, 1, time};
};

TEST_F(DataPathTest, RanksShareACongestedLinkEqually) {
  for (Rank rank = 0; rank < kEach; ++rank) here.send_messages(rank, 400, kBulk);
  for (int i = 0; i < 200; ++i) step();  // what went in before there was a line
  there.delivered = {};
  for (int i = 0; i < 600; ++i) step();
  const auto [least, most] = std::ranges::minmax(std::span(there.delivered).subspan(1));
  EXPECT_GT(least, 40);
  EXPECT_LE(most - least, 4);
}

TEST_F(DataPathTest, TheLastRankGetsAWordInAmongBulk) {
  for (Rank rank = 0; rank + 1 < kEach; ++rank) here.send_messages(rank, 400, kBulk);
  for (int i = 0; i < 200; ++i) step();
  here.send_messages(kEach - 1, 3, 8);
  for (int i = 0; i < 150; ++i) step();
  EXPECT_EQ(there.delivered.back(), 3);
}

class BulkTest : public DataPathTest {
 protected:
  static constexpr std::size_t kPiece = 64 * 1024;

  void sync() {
    here.outboxes[kEach - 1].post(kEach - 1, kEach, wire::Sync{});
    here.send_messages(kEach - 1, 1, 8);
  }
};

TEST_F(BulkTest, ItFillsALinkThatItHasToItself) {
  for (Rank rank = 0; rank < 3; ++rank) here.send_messages(rank, 300, kPiece);
  step();
  EXPECT_GT(here.frames_under_way(), 100);
}

TEST_F(BulkTest, ItStaysOutOfTheWayOfShortEpochsAndKeepsTheWireBusy) {
  for (Rank rank = 0; rank < 3; ++rank) here.send_messages(rank, 300, kPiece);
  int slowest = 0;
  int steps = 0;
  for (int epoch = 1; epoch <= 50; ++epoch) {
    if (epoch == 20)
      there.delivered[0] = there.delivered[1] = there.delivered[2] = slowest = steps = 0;
    sync();
    int waited = 0;
    for (; there.delivered.back() < epoch; ++waited) step();
    for (int i = 0; i < 8; ++i) step();
    slowest = std::max(slowest, waited);
    steps += waited + 8;
  }
  EXPECT_LE(slowest, 5);
  for (Rank rank = 0; rank < 3; ++rank) EXPECT_GT(there.delivered[rank], steps / 4);
}

TEST_F(BulkTest, ItNeverWaitsForAnAcknowledgmentThatNobodyHasAskedFor) {
  here.send_messages(0, 3, kPiece);  // over a window, and less than the peer answers unasked
  sync();
  here.send_messages(0, 10, kPiece);
  for (int i = 0; i < 20; ++i) step();
  EXPECT_EQ(there.delivered[0], 13);
}

TEST(BulkWindowTest, ItGrowsOnALongPathUntilAQueueForms) {
  constexpr std::size_t kPathHolds = 2 << 20;
  BulkWindow window;
  window.note_round_trip(10ms);
  for (std::uint64_t acknowledged = 0; acknowledged < 200 * kPathHolds; acknowledged += 65536) {
    window.note_round_trip(Time(10ms) * std::max(window.bytes(), kPathHolds) / kPathHolds);
    window.follow(acknowledged);
  }
  EXPECT_GE(window.bytes(), kPathHolds);
  EXPECT_LE(window.bytes(), kPathHolds * 9 / 4);
}

TEST_F(DataPathTest, APausedRanksRecordsDoNotStayBehindTheNewsOfIt) {
  for (Rank rank = 0; rank < 3; ++rank) here.send_messages(rank, 300, kBulk);
  ASSERT_TRUE(here.outboxes[2].refresh());
  here.data.origins().tell_targets(here.turn, 2, wire::Condition::kPaused);
  EXPECT_FALSE(here.outboxes[2].refresh());
}

TEST_F(DataPathTest, ADeadRanksLastRecordsAreAcknowledgedEvenIfAnotherThreadAnswersFirst) {
  const auto notices = here.data.origins().tell_targets(here.turn, 0, wire::Condition::kFailed);
  here.send_messages(1, 1, 8);  // in the same frame
  there.meanwhile = [this] {
    Turn other;
    there.data.links().with_link(other, {0, 0}, [](Link&) {});
    there.data.flush(other);
  };
  ASSERT_EQ(here.data.origins().still_owed(notices).size(), 1);
  step();
  ASSERT_EQ(there.delivered[1], 1);
  EXPECT_TRUE(here.data.origins().still_owed(notices).empty());
}

TEST_F(DataPathTest, AConfirmThatAnotherThreadDrainsAfterARevocationSavesNothing) {
  struct Plain final : Memory {
    explicit Plain(std::byte* bytes) : Memory(bytes) {}
  };
  static std::array<std::byte, 8> word;
  here.data.ranks().with_server(here.turn, 0, [](Server& server) {
    server.expose(0, {.window = 1, .size = std::ssize(word)}, std::make_unique<Plain>(word.data()));
  });
  const wire::Lock lock{.epoch = 1, .window = 1};
  const wire::Operation put{.epoch = 1, .runs = 1};
  Blob operand(sizeof(tidelock::Run) + word.size());
  wire::put(operand.data(), tidelock::Run{0, std::ssize(word)});
  here.outboxes[1].post(1, 0, lock);
  here.outboxes[1].post(wire::header_for<wire::Operation>(1, 0, operand.size()),
                        wire::bytes_of(put), operand);
  here.outboxes[1].post(1, 0, wire::Sync{1, 1, wire::Purpose::kFlush});
  here.outboxes[2].post(2, 0, lock);
  looks_in(1);
  here.data.origins().tell_targets(here.turn, 1, wire::Condition::kPaused);
  for (int i = 0; i < 100 && here.turn.loopback.empty(); ++i, time += timing::kTick)
    here.data.tick(here.turn);

  const Buffer looped = std::exchange(here.turn.loopback, {});
  Bytes rest = looped.view();
  while (const auto record = wire::take_record(rest))
    here.data.router().accept(here.turn, record, {});
  here.data.ranks().leave(here.turn);
  ASSERT_EQ(here.outboxes[1].revocations, 1);

  Turn other;
  here.outboxes[1].post(1, 0, wire::Confirm{1, 1});
  here.data.outboxes().drain(other, 1, DataPath::Reach::kEverything);
  here.data.flush(other);
  here.data.flush(here.turn);
  ASSERT_FALSE(here.lock_events.empty());
  EXPECT_EQ(here.lock_events.front().kind, LockEvent::Kind::kReclaimed);
  EXPECT_EQ(here.lock_events.front().bytes, word.size());
}

TEST_F(DataPathTest, AnUnhurriedAnswerLeavesWithOtherRecordsOrInATick) {
  struct Plain final : Memory {
    Plain() : Memory(nullptr) {}
  };
  here.data.ranks().with_server(here.turn, 0, [](Server& server) {
    server.expose(0, {.window = 1}, std::make_unique<Plain>());
  });
  const auto is_answered_at_once = [&](wire::EpochId epoch, bool is_unhurried) {
    there.outboxes[kEach].post(kEach, 0,
                               wire::Lock{.epoch = epoch, .window = 1, .waives_question = 1});
    there.outboxes[kEach].post(kEach, 0,
                               wire::Sync{epoch, 1, wire::Purpose::kUnlock, 0, is_unhurried});
    there.send_messages(kEach, 0, 0);
    there.delivered = {};
    step();
    step();
    return there.delivered[0] == 1;
  };
  EXPECT_TRUE(is_answered_at_once(1, false));

  EXPECT_FALSE(is_answered_at_once(2, true));
  here.send_messages(1, 1, 8);
  EXPECT_EQ(here.frames_under_way(), 1);
  step();
  EXPECT_EQ(there.delivered[0], 1);

  EXPECT_FALSE(is_answered_at_once(3, true));
  looks_in(1);
  step();
  EXPECT_EQ(there.delivered[0], 1);
}

TEST_F(DataPathTest, ADeadRankIsOwedNothingThatOthersSentAfterIt) {
  const auto notices = here.data.origins().tell_targets(here.turn, 0, wire::Condition::kFailed);
  here.data.flush(here.turn);
  here.send_messages(1, 1, 8);  // at the same instant, in a frame that asks for no answer
  step();
  step();
  ASSERT_EQ(there.delivered[1], 1);
  EXPECT_TRUE(here.data.origins().still_owed(notices).empty());
}

TEST_F(DataPathTest, NobodyStaysInLineForAMachineThatHasCrashed) {
  for (Rank rank = 0; rank < 3; ++rank) here.send_messages(rank, 300, kBulk);
  ASSERT_TRUE(here.outboxes[2].refresh());
  here.data.set_state(1, MachineState::kCrashed);
  here.send_messages(3, 1, 8);
  looks_in(1);
  for (Rank rank = 0; rank < 4; ++rank) EXPECT_FALSE(here.outboxes[rank].refresh()) << rank;
}

TEST_F(DataPathTest, SlowInputIsAppliedInSlices) {
  there.cost = 1ms;
  here.send_messages(0, 200, kBulk);
  Time longest{};
  for (Time before = time; there.delivered[0] < 200; before = time) {
    there.receive(here, 0, SIZE_MAX);
    there.data.chores().do_one(there.turn);
    longest = std::max(longest, time - before);
    ASSERT_GT(time, before);
  }
  EXPECT_LE(longest, 6ms);  // two frames
}

TEST_F(DataPathTest, AnIdleLinkIsSeldomLookedAtUntilItWaitsAgain) {
  looks_in(150);
  EXPECT_EQ(looks_in(500), 10U);
  here.send_messages(0, 1, 8);
  EXPECT_EQ(looks_in(500), 500U);
}

TEST_F(DataPathTest, AProbeEndsIdleness) {
  looks_in(150);
  here.data.links().each_link(here.turn, 1, [&](Link& link) { link.probe_at_once(here.turn.now); });
  EXPECT_EQ(looks_in(500), 500U);
}

TEST_F(DataPathTest, InputEndsIdleness) {
  looks_in(150);
  there.send_messages(kEach, 1, 8);
  here.receive(there, 1, SIZE_MAX);
  EXPECT_EQ(looks_in(100), 100U);
}

struct Settle : checkpoint::Envelope {
  checkpoint::Order order{.verb = checkpoint::Order::Verb::kSettle, .serial = 1};
};

TEST_F(DataPathTest, AThreadThatServesRanksLeavesACheckpointToOthersForAWhile) {
  here.send_messages(0, 1, 8);
  there.receive(here, 0, SIZE_MAX);
  ASSERT_EQ(there.delivered[0], 1);
  here.data.links().tell_engine(here.turn, 1, Settle{{.topic = checkpoint::Order::kTopic}});
  here.data.flush(here.turn);
  there.receive(here, 0, SIZE_MAX);
  ASSERT_TRUE(there.data.chores().any());  // the store's slice
  EXPECT_FALSE(there.data.chores().any_for(there.turn, time));
  EXPECT_TRUE(there.data.chores().any_for(Turn{}, time));
  EXPECT_TRUE(there.data.chores().any_for(there.turn, time + 1ms));  // it has been idle since

  time += 3ms;
  here.send_messages(0, 1, 8);
  there.receive(here, 0, SIZE_MAX);
  EXPECT_TRUE(there.data.chores().any_for(there.turn, time));
}

class Beats : public DataPathTest {
 protected:
  static constexpr Time kBeat = 24ms;
  Beats() { here.turn.beat = there.turn.beat = kBeat; }
};

TEST_F(Beats, HoldNothingWhileNeitherCoreIsBehind) { EXPECT_TRUE(here.send_in_round(0, kBulk)); }

TEST_F(Beats, HoldOnlyBulk) {
  here.turn.is_behind = true;
  EXPECT_TRUE(here.send_in_round(0, 8));
  EXPECT_FALSE(here.send_in_round(0, kBulk));
  EXPECT_FALSE(here.send_in_round(1, kBulk));
  here.data.flush(here.turn);
  there.receive(here, 0, SIZE_MAX);
  EXPECT_EQ(there.delivered[0], 2);
  EXPECT_EQ(there.delivered[1], 1);
}

TEST_F(Beats, HoldNoRecordOfTheEngineItself) {
  here.turn.is_behind = true;
  ASSERT_FALSE(here.send_in_round(0, kBulk));
  here.data.links().tell_engine(here.turn, 1, Settle{{.topic = checkpoint::Order::kTopic}});
  EXPECT_TRUE(here.send_in_round(0, kBulk));
  EXPECT_FALSE(here.send_in_round(0, kBulk));
}

TEST_F(Beats, AreKeptForAPeerOnlyWhileItSaysThatItIsBehind) {
  there.turn.is_behind = true;
  there.send_messages(kEach, 1, 8);
  step();
  EXPECT_FALSE(here.send_in_round(0, kBulk));
  time += 2 * kBeat;
  EXPECT_TRUE(here.send_in_round(0, kBulk));
}

TEST_F(Beats, LeaveAnAnswerToTheTickOnlyIfTheWorkerIsLate) {
  here.turn.is_behind = true;
  const std::size_t before = here.frames_under_way();
  ASSERT_FALSE(here.send_in_round(0, kBulk));
  here.data.links().with_link(here.turn, {1, 0}, &Link::answer);
  const auto tick_sends = [&](Time later) {
    Turn control;
    time += later;
    here.data.tick(control);
    here.data.flush(control);
    return here.frames_under_way() > before;
  };
  EXPECT_FALSE(tick_sends(kBeat));
  EXPECT_TRUE(tick_sends(30ms - kBeat));  // so that with ticks of 20 ms, it leaves within 50
}

// The origin's write has come by link 0, and only link 1 has carried our latest stamp.
class OtherLinksEcho : public testing::Test {
 protected:
  OtherLinksEcho() {
    here.send_messages(0, 1, 8);
    for (int i = 0; i < 4; ++i, time += 1ms) {  // the last needs no answer
      here.receive(there, 1, SIZE_MAX, 1);
      here.send_messages(kEach - 1, 1, 8);
      there.receive(here, 0, SIZE_MAX, 1);
    }
  }

  bool answers_after(const std::function<void(Link&)>& action) {
    there.data.links().with_link(there.turn, {0, 1}, action);
    there.do_chores();
    here.receive(there, 1, SIZE_MAX, 1);
    const Time stamp = 3ms;
    const Time echo = here.data.leases().wanted_at(here.turn, kEach, 0, stamp);
    here.turn.stop_writing();
    return echo >= stamp;
  }

  const Job job = make_job();
  const Directory directory{job};
  Time time = 100s;
  Side here{directory, 0, time, 2};
  Side there{directory, 1, time, 2};
};

TEST_F(OtherLinksEcho, AnswersTheQuestion) { EXPECT_TRUE(answers_after(&Link::answer)); }

TEST_F(OtherLinksEcho, DoesNotOvertakeAnEnd) {
  const wire::End end{wire::End::Of::kRank, kEach};
  there.data.ends().add(end);
  EXPECT_FALSE(answers_after(&Link::answer));
  there.send_messages(2 * kEach - 1, 1, 8);
  answers_after(&Link::answer);
  ASSERT_TRUE(here.data.ends().knows(end));
  EXPECT_TRUE(answers_after(&Link::answer));
}

TEST_F(OtherLinksEcho, WaitsUntilItsEndHasBeenActedOn) {
  time += timing::kLease;
  there.data.ends().add({wire::End::Of::kRank, kEach});
  there.send_messages(2 * kEach - 1, 1, 8);
  EXPECT_FALSE(answers_after(&Link::answer));
}

TEST_F(OtherLinksEcho, DoesNotCountOnceTheOriginHasGivenUp) {
  EXPECT_FALSE(answers_after([&](Link& link) {
    link.withhold_promises(true);
    link.start_link_generation(1, {time + timing::kPromise, time + timing::kPromise});
  }));
}

}  // namespace
}  // namespace tidelock::protocol
