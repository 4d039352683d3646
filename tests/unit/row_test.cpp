// A server that joins operations into rows ends as one that applies each alone: with the same
// stores, answers and reports, through faults, deaths and waits.
#include <gtest/gtest.h>

#include <map>
#include <random>

#include "protocol/rma/server.hpp"

namespace tidelock::protocol {
namespace {

using wire::Action;

constexpr std::int64_t kBytes = 4096;
constexpr std::int64_t kShift = 1024;  // of window 2, within window 1

// One server, and all that it has done.
struct Subject final : Server::Host {
  struct Faulty final : Memory {
    Faulty(Subject& its_subject, std::int64_t its_start)
        : Memory(nullptr), subject(its_subject), start(its_start) {}

    bool takes_rows() const override { return subject.takes_rows; }
    bool may_have_aliases() override { return subject.period < kBytes; }
    Result read(std::span<const tidelock::Run> runs, std::byte* packed) override {
      return each_byte(runs, subject.unreadable, [&](std::byte& at) { *packed++ = at; }).result;
    }
    Moved write(std::span<const tidelock::Run> runs, const std::byte* packed) override {
      return each_byte(runs, subject.unwritable, [&](std::byte& at) {
        at = *packed++;
        subject.stores.emplace_back(&at - subject.bytes.data(), at);
      });
    }
    Moved each_byte(std::span<const tidelock::Run> runs, const Stretch& bad, const auto& visit) {
      ++subject.copies;
      Moved moved;
      for_each_block(runs, [&](const Stretch& block) {
        for (std::int64_t at = start + block.begin; at < start + block.end; ++at) {
          if (bad.meets({at, at + 1})) moved.result = Result::kFault;
          if (moved.result != Result::kDone) return;
          visit(subject.bytes.at(at % subject.period));
          ++moved.before_fault;
        }
      });
      return moved;
    }

    Subject& subject;
    const std::int64_t start;
  };

  explicit Subject(bool rows) : takes_rows(rows) {}

  void expose(ContextId window, std::int64_t start) {
    server.expose(0,
                  {.window = window,
                   .size = kBytes - start,
                   .address = static_cast<std::uint64_t>(kBytes + start)},
                  std::make_unique<Faulty>(*this, start));
  }
  void deliver(Bytes records) {
    now += 1ms, ++delivery;
    while (const wire::Record record = wire::take_record(records)) {
      Server::Following following{records};
      server.handle(record, {0, delivery, record.header.source}, following);
      for (; following.taken > 0; --following.taken) wire::take_record(records);
    }
    settle();
  }
  void settle() {
    server.retry();
    for (server.open_gates(); server.busy(); server.open_gates()) server.work();
  }

  std::byte* send(const wire::Header& header) override {
    return replies[{header.destination, header.kind}].emplace_back(header.body_bytes).data();
  }
  bool has_room(Rank /*origin*/, std::uint64_t& /*place*/) override { return true; }
  Time lease_time() override { return now; }
  Time wanted_at(Rank origin, Time /*needed*/) override {
    return origin == 1 ? echo_of_first.value_or(now) : now;
  }
  bool leased(Rank /*origin*/) override { return true; }
  Aliases& aliases() override { return turns; }
  void depend_on(Rank /*origin*/) override {}
  void lock_event(const LockEvent& /*event*/) override {}

  const bool takes_rows;
  Stretch unreadable;
  Stretch unwritable;
  std::int64_t period = kBytes;  // offsets so far apart are one byte
  std::vector<std::byte> bytes = std::vector<std::byte>(kBytes);
  std::map<std::pair<Rank, wire::Kind>, std::vector<std::vector<std::byte>>> replies;
  std::int64_t copies = 0;
  std::vector<std::pair<std::ptrdiff_t, std::byte>> stores;  // in order
  std::uint64_t delivery = 0;
  Time now{};
  std::optional<Time> echo_of_first;  // while that origin is silent
  Aliases turns{[] {}};
  Server server{*this, now, 0s};
};

template <wire::Plain Body>
std::byte* post(Buffer& records, Rank origin, const Body& body, std::size_t tail_bytes = 0) {
  const wire::Header header = wire::header_for<Body>(origin, 0, tail_bytes);
  return wire::put(
      wire::start_record(records.extend(wire::record_bytes(header.body_bytes)), header), body);
}

// Gives both servers the same random story. In one with waits, rank 1 falls silent at times, and
// the first records may queue behind an exclusive lock. Two rules leave the servers no choice then:
// - It has no more operations than a server remembers. A forgotten write counts as a conflict, and
//   a row is judged before its own writes have driven others out.
// - The silent rank uses one window. Its epochs on two may resume in either order, and a row that
//   meets a fault before a wait can swap them.
class Story {
 public:
  Story(unsigned seed, bool has_waits)
      : random_(seed), windows_(1 + below(2)), has_waits_(has_waits) {
    const std::int64_t bad = any_offset() + below(2) * 2 * kBytes;  // half have no fault
    const std::int64_t length = has_waits ? 20 : 100;
    both([&](Subject& each) {
      each.unwritable = {bad, bad + length};
      each.unreadable = {bad + length / 2, bad + length};
      for (ContextId window = 1; window <= windows_; ++window)
        each.expose(window, window == 1 ? 0 : kShift);
    });
    if (has_waits && below(2) == 0)
      post(records_, kBlocker, wire::Lock{1, 1, 0, 0, wire::Mode::kExclusive, 0, 1});
    for (Rank origin = 1; origin <= kOrigins; ++origin) lock(origin, 0);
  }

  void tell() {
    for (int frame = 0; frame < 12; ++frame) {
      for (std::int64_t rows = 1 + below(has_waits_ ? 2 : 4); rows > 0; --rows)
        add_row(1 + below(kOrigins));
      both([&](Subject& each) { each.deliver(records_.view()); });
      records_.clear();
      if (frame == 1) lose(kBlocker);
      if (frame == 5) lose(kOrigins);
      if (frame == 6) store_plainly(any_offset() % kBytes);
      if (has_waits_ && below(2) == 0) silence(!joined.echo_of_first);
      ASSERT_EQ(joined.stores.size(), single.stores.size()) << "frame " << frame;
    }
    if (below(2) == 0) silence(false);
    for (Rank origin = 1; origin < kOrigins; ++origin) lose(origin);
    for (ContextId window = 1; window <= windows_; ++window)
      post(records_, 9,
           wire::Query{.query = window, .window = window, .topic = wire::Topic::kReports});
    both([&](Subject& each) { each.deliver(records_.view()); });
  }

  Subject joined{true};
  Subject single{false};

 private:
  static constexpr Rank kOrigins = 3;
  static constexpr Rank kBlocker = 4;

  std::int64_t below(std::int64_t end) { return static_cast<std::int64_t>(random_() % end); }
  // Few operations meet only if they are close. These do so through either window.
  std::int64_t any_offset() { return has_waits_ ? kShift + below(200) : below(kBytes + 20); }
  void both(const auto& act) { act(joined), act(single); }

  // Every origin has the same ids for its epochs, which are those of the windows.
  void lock(Rank origin, wire::ReportId seen) {
    for (ContextId window = 1; window <= windows_; ++window)
      post(records_, origin, wire::Lock{window, window, seen, 0, wire::Mode::kShared, 0, 1});
  }
  void lose(Rank origin) {
    both([&](Subject& each) { each.server.origin_lost(origin, Cause::kFailed), each.settle(); });
  }
  // Only a digest can tell that this has made a report untrue.
  void store_plainly(std::int64_t offset) {
    both([&](Subject& each) { each.bytes.at(offset) ^= std::byte{1}; });
  }
  void silence(bool begins) {
    both([&](Subject& each) {
      each.echo_of_first = begins ? std::optional(each.now) : std::nullopt;
      each.settle();
    });
  }

  std::int64_t next_length() {
    if (!has_waits_) return below(3) == 0 ? below(300) : below(10);
    const std::int64_t length = std::min(below(8), operations_left_);
    operations_left_ -= length;
    return length;
  }

  void add_row(Rank origin) {
    constexpr std::array kActions{Action::kPut,           Action::kPut,
                                  Action::kGet,           Action::kAccumulate,
                                  Action::kGetAccumulate, Action::kCompareSwap};
    constexpr std::array kOperators{Operator::kSum, Operator::kReplace, Operator::kNoOp};
    const wire::EpochId window = has_waits_ && origin == 1 ? window_of_first_ : 1 + below(windows_);
    const std::int64_t shift = has_waits_ && window == 2 ? kShift : 0;
    wire::Operation operation{window, 1, kActions[below(6)], Element::kUint32, Operator::kSum};
    for (std::int64_t left = next_length(); left > 0; --left) {
      if (below(10) == 0)
        operation.op = kOperators[below(operation.action == Action::kAccumulate ? 2 : 3)];
      operation.continued = below(50) == 0;
      const bool compares = operation.action == Action::kCompareSwap;
      const tidelock::Run run{any_offset() - shift, 4 * (1 + below(3)), below(8) == 0 ? 3 : 1, 40};
      const bool is_bare =
          operation.action == Action::kGet ||
          (operation.action == Action::kGetAccumulate && operation.op == Operator::kNoOp);
      const std::int64_t operand = is_bare ? 0 : run.bytes() * (compares ? 2 : 1);
      std::byte* const place =
          wire::put(post(records_, origin, operation, sizeof run + operand), run);
      std::generate_n(place, operand, [&] { return static_cast<std::byte>(random_()); });
    }
    if (below(2) == 0) return;
    post(records_, origin, wire::Sync{operation.epoch, ++ticket_, wire::Purpose::kFlush});
    if (below(2) == 0) post(records_, origin, wire::Confirm{operation.epoch, ticket_});
  }

  std::mt19937 random_;
  const ContextId windows_;
  const bool has_waits_;
  const wire::EpochId window_of_first_ = 1 + below(windows_);
  std::int64_t operations_left_ = SharedWrites::kRemembered;
  Buffer records_;
  wire::Ticket ticket_ = 0;
};

void compare_stories(unsigned count, bool have_waits) {
  std::int64_t joined_copies = 0;
  std::int64_t single_copies = 0;
  for (unsigned seed = 0; seed < count; ++seed) {
    SCOPED_TRACE(seed);
    Story story(seed, have_waits);
    ASSERT_NO_FATAL_FAILURE(story.tell());
    ASSERT_TRUE(story.joined.stores == story.single.stores);
    ASSERT_TRUE(story.joined.replies == story.single.replies);
    ASSERT_TRUE(have_waits || story.joined.replies.contains({9, wire::Kind::kReport}));
    joined_copies += story.joined.copies;
    single_copies += story.single.copies;
  }
  EXPECT_LT(joined_copies, single_copies * 9 / 10);
}

TEST(Rows, EndAsSingleOperationsDo) { compare_stories(300, false); }
TEST(Rows, WaitAsSingleOperationsDo) { compare_stories(3000, true); }

TEST(Rows, LoseNoUpdateWhereTwoOffsetsAreOneByte) {
  Subject subject(true);
  subject.period = 64;
  subject.expose(1, 0);
  Buffer records;
  post(records, 1, wire::Lock{.epoch = 1, .window = 1, .far = 1, .waives_question = 1});
  const wire::Operation add{1, 1, Action::kAccumulate, Element::kUint32, Operator::kSum};
  for (const std::int64_t offset : {0, 64, 128}) {
    const tidelock::Run run{offset, 4};
    wire::put(wire::put(post(records, 1, add, sizeof run + 4), run), std::uint32_t{1});
  }
  subject.deliver(records.view());
  EXPECT_EQ(subject.bytes[0], std::byte{3});
}

// Rank 1 falls silent, and rank 2 then writes a word, through the same window or another. Rank 1
// may have given its row up by then, so nothing of it may land there until it has been heard.
TEST(Rows, StopWhereASingleOperationWouldWait) {
  for (const ContextId other : {1, 2}) {
    Subject subject(true);
    subject.expose(1, 0);
    subject.expose(2, kShift);
    Buffer records;
    const auto put = [&](Rank origin, ContextId window, std::int64_t offset) {
      const tidelock::Run run{offset, 1};
      *wire::put(post(records, origin, wire::Operation{window, 1}, sizeof run + 1), run) =
          static_cast<std::byte>(origin);
    };
    const auto deliver = [&] { subject.deliver(records.view()), records.clear(); };
    post(records, 2, wire::Lock{other, other, 0, 0, wire::Mode::kShared, 0, 1});
    post(records, 1, wire::Lock{1, 1, 0, 0, wire::Mode::kShared, 0, 1});
    deliver();
    subject.echo_of_first = subject.now;
    put(2, other, other == 1 ? kShift : 0);
    deliver();

    subject.copies = 0;
    for (std::int64_t offset = kShift - 10; offset < kShift + 10; ++offset) put(1, 1, offset);
    deliver();
    EXPECT_EQ(std::ranges::count(subject.bytes, std::byte{1}), 10);
    EXPECT_EQ(subject.bytes[kShift], std::byte{2});
    subject.echo_of_first.reset();
    subject.settle();
    EXPECT_EQ(std::ranges::count(subject.bytes, std::byte{1}), 20);
    EXPECT_EQ(subject.copies, 2);
  }
}

}  // namespace
}  // namespace tidelock::protocol
