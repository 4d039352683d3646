// Feeds an engine nonsense through a rank's real mailbox, positions and all. No byte outside the
// window may change, and once that rank is gone an honest one must be served. FUZZ_SEEDS sets the
// number of runs. tests/fuzz has the coverage-guided fuzzers of the decoders.
#include <gtest/gtest.h>
#include <sys/mman.h>

#include <csignal>
#include <system_error>

#include "base/fd.hpp"
#include "engine/local/rank_port.hpp"
#include "harness/memory_outbox.hpp"
#include "protocol/machine.hpp"
#include "unit/nonsense.hpp"

namespace tidelock::fuzz {
namespace {

using protocol::Machine;

constexpr Rank kHonest = 0;
constexpr Rank kSuspect = 1;  // on the same machine; ranks 2 and 3 are on the other
constexpr std::int64_t kWindowBytes = 4096;
constexpr std::byte kGuard{0xa5};

struct PlainMemory : protocol::Memory {
  explicit PlainMemory(std::byte* base) : Memory(base) {}
};

// Any rank may do that, and the window then rightly serves nobody.
bool revokes_the_window(Bytes bytes) {
  const wire::Record record = wire::take_record(bytes);
  const wire::Kind kind = record.header.kind;
  return (kind == wire::Kind::kAnnounceRevocation || kind == wire::Kind::kRevokeContext) &&
         record.as<ContextId>() == 1;
}

class Bench final : Machine::Host, protocol::Transport {
 public:
  Bench() { send(wire::Expose{.window = 1, .size = kWindowBytes}); }

  // What a rank would have to do to its own mailbox.
  void scribble(Nonsense& nonsense) {
    const Blob record = nonsense.record(kSuspect);
    if (revokes_the_window(record)) return;
    if (std::byte* place = writer_.reserve(record.size())) std::ranges::copy(record, place);
    writer_.publish();
    if (nonsense.one_in(1000)) mailbox_->outbox.published = nonsense.number(1 << 20);
    if (nonsense.one_in(100)) mailbox_->inbox.consumed = nonsense.number(1 << 20);
    machine_.data().outboxes().drain(machine_.turn(), kSuspect,
                                     protocol::DataPath::Reach::kEverything);
    step(nonsense);
  }

  // Returns how many operations the nonsense got applied.
  std::uint64_t check_recovery() {
    const std::uint64_t applied = machine_.snapshot().counters.operations;
    port_.close();
    machine_.rank_ended(kSuspect, SIGKILL);
    machine_.crash_confirmed(1);
    machine_.settle();
    send(wire::Lock{.epoch = 1, .window = 1, .seen = ~wire::ReportId{0}});
    send(wire::Sync{.epoch = 1, .ticket = 77, .purpose = wire::Purpose::kUnlock});
    Bytes last = delivered_;
    const auto ack = wire::take_record(last);
    EXPECT_TRUE(ack.header.kind == wire::Kind::kAck && ack.as<wire::Ack>()->ticket == 77);
    const auto guard_bytes = std::count(memory_.begin(), memory_.begin() + kWindowBytes, kGuard) +
                             std::count(memory_.end() - kWindowBytes, memory_.end(), kGuard);
    EXPECT_EQ(guard_bytes, 2 * kWindowBytes);
    return applied;
  }

 private:
  static Fd mailbox_file() {
    Fd file(checked(memfd_create("mailbox", 0), "memfd_create"));
    checked(ftruncate(file.get(), sizeof(wire::Mailbox)), "ftruncate");
    return file;
  }

  template <class Body>
  void send(const Body& body) {
    honest_.post(kHonest, kHonest, body);
    machine_.data().outboxes().drain(machine_.turn(), kHonest,
                                     protocol::DataPath::Reach::kEverything);
  }

  void step(Nonsense& nonsense) {
    if (nonsense.one_in(10)) {
      clock_ += timing::kTick;
      machine_.beat();
      machine_.tick();
    }
    machine_.settle();
    port_.publish();
  }

  std::byte* deliver(Rank rank, std::size_t bytes) override {
    if (rank == kSuspect) return port_.deliver(bytes);
    delivered_.resize(bytes);
    return delivered_.data();
  }
  protocol::Outbox& outbox(Rank rank) override {
    return rank == kSuspect ? static_cast<protocol::Outbox&>(port_) : honest_;
  }
  void publish(Rank) override {}
  void chores_waiting() override {}
  void errands_waiting() override {}
  Time read_clock() const override { return clock_; }
  std::unique_ptr<protocol::Memory> open_memory(Rank rank, const wire::Expose&) override {
    if (rank != kHonest) throw std::system_error(EINVAL, std::generic_category());
    return std::make_unique<PlainMemory>(memory_.data() + kWindowBytes);
  }
  void send_datagram(MachineId, Bytes) override {}
  std::size_t send(protocol::LinkId, std::span<const Bytes> all) override { return all.size(); }
  void rank_attached(Rank, std::int64_t) override {}
  void machine_changed(MachineId, protocol::MachineState) override {}
  void rank_failed(const protocol::RankEnd&) override {}
  void lock_event(const protocol::LockEvent&) override {}
  void dismiss_ranks() override {}
  void job_ended(const protocol::Verdict&) override {}

  const Job job_{
      .machines = {{"here"}, {"there"}}, .machine_of = {0, 0, 1, 1}, .hold_limit = 100ms};
  Blob memory_ = Blob(3 * kWindowBytes, kGuard);
  Blob delivered_;  // the honest rank's last record
  Fd file_ = mailbox_file();
  Mapping ranks_view_{file_.get(), 0, sizeof(wire::Mailbox)};
  wire::Mailbox* mailbox_ = ranks_view_.as<wire::Mailbox>();
  wire::QueueWriter<> writer_{&mailbox_->outbox};
  engine::RankPort port_{kSuspect, Mapping(file_.get(), 0, sizeof(wire::Mailbox))};
  harness::MemoryOutbox honest_;
  Time clock_ = 100s;
  Directory directory_{job_};
  Machine machine_{directory_, 0, 2, *this, *this};
};

TEST(Fuzz, RanksMailbox) {
  const char* wanted = std::getenv("FUZZ_SEEDS");
  const std::uint64_t seeds = wanted != nullptr ? std::stoull(wanted) : 400;
  std::uint64_t applied = 0;
  for (std::uint64_t seed = 0; seed < seeds && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Nonsense nonsense(seed);
    Bench bench;
    for (int i = 0; i < 300; ++i) bench.scribble(nonsense);
    applied += bench.check_recovery();
  }
  EXPECT_GT(applied, seeds) << "the nonsense no longer reaches the window";
}

}  // namespace
}  // namespace tidelock::fuzz
