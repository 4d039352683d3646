// The target's long jobs: each proceeds in slices, is fenced meanwhile, and comes to the same end.
#include "protocol/rma/server.hpp"

#include <gtest/gtest.h>

#include <map>

#include "wire/ranges.hpp"

namespace tidelock::protocol {
namespace {

using wire::Kind;
using wire::Mode;
using wire::Purpose;

class ServerTest : public testing::Test, Server::Host {
 protected:
  struct Plain final : Memory {
    explicit Plain(std::byte* bytes) : Memory(bytes) {}
  };
  struct Alias final : Memory {
    explicit Alias(std::byte* bytes) : Memory(bytes) {}
    bool is_exposed_elsewhere() const override { return true; }
    bool may_have_aliases() override { return true; }
  };

  void expose(ContextId window) {
    server.expose(0, {.window = window, .size = std::ssize(bytes)},
                  std::make_unique<Plain>(bytes.data()));
  }

  // Window 2 has the bytes of window 1 from the eighth on. Rank 1 holds a lock on window 1, and
  // then its machine stops answering.
  void overlap_with_silent_rank() {
    server.expose(0, {.window = 1, .size = 64, .address = 4096},
                  std::make_unique<Plain>(bytes.data()));
    server.expose(0, {.window = 2, .size = 56, .address = 4104},
                  std::make_unique<Plain>(bytes.data() + 8));
    lock(1, 1, Mode::kShared);
    silent = 1;
    last_echo = now;
    later();
  }

  // The same, but windows 1 and 2 are aliases of the same bytes.
  void alias_with_silent_rank() {
    for (const ContextId window : {1, 2})
      server.expose(0, {.window = window, .size = 64}, std::make_unique<Alias>(bytes.data()));
    lock(1, 1, Mode::kShared);
    silent = 1;
    last_echo = now;
    later();
  }
  // What the host does between two deliveries.
  void settle() {
    for (server.open_gates(); std::exchange(is_round_due, false); server.open_gates())
      turns.make_round([&](auto method) { (server.*method)(); });
  }

  template <wire::Plain Body>
  void post(Rank origin, const Body& body, Bytes tail = {}) {
    std::vector<std::byte> all(sizeof body + tail.size());
    std::ranges::copy(tail, wire::put(all.data(), body));
    server.handle({wire::header_for<Body>(origin, 0, tail.size()), all}, {0, delivery, origin});
  }

  // An origin's epoch has the number of its window.
  void lock(Rank origin, ContextId window, Mode mode) {
    post(origin, wire::Lock{.epoch = window, .window = window, .mode = mode, .far = 1});
  }
  void put(Rank origin, ContextId window, const tidelock::Run& run) {
    write(origin, {.epoch = window, .runs = 1}, run);
  }
  void add(Rank origin, ContextId window, const tidelock::Run& run) {
    write(origin, {window, 1, wire::Action::kAccumulate, Element::kUint64, Operator::kSum}, run);
  }
  void write(Rank origin, const wire::Operation& operation, const tidelock::Run& run) {
    std::vector<std::byte> tail(sizeof run + run.bytes(), static_cast<std::byte>(origin));
    wire::put(tail.data(), run);
    post(origin, operation, tail);
  }
  void sync(Rank origin, ContextId window, Purpose purpose) {
    post(origin, wire::Sync{window, 1, purpose});
  }

  // Ranks 1 and 2 share the lock of window 1, and then the machine of rank 1 stops answering.
  void share_with_silent_rank() {
    expose(1);
    lock(2, 1, Mode::kShared);
    lock(1, 1, Mode::kShared);
    silent = 1;
    last_echo = now;
    later();
  }
  void later() { now += 1ms, ++delivery; }

  // The most that `progress` grows in one slice.
  std::int64_t finish(const std::function<std::int64_t()>& progress) {
    std::int64_t most = progress();
    while (server.busy()) {
      const std::int64_t before = progress();
      server.work();
      most = std::max(most, progress() - before);
    }
    return most;
  }

  std::int64_t sent(Kind kind) { return std::ssize(replies[kind]); }
  wire::Ack last_ack() {
    Bytes body = replies[Kind::kAck].back();
    return wire::take<wire::Ack>(body).value();
  }

  std::byte* send(const wire::Header& header) override {
    return replies[header.kind].emplace_back(header.body_bytes).data();
  }
  bool has_room(Rank /*origin*/, std::uint64_t& /*place*/) override { return !backed_up; }
  Time lease_time() override { return now; }
  Time wanted_at(Rank origin, Time needed) override {
    if (needed == now) asked.insert(origin);
    return silent == origin ? last_echo : now;
  }
  bool leased(Rank /*origin*/) override { return true; }
  Aliases& aliases() override { return turns; }
  void depend_on(Rank /*origin*/) override {}
  void lock_event(const LockEvent& /*event*/) override { ++events; }

  std::vector<std::byte> bytes = std::vector<std::byte>(8 << 20);
  std::map<Kind, std::vector<std::vector<std::byte>>> replies;
  std::int64_t events = 0;
  std::uint64_t delivery = 0;
  bool backed_up = false;
  std::optional<Rank> silent;  // its machine, which has it alone
  Time last_echo = kLongAgo;   // from there
  std::set<Rank> asked;        // for an echo of the present time
  Time now{};
  bool is_round_due = false;
  Aliases turns{[this] { is_round_due = true; }};
  Server server{*this, now, 0s};
};

TEST_F(ServerTest, ADeathWithManyWindowsIsFencedAtOnceAndReclaimedInSlices) {
  constexpr ContextId kWindows = 1500;
  for (ContextId window = 1; window <= kWindows; ++window) {
    expose(window);
    for (Rank origin = 1; origin < 5; ++origin) lock(origin, window, Mode::kShared);
  }
  server.origins_lost([](Rank origin) { return origin <= 2; }, Cause::kUnreachable);
  put(1, kWindows, {0, 8});
  EXPECT_EQ(bytes[0], std::byte{0});
  post(3, wire::Query{.query = 1, .window = kWindows, .topic = wire::Topic::kReports});
  EXPECT_LT(finish([&] { return events; }), 100);
  EXPECT_EQ(sent(Kind::kOver), 2 * kWindows);
  EXPECT_EQ(sent(Kind::kReport), 3);  // both, though one was not filed when the question came
}

TEST_F(ServerTest, ARepairThatCountsDuringARevocationAlsoRetiresItsReport) {
  expose(1);
  lock(1, 1, Mode::kExclusive);
  server.origin_changed(1, wire::Condition::kFailed);
  post(2, wire::Lock{.epoch = 1, .window = 1, .seen = 1, .far = 1});
  add(2, 1, {0, 8});
  sync(2, 1, Purpose::kFlush);
  lock(3, 1, Mode::kExclusive);
  server.origin_changed(2, wire::Condition::kPaused);
  ASSERT_EQ(sent(Kind::kRevoke), 1);
  post(2, wire::Confirm{.epoch = 1, .ticket = 1, .repaired = 1});
  server.revoke_done(2, 1);
  Snapshot snapshot;
  server.describe(snapshot);
  ASSERT_EQ(snapshot.targets.at(0).reports.size(), 1);
  EXPECT_EQ(snapshot.targets[0].reports[0].origin, 2);
  EXPECT_EQ(snapshot.targets[0].reports[0].bytes, 0);
}

TEST_F(ServerTest, ARepairThatComesAfterItsReclaimCountsUnlessItsLockWasRevoked) {
  for (const ContextId window : {1, 2}) {
    const Rank dead = 10 + window;
    expose(window);
    lock(dead, window, Mode::kExclusive);
    server.origin_changed(dead, wire::Condition::kFailed);
    post(2, wire::Lock{.epoch = window, .window = window, .seen = 1, .far = 1});
    sync(2, window, Purpose::kFlush);
  }
  lock(3, 2, Mode::kExclusive);
  server.origin_changed(2, wire::Condition::kPaused);
  server.origin_lost(2, Cause::kUnreachable);
  for (const ContextId window : {1, 2}) post(2, wire::Confirm{window, 1, 1});
  Snapshot snapshot;
  server.describe(snapshot);
  ASSERT_EQ(snapshot.targets.size(), 2);
  for (const auto& target : snapshot.targets)
    EXPECT_EQ(target.reports.front().origin, target.window == 1 ? 2 : 12);
}

TEST_F(ServerTest, AWriteWithNoLockIsStillDatedAfterALockHasComeAndGone) {
  expose(1);
  lock(2, 1, Mode::kActive);
  lock(1, 1, Mode::kActive);
  lock(3, 1, Mode::kShared);
  silent = 1;
  last_echo = now;
  later();
  put(2, 1, {0, 8});
  sync(3, 1, Purpose::kUnlock);
  put(1, 1, {0, 8});
  EXPECT_EQ(bytes[0], std::byte{2});
  last_echo = now;
  server.retry();
  EXPECT_EQ(bytes[0], std::byte{1});
}

TEST_F(ServerTest, ADeadOwnersEpochsAreEndedInSlices) {
  for (ContextId window = 1; window <= 300; ++window) {
    expose(window);
    for (Rank origin = 1; origin <= 100; ++origin) lock(origin, window, Mode::kShared);
  }
  server.owner_ended(0);
  for (ContextId window = 1; window <= 300; ++window) put(1, window, {0, 8});
  EXPECT_EQ(bytes[0], std::byte{0});
  int slices = 0;
  for (; server.busy(); ++slices) server.work();
  EXPECT_GT(slices, 10);
  lock(1, 1, Mode::kExclusive);
  EXPECT_TRUE(replies.empty());  // origins have the news from their own engines
}

TEST_F(ServerTest, AFencedOriginWritesNoMoreAndNewcomersWaitForItsReport) {
  expose(1);
  expose(2);
  lock(1, 1, Mode::kShared);
  lock(1, 2, Mode::kActive);
  server.fence_off_origin(1);
  put(1, 1, {0, 8});
  put(1, 2, {0, 8});
  EXPECT_EQ(bytes[0], std::byte{0});
  lock(2, 1, Mode::kShared);
  sync(2, 1, Purpose::kProgress);
  post(3, wire::Query{.query = 1, .window = 1, .topic = wire::Topic::kReports});
  EXPECT_EQ(sent(Kind::kAck) + sent(Kind::kReport), 0);
  server.origin_changed(1, wire::Condition::kFailed);
  EXPECT_EQ(sent(Kind::kAck), 1);
  EXPECT_EQ(sent(Kind::kReport), 2);  // the report, and the end of the answer
}

TEST_F(ServerTest, AFreedWindowIsNotTakenForADeath) {
  expose(1);
  server.withdraw(0, 1);
  lock(1, 1, Mode::kShared);
  ASSERT_EQ(sent(Kind::kOver), 1);
  Bytes body = replies[Kind::kOver].back();
  EXPECT_EQ(wire::take<wire::Over>(body).value().ending, wire::Ending::kWindowFreed);
}

TEST_F(ServerTest, AFlushThatFailsForAnEarlierRejectionLeavesNothingInDoubt) {
  expose(1);
  lock(1, 1, Mode::kExclusive);
  put(1, 1, {0, 8});
  put(1, 1, {std::ssize(bytes), 8});
  post(1, wire::Sync{1, 1, Purpose::kProgress});
  EXPECT_EQ(last_ack().rejected, 1);
  post(1, wire::Sync{1, 2, Purpose::kFlush});
  server.origin_lost(1, Cause::kUnreachable);
  post(2, wire::Query{.query = 1, .window = 1, .topic = wire::Topic::kReports});
  Bytes body = replies[Kind::kReport].at(0);
  wire::take<wire::Report>(body);
  EXPECT_EQ(wire::take<wire::Ranges>(body).value().flags, 0);
}

TEST_F(ServerTest, AFlushThatExcusesEveryRejectionMayHaveSaved) {
  expose(1);
  lock(1, 1, Mode::kExclusive);
  put(1, 1, {std::ssize(bytes), 8});
  post(1, wire::Sync{1, 1, Purpose::kProgress});
  put(1, 1, {0, 8});
  post(1, wire::Sync{1, 2, Purpose::kFlush, 1});
  server.origin_lost(1, Cause::kUnreachable);
  post(2, wire::Query{.query = 1, .window = 1, .topic = wire::Topic::kReports});
  Bytes body = replies[Kind::kReport].at(0);
  wire::take<wire::Report>(body);
  EXPECT_EQ(wire::take<wire::Ranges>(body).value().flags, wire::kInDoubt);
}

TEST_F(ServerTest, AnOriginThatLeavesWaitsForNoGrant) {
  expose(1);
  lock(1, 1, Mode::kExclusive);
  lock(2, 1, Mode::kExclusive);
  put(2, 1, {0, 8});
  sync(2, 1, Purpose::kLastProgress);
  EXPECT_EQ(sent(Kind::kOver), 1);
  sync(1, 1, Purpose::kLastProgress);
  EXPECT_EQ(sent(Kind::kAck), 1);
  sync(1, 1, Purpose::kUnlock);
  EXPECT_EQ(bytes[0], std::byte{0});
}

TEST_F(ServerTest, APausedHolderThatStoresDirectlyFailsOnlyThoseItExcludes) {
  expose(1);
  post(1, wire::Lock{.epoch = 1, .window = 1, .mode = Mode::kShared, .direct = 1});
  lock(2, 1, Mode::kExclusive);
  lock(3, 1, Mode::kShared);
  sync(3, 1, Purpose::kProgress);
  server.origin_changed(1, wire::Condition::kPaused);
  EXPECT_EQ(sent(Kind::kOver), 1);
  EXPECT_EQ(sent(Kind::kAck), 1);
}

TEST_F(ServerTest, NothingLandsInARevokedWindow) {
  expose(1);
  lock(1, 1, Mode::kShared);
  lock(2, 1, Mode::kActive);
  EXPECT_FALSE(server.revoke_window(0, 2));
  EXPECT_TRUE(server.revoke_window(0, 1));
  lock(3, 1, Mode::kShared);
  for (Rank origin = 1; origin <= 3; ++origin) {
    put(origin, 1, {0, 8});
    sync(origin, 1, Purpose::kUnlock);
  }
  EXPECT_EQ(bytes[0], std::byte{0});
  EXPECT_TRUE(replies.empty());
}

TEST_F(ServerTest, AGrantReleasesParkedEpochsInSlicesAndInOrder) {
  expose(1);
  lock(1, 1, Mode::kExclusive);
  for (Rank origin = 2; origin < 250; ++origin) {
    lock(origin, 1, Mode::kExclusive);
    put(origin, 1, {0, 8, 8192, 64});
    sync(origin, 1, Purpose::kUnlock);
  }
  sync(1, 1, Purpose::kUnlock);
  lock(250, 1, Mode::kExclusive);
  put(250, 1, {0, 8});
  EXPECT_LT(finish([&] { return sent(Kind::kAck); }), 20);
  EXPECT_EQ(sent(Kind::kAck), 249);
  EXPECT_EQ(bytes[0], std::byte{250});
  EXPECT_EQ(bytes[64], std::byte{249});
}

TEST_F(ServerTest, AHugeReportLeavesInSlicesAndWaitsForABusyLink) {
  constexpr std::int64_t kRanges = 400'000;
  expose(1);
  lock(1, 1, Mode::kExclusive);
  for (std::int64_t i = 0; i < kRanges; ++i) put(1, 1, {16 * i, 1 + i % 7});
  server.origin_changed(1, wire::Condition::kFailed);
  backed_up = true;
  post(2, wire::Query{.query = 1, .window = 1, .topic = wire::Topic::kReports});
  const std::int64_t share = finish([&] { return sent(Kind::kReport); });
  EXPECT_LT(share, 20);
  server.tick();
  EXPECT_EQ(sent(Kind::kReport), share);
  backed_up = false;
  server.tick();
  EXPECT_LT(finish([&] { return sent(Kind::kReport) - share; }), 20);
  wire::RangeList ranges;
  for (const Bytes body : replies[Kind::kReport]) ranges.append(body.subspan(sizeof(wire::Report)));
  EXPECT_EQ(ranges.size(), kRanges);
}

TEST_F(ServerTest, GetsWaitForABusyLinkAndKeepTheirOrder) {
  expose(1);
  lock(1, 1, Mode::kShared);
  backed_up = true;
  const tidelock::Run run{0, wire::kFragmentBytes};
  for (int i = 0; i < 10; ++i) {
    post(1, wire::Operation{.epoch = 1, .runs = 1, .action = wire::Action::kGet},
         wire::bytes_of(run));
  }
  put(1, 1, {0, 8});
  sync(1, 1, Purpose::kFlush);
  EXPECT_EQ(sent(Kind::kData), 1);
  EXPECT_EQ(sent(Kind::kAck), 0);
  backed_up = false;
  server.retry();
  EXPECT_EQ(sent(Kind::kData), 10);
  EXPECT_EQ(replies[Kind::kData].back()[sizeof(wire::Data)], std::byte{0});
  EXPECT_EQ(sent(Kind::kAck), 1);
}

TEST_F(ServerTest, ASharedHoldersWriteFollowsALaterEpochOnlyIfItIsStillWanted) {
  expose(1);
  lock(1, 1, Mode::kShared);
  silent = 1;
  last_echo = now - 1ms;
  put(1, 1, {0, 8});
  EXPECT_EQ(bytes[0], std::byte{1});
  lock(2, 1, Mode::kShared);
  put(2, 1, {0, 8});
  put(1, 1, {0, 8});
  lock(3, 1, Mode::kShared);
  put(3, 1, {8, 8});
  server.tick();
  EXPECT_EQ(bytes[0], std::byte{2});
  EXPECT_EQ(bytes[8], std::byte{0});  // or newcomers could keep the write waiting for ever
  silent.reset();
  server.retry();
  EXPECT_EQ(bytes[0], std::byte{1});
  EXPECT_EQ(bytes[8], std::byte{3});
}

TEST_F(ServerTest, AWriteFollowsAnEpochOnlyIfItWasWantedAfterItsLastAccess) {
  ContextId window = 0;
  for (const Mode mode : {Mode::kShared, Mode::kExclusive}) {
    expose(++window);
    lock(2, window, mode);
    lock(1, window, mode);
    silent = 1;
    last_echo = now += 1ms;
    now += 1ms;
    ++delivery;
    put(2, window, {0, 8});
    if (mode == Mode::kExclusive) put(1, window, {0, 8});  // it waits in the queue
    sync(2, window, Purpose::kUnlock);
    if (mode == Mode::kShared) put(1, window, {0, 8});
    server.tick();
    EXPECT_EQ(bytes[0], std::byte{2});
    silent.reset();
    server.retry();
    EXPECT_EQ(bytes[0], std::byte{1});
  }
}

TEST_F(ServerTest, AWriteFollowsAnOpenEpochsWriteOnlyIfItWasWantedAfterThat) {
  share_with_silent_rank();
  put(2, 1, {0, 8});
  add(1, 1, {0, 8});
  server.tick();
  EXPECT_EQ(bytes[0], std::byte{2});
  last_echo = now;
  server.retry();
  EXPECT_EQ(bytes[0], std::byte{3});
}

TEST_F(ServerTest, WritesThatDoNotConflictWithAnOpenEpochAskNothing) {
  share_with_silent_rank();
  add(2, 1, {0, 8});
  put(2, 1, {8, 8, 4, 64});
  add(1, 1, {0, 8});
  put(1, 1, {16, 8, 4, 64});  // the next column
  put(1, 1, {24, 48});        // and the rest of a row
  EXPECT_EQ(bytes[0], std::byte{3});
  EXPECT_EQ(bytes[24], std::byte{1});
  put(1, 1, {88, 49});
  EXPECT_EQ(bytes[136], std::byte{2});
}

TEST_F(ServerTest, AnOpenEpochsOldWriteCountsBehindManyNewerOnes) {
  share_with_silent_rank();
  for (std::size_t i = 0; i < 3 * SharedWrites::kRemembered; ++i)
    put(2, 1, {static_cast<std::int64_t>(16 * i), 8});
  for (std::size_t i = 3 * SharedWrites::kRemembered; i-- > 0;)
    put(1, 1, {static_cast<std::int64_t>(8192 + 16 * (i % 2)), 8});
  add(1, 1, {8192, 8});
  EXPECT_EQ(bytes[8192], std::byte{2});  // its own old writes do not
  put(1, 1, {0, 8});
  EXPECT_EQ(bytes[0], std::byte{2});
}

TEST_F(ServerTest, AHolderOvertakesAWaitingWriteForOneQuestionOnly) {
  share_with_silent_rank();
  put(2, 1, {0, 8});
  put(1, 1, {0, 8});
  last_echo = now;
  later();
  add(2, 1, {0, 8});
  server.retry();
  last_echo = now;
  later();
  add(2, 1, {0, 8});
  EXPECT_EQ(bytes[0], std::byte{4});
  server.retry();
  EXPECT_EQ(bytes[0], std::byte{3});
}

TEST_F(ServerTest, HoldersThatGaveWayGoOnOnceTheWaitingWritesOriginHasFailed) {
  share_with_silent_rank();
  put(2, 1, {0, 8});
  put(1, 1, {0, 8});
  later();
  add(2, 1, {0, 8});
  server.retry();
  add(2, 1, {0, 8});
  server.origin_lost(1, Cause::kUnreachable);
  EXPECT_EQ(bytes[0], std::byte{6});
}

TEST_F(ServerTest, AQuestionAboutAConflictKeepsNoLockOutUntilOneHasOvertakenIt) {
  share_with_silent_rank();
  put(2, 1, {0, 8});
  put(1, 1, {0, 8});
  last_echo = now;
  later();
  lock(3, 1, Mode::kShared);
  put(3, 1, {8, 8});
  EXPECT_EQ(bytes[8], std::byte{3});
  server.retry();
  last_echo = now;
  later();
  lock(4, 1, Mode::kShared);
  put(4, 1, {16, 8});
  EXPECT_EQ(bytes[16], std::byte{0});
  server.retry();
  EXPECT_EQ(bytes[0], std::byte{1});
  EXPECT_EQ(bytes[16], std::byte{4});
}

TEST_F(ServerTest, AQuestionKeepsSharedLocksOutButNotForLong) {
  share_with_silent_rank();
  lock(3, 1, Mode::kShared);
  put(1, 1, {0, 8});
  lock(4, 1, Mode::kShared);
  put(4, 1, {0, 8});
  EXPECT_EQ(bytes[0], std::byte{0});
  now += 2s;
  server.tick();
  EXPECT_EQ(bytes[0], std::byte{4});
  silent.reset();
  server.retry();
  EXPECT_EQ(bytes[0], std::byte{1});
}

TEST_F(ServerTest, HoldersDoNotGiveWayForLongToASilentMachine) {
  share_with_silent_rank();
  put(2, 1, {0, 8});
  put(1, 1, {0, 8});
  later();
  add(2, 1, {0, 8});
  server.retry();
  add(2, 1, {0, 8});
  EXPECT_EQ(bytes[0], std::byte{4});
  now += 2s;
  server.tick();
  EXPECT_EQ(bytes[0], std::byte{6});
  for (int i = 0; i < 2; ++i) later(), add(2, 1, {0, 8}), server.tick();
  EXPECT_EQ(bytes[0], std::byte{10});
  last_echo = now;
  server.retry();
  EXPECT_EQ(bytes[0], std::byte{1});
}

TEST_F(ServerTest, AWriteFollowsThoseOfAnotherWindowsHolderOnlyIfItIsStillWanted) {
  overlap_with_silent_rank();
  for (const Mode mode : {Mode::kShared, Mode::kExclusive}) {
    lock(2, 2, mode);
    last_echo = now;
    later();
    put(2, 2, {0, 8});
    put(1, 1, {0, 8});
    put(1, 1, {8, 8});
    EXPECT_EQ(bytes[0], std::byte{1});
    EXPECT_EQ(bytes[8], std::byte{2});
    last_echo = now;
    later();
    add(2, 2, {0, 8});
    EXPECT_EQ(bytes[8], std::byte{2});
    server.retry();
    EXPECT_EQ(bytes[8], std::byte{3});
    sync(2, 2, Purpose::kRelease);
  }
}

TEST_F(ServerTest, AQuestionKeepsLocksOutOfAnotherWindowButNotForLong) {
  overlap_with_silent_rank();
  lock(2, 2, Mode::kShared);
  put(1, 1, {8, 8});
  later();
  lock(3, 2, Mode::kShared);
  put(3, 2, {0, 8});
  EXPECT_EQ(bytes[8], std::byte{0});
  now += 2s;
  server.tick();
  EXPECT_EQ(bytes[8], std::byte{3});
}

TEST_F(ServerTest, AWriteFollowsAnAliasOnlyIfItIsStillWantedAndIsNotOvertaken) {
  alias_with_silent_rank();
  lock(2, 2, Mode::kExclusive);
  put(2, 2, {0, 8});
  put(1, 1, {0, 8});
  settle();
  last_echo = now;
  later();
  add(2, 2, {0, 8});
  settle();
  EXPECT_EQ(bytes[0], std::byte{2});
  server.retry();
  settle();
  EXPECT_EQ(bytes[0], std::byte{3});
  put(1, 1, {0, 8});
  settle();
  EXPECT_EQ(bytes[0], std::byte{3});
}

TEST_F(ServerTest, AQuestionKeepsLocksOutOfAnAliasButNotForLong) {
  alias_with_silent_rank();
  put(1, 1, {0, 8});
  settle();
  lock(2, 2, Mode::kShared);
  sync(2, 2, Purpose::kFlush);
  settle();
  EXPECT_EQ(sent(Kind::kAck), 0);
  now += 2s;
  server.tick();
  settle();
  EXPECT_EQ(sent(Kind::kAck), 1);
  EXPECT_EQ(bytes[0], std::byte{0});
}

TEST_F(ServerTest, AnAliasThatIsFreedPassesItsTurnOn) {
  alias_with_silent_rank();
  put(1, 1, {0, 8});
  settle();
  lock(2, 2, Mode::kShared);
  put(2, 2, {0, 8});
  EXPECT_EQ(bytes[0], std::byte{0});
  server.withdraw(0, 1);
  settle();
  EXPECT_EQ(bytes[0], std::byte{2});
}

TEST_F(ServerTest, AWriteFollowsAFreedWindowOnlyIfItIsStillWanted) {
  overlap_with_silent_rank();
  lock(2, 2, Mode::kExclusive);
  put(2, 2, {0, 8});
  sync(2, 2, Purpose::kUnlock);
  server.withdraw(0, 2);
  put(1, 1, {8, 8});
  EXPECT_EQ(bytes[8], std::byte{2});
  last_echo = now;
  server.retry();
  EXPECT_EQ(bytes[8], std::byte{1});
}

TEST_F(ServerTest, AWriteFollowsALocklessEpochOnlyIfItIsStillWanted) {
  expose(1);
  silent = 1;
  lock(2, 1, Mode::kActive);
  put(2, 1, {0, 8});
  sync(2, 1, Purpose::kUnlock);
  lock(1, 1, Mode::kExclusive);
  put(1, 1, {0, 8});
  server.tick();
  EXPECT_EQ(bytes[0], std::byte{2});
  silent.reset();
  server.retry();
  EXPECT_EQ(bytes[0], std::byte{1});
}

TEST_F(ServerTest, AFencedMachineIsReportedOnlyOnceItIsLost) {
  const auto is_there = [](Rank origin) { return origin <= 2; };
  expose(1);
  for (Rank origin = 1; origin <= 3; ++origin) lock(origin, 1, Mode::kExclusive);
  sync(3, 1, Purpose::kProgress);
  server.fence_off_origins(is_there);
  put(1, 1, {0, 8});
  put(2, 1, {0, 8});
  post(3, wire::Query{.query = 2, .window = 1, .topic = wire::Topic::kReports});
  EXPECT_EQ(bytes[0], std::byte{0});
  EXPECT_EQ(sent(Kind::kAck) + sent(Kind::kReport), 0);
  server.origins_lost(is_there, Cause::kFailed);
  EXPECT_EQ(sent(Kind::kAck), 1);
  EXPECT_EQ(sent(Kind::kReport), 2);  // the holder's report, and the end of the answer
}

TEST_F(ServerTest, WhetherAnEpochArrivedWholeDependsOnItsDeliveriesAndNotOnTheClock) {
  expose(1);
  lock(1, 1, Mode::kExclusive);
  put(1, 1, {0, 8});
  now += 1s;
  sync(1, 1, Purpose::kUnlock);
  EXPECT_FALSE(last_ack().kept);

  lock(2, 1, Mode::kExclusive);
  put(2, 1, {0, 8});
  lock(3, 1, Mode::kExclusive);
  put(3, 1, {0, 8});
  ++delivery;
  sync(3, 1, Purpose::kUnlock);
  sync(2, 1, Purpose::kUnlock);
  EXPECT_FALSE(last_ack().kept);  // in two pieces, but both before its grant
  replies[Kind::kAck].pop_back();
  EXPECT_TRUE(last_ack().kept);
}

// Rank 1 has died with the lock, for which all the others wait with whole epochs.
class RepairWaitTest : public ServerTest {
 protected:
  static constexpr Rank kLast = 101;

  RepairWaitTest() {
    expose(1);
    lock(1, 1, Mode::kExclusive);
    for (Rank origin = 2; origin <= kLast; ++origin) {
      later();
      lock(origin, 1, Mode::kExclusive);
      put(origin, 1, {0, 8});
      sync(origin, 1, Purpose::kUnlock);
    }
    server.origin_changed(1, wire::Condition::kFailed);
    later();
  }

  void come_back(Rank origin, bool repairs) {
    post(origin, wire::Lock{.epoch = 2, .window = 1, .seen = 1, .far = 1});
    if (repairs) post(origin, wire::Confirm{2, 0, 1});
    later();
    asked.clear();
    post(origin, wire::Sync{2, 1, Purpose::kUnlock});
    finish([] { return 0; });
  }
};

TEST_F(RepairWaitTest, OneRankIsRefusedAndTheOthersGoOnInOrderAfterItsRepair) {
  EXPECT_EQ(sent(Kind::kOver), 1);
  EXPECT_EQ(sent(Kind::kAck), 0);
  come_back(2, true);
  EXPECT_EQ(sent(Kind::kOver), 1);
  EXPECT_EQ(sent(Kind::kAck), kLast - 1);
  EXPECT_EQ(bytes[0], std::byte{kLast});
}

TEST_F(RepairWaitTest, AllWhoWereOvertakenAreAskedAtOnce) {
  silent = 3;
  come_back(2, true);
  EXPECT_EQ(sent(Kind::kAck), 1);
  EXPECT_EQ(asked.size(), kLast - 2);
}

TEST_F(RepairWaitTest, NobodyActsUntoldIfTheFirstDoesNotRepair) {
  come_back(2, false);
  EXPECT_EQ(sent(Kind::kOver), 3);
  EXPECT_EQ(bytes[0], std::byte{0});
  come_back(4, true);
  EXPECT_EQ(sent(Kind::kOver), 3);
  EXPECT_EQ(bytes[0], std::byte{kLast});
}

TEST_F(RepairWaitTest, RanksThatNeverComeBackHoldTheQueueUpOnlyAFewTimes) {
  int waits = 0;
  for (; sent(Kind::kOver) < kLast - 1 && waits < 100; ++waits) {
    now += timing::kRepairWait;
    server.tick();
  }
  EXPECT_EQ(waits, 6);
  EXPECT_EQ(sent(Kind::kAck), 0);
}

}  // namespace
}  // namespace tidelock::protocol
