// A rank scribbles over a target's gate and its own stage. The engine may look only within the
// window and may store nothing, and once the gate's users are gone an honest rank must be served.
// Nor may an epoch there get too early a date.
#include <gtest/gtest.h>

#include <random>

#include "protocol/gate/gate_user.hpp"
#include "protocol/rma/server.hpp"

namespace tidelock::protocol {
namespace {

constexpr std::array<Rank, 3> kRanks{0, 1, 2};
constexpr Rank kHonest = 3;  // on another machine
constexpr std::int64_t kWindowBytes = 4096;

struct Shared {
  wire::Gate gate;
  wire::Stage stage;
};

struct Site final : GateSite {
  explicit Site(Shared& its_shared) : shared(its_shared) {}
  wire::Gate& gate() override { return shared.gate; }
  wire::GateAddress address() const override { return {.token = 1, .seats = kRanks.size()}; }
  Rank rank_at(std::size_t seat) const override { return kRanks.at(seat); }
  std::size_t seat_of(Rank rank) const override {
    return std::ranges::find(kRanks, rank) - kRanks.begin();
  }
  const wire::Stage& stage(std::size_t) const override { return shared.stage; }
  void linger() override {}
  void halt(std::size_t) override {}
  Shared& shared;
};

struct GatedMemory final : Memory {
  GatedMemory(int& its_looks, Shared& its_shared)
      : Memory(nullptr), looks(its_looks), shared(its_shared) {}
  Result read(std::span<const Run> runs, std::byte* packed) override {
    for (const Run& run : runs) EXPECT_TRUE(run.lowest() >= 0 && run.limit() <= kWindowBytes);
    std::fill_n(packed, packed_bytes(runs), std::byte(++looks % 2));
    return Result::kDone;
  }
  Moved write(std::span<const Run>, const std::byte*) override {
    ADD_FAILURE() << "the engine stored nonsense";
    return {};
  }
  std::unique_ptr<GateSite> make_gate() override { return std::make_unique<Site>(shared); }
  int& looks;
  Shared& shared;
};

class Bench final : Server::Host {
 public:
  explicit Bench(std::uint64_t seed) : random_(seed) {
    server_.expose(0, {.window = 1, .size = kWindowBytes},
                   std::make_unique<GatedMemory>(looks_, *shared_));
    pass(1, wire::Query{.window = 1, .topic = wire::Topic::kGate});
  }

  void scribble() {
    wire::Gate& gate = shared_->gate;
    gate.word = wire::Gate::Occupant::set(random_(), random_() % 5);
    gate.present[0] = random_() % 16;
    wire::Seat& seat = gate.seats[random_() % 4];
    seat.state = random_() % 3 * wire::Seat::kRound + random_() % 8;
    seat.epoch = random_() % 4;
    seat.direct = random_() % 8 == 0;
    for (int i = 0; i < 50; ++i) {
      gate.log[random_() % gate.log.size()] = {run(),
                                               wire::Seat::round_of(seat.state) + random_() % 4};
    }
    wire::Stage& stage = shared_->stage;
    stage.describe(std::array{run(), run()});
    stage.values.fill(std::byte{1});
    stage.progress = {static_cast<std::uint32_t>(number(300)),
                      static_cast<std::uint16_t>(number(100)),
                      static_cast<std::uint16_t>(number(stage.values.size()))};
    if (random_() % 10 == 0) stage.run_count = random_();

    const Rank origin = kRanks[random_() % kRanks.size()];
    pass(origin, wire::Lock{.epoch = random_() % 4,
                            .window = 1,
                            .mode = static_cast<wire::Mode>(random_() % 4),
                            .seating = static_cast<wire::Seating>(random_() % 3)});
    pass(origin, wire::Sync{random_() % 4, 8, static_cast<wire::Purpose>(random_() % 5)});
    now_ += 20ms;
    server_.tick();
    server_.open_gates();
  }

  // Returns whether the nonsense reached the window.
  bool check_recovery() {
    for (const Rank rank : kRanks) server_.origin_changed(rank, wire::Condition::kFailed);
    while (server_.busy()) server_.work();
    pass(kHonest, wire::Lock{.epoch = 1, .window = 1, .seen = ~wire::ReportId{0}});
    pass(kHonest, wire::Sync{1, 77, wire::Purpose::kUnlock});
    EXPECT_TRUE(last_.kind == wire::Kind::kAck && last_.destination == kHonest);
    return looks_ > 0;
  }

  // Rank 1 logs this write under its lock, and dies. Returns whether its report is refused.
  bool is_spoiled_by(const Run& logged) {
    const std::atomic<Time> stamp{};
    GateUser user(shared_->gate, Site(*shared_).address(), 1, stamp);
    EXPECT_TRUE(user.begin_lock({.epoch = 1}) == GateUser::Answer::kYes && user.leave());
    EXPECT_EQ(user.begin_write(1, {&logged, 1}, wire::Effect::kReplaces), GateUser::Answer::kYes);
    user.log({&logged, 1});
    EXPECT_TRUE(user.leave());
    server_.origin_changed(1, wire::Condition::kFailed);
    ++looks_;  // so that the count finds the bytes unchanged
    pass(kHonest, wire::Query{.query = 1, .window = 1, .topic = wire::Topic::kReports});
    EXPECT_EQ(reports_.size(), 1);
    return reports_.at(0).is_spoiled != 0;
  }

 private:
  std::int64_t number(std::uint64_t usual) {
    if (random_() % 8 != 0) return static_cast<std::int64_t>(random_() % usual);
    return static_cast<std::int64_t>(random_()) >> random_() % 64;
  }
  Run run() { return {number(kWindowBytes), number(64), number(8), number(200)}; }

  template <class Body>
  void pass(Rank origin, const Body& body) {
    server_.handle({wire::header_for<Body>(origin, 0), wire::bytes_of(body)}, {});
    server_.open_gates();
  }

  std::byte* send(const wire::Header& header) override {
    if (Bytes body = body_; last_.kind == wire::Kind::kReport)
      reports_.push_back(wire::take<wire::Report>(body).value());
    last_ = header;
    body_.resize(header.body_bytes);
    return body_.data();
  }
  bool has_room(Rank, std::uint64_t&) override { return true; }
  Time lease_time() override { return {}; }
  Time wanted_at(Rank, Time needed) override { return needed; }
  bool leased(Rank) override { return true; }
  Aliases& aliases() override { return aliases_; }
  void depend_on(Rank) override {}
  void lock_event(const LockEvent&) override {}

  std::mt19937_64 random_;
  int looks_ = 0;
  std::unique_ptr<Shared> shared_ = std::make_unique<Shared>();
  wire::Header last_;
  std::vector<std::byte> body_;
  std::vector<wire::Report> reports_;
  Time now_ = 1s;
  Aliases aliases_{[] {}};
  Server server_{*this, now_, 100ms};
};

TEST(Fuzz, Gate) {
  int reached = 0;
  for (std::uint64_t seed = 0; seed < 100 && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Bench bench(seed);
    for (int i = 0; i < 60; ++i) bench.scribble();
    reached += bench.check_recovery() ? 1 : 0;
  }
  EXPECT_GT(reached, 50) << "the nonsense no longer reaches the window";
}

TEST(GateLog, AnEntryThatMakesNoSenseSpoilsTheReport) {
  EXPECT_FALSE(Bench(0).is_spoiled_by({0, 8}));
  EXPECT_TRUE(Bench(0).is_spoiled_by({kWindowBytes, 8}));
}

struct GateDates : testing::Test {
  GateDates() {
    keeper.open({});
    EXPECT_EQ(user.begin_lock({.epoch = 1}), GateUser::Answer::kYes);
    EXPECT_TRUE(user.leave());
  }

  std::unique_ptr<Shared> shared = std::make_unique<Shared>();
  Gatekeeper keeper{std::make_unique<Site>(*shared)};
  std::atomic<Time> latest_stamp{4s};
  GateUser user{shared->gate, keeper.address(), 0, latest_stamp};
};

TEST_F(GateDates, ALockNeedsAStampAfterTheOneThatItsUnlockSaw) {
  latest_stamp = 5s;
  EXPECT_EQ(user.unlock(1), GateUser::Unlocked::kQuietly);
  keeper.shut();
  EXPECT_EQ(keeper.left_by(9s), 5s + 1ns);
  shared->gate.stamp_at_unlock = Time::max();
  EXPECT_EQ(keeper.left_by(9s), 9s);
}

TEST_F(GateDates, AReadWithNoLockCannotHideBehindAnEarlierLock) {
  EXPECT_FALSE(user.begin_read(GateUser::kLockless));
  EXPECT_EQ(user.enter(GateUser::kLockless), GateUser::Answer::kYes);
  EXPECT_TRUE(user.leave());
  EXPECT_TRUE(user.begin_read(GateUser::kLockless));
  keeper.shut();
  EXPECT_EQ(keeper.left_by(9s), 9s);
}

}  // namespace
}  // namespace tidelock::protocol
