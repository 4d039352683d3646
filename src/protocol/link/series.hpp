// The operations that a link carries again and again, such as a halo's strips. The sender finds out
// which earlier one an operation resembles, and both ends then keep the Trend of that series.
// Records are acted on once each and in order, so the two stay alike. Only the sender begins and
// ends a series. See journal/remembering-strips.md.
#pragma once

#include <atomic>
#include <memory>
#include <unordered_map>

#include "base/clock.hpp"
#include "data/trend.hpp"
#include "protocol/link/squeezer.hpp"
#include "wire/record.hpp"

namespace tidelock::protocol {

// The memory for one direction of all a machine's links. No series begins beyond it.
class SeriesBudget {
 public:
  explicit SeriesBudget(std::size_t bytes) : left_(static_cast<std::int64_t>(bytes)) {}
  bool is_spent() const { return left_.load(std::memory_order_relaxed) <= 0; }

  // Gives its bytes back when it goes.
  struct Refund {
    void operator()(SeriesBudget* budget) const { budget->left_ += bytes; }
    std::int64_t bytes;
  };
  using Charge = std::unique_ptr<SeriesBudget, Refund>;
  Charge charge(std::size_t bytes) {
    left_ -= static_cast<std::int64_t>(bytes);
    return {this, {static_cast<std::int64_t>(bytes)}};
  }

 private:
  std::atomic<std::int64_t> left_;
};

// The body of a kSeriesOperation starts with this, and goes on with the Trend's code.
struct SeriesHead {
  std::uint32_t series = 0;
  std::uint32_t bytes = 0;  // of each operation
  std::uint64_t version = 0;
};

// The receiver may forget that series.
struct SeriesEnd {
  static constexpr wire::Kind kKind = wire::Kind::kSeriesEnd;
  std::uint64_t series = 0;
};

struct SeriesBudgets {
  // Each is enough for ranks that send 200 KiB in a step.
  explicit SeriesBudgets(std::size_t slots)
      : sent(std::clamp<std::size_t>(slots, 32, 256) << 20),
        received(std::clamp<std::size_t>(slots, 32, 256) << 20) {}

  SeriesBudget sent;
  SeriesBudget received;
};

struct KeptTrend {
  KeptTrend(SeriesBudget& budget, std::size_t bytes)
      : trend(bytes), charge(budget.charge(Trend::weight(bytes))) {}

  Trend trend;
  SeriesBudget::Charge charge;
};

class SentSeries {
 public:
  static constexpr std::size_t kLeastBytes = 1024;  // of an operation
  static constexpr std::size_t kMostForPair = 32;   // of an origin and a target
  static constexpr int kMostPoor = 8;               // codes in a row that do not pay
  static constexpr int kRest = 1024;                // operations that are left alone after those
  static constexpr Time kKeptFor = 3s;              // after its last operation

  explicit SentSeries(SeriesBudget& budget) : budget_(budget) {}

  // Returns true if `coded` is to be sent in the operation's place, which it then must be.
  bool encode(const wire::Record& operation, const Squeezer& path, bool peer_has_room, Time now,
              Buffer& coded);
  // A series has one operation at most between two syncs, so that like fields do not share one.
  void note_sync(const wire::Header& sync) {
    if (pairs_.empty()) return;
    if (const auto pair = pairs_.find(key_of(sync)); pair != pairs_.end()) ++pair->second.syncs;
  }
  // Returns the series that have ended since the last call. The receiver must be told.
  std::vector<SeriesEnd> take_ended(Time now);
  void clear() { pairs_.clear(); }

 private:
  using Samples = std::array<std::uint64_t, 8>;
  struct Series {
    std::uint32_t bytes = 0;
    std::uint32_t number = 0;
    Samples samples{};  // of the last operation
    Time used_at{};
    std::uint64_t used_after = 0;  // that many syncs
    int poor = 0;
    int rest = 0;
    std::unique_ptr<KeptTrend> kept;  // from the first operation that resembles another
  };
  struct Pair {
    std::uint64_t syncs = 0;
    std::vector<Series> series;
    SeriesBudget::Charge charge;
  };

  static std::uint64_t key_of(const wire::Header& header) {
    return std::uint64_t{header.source} << 32 | header.destination;
  }
  static Samples samples_of(Bytes body);
  static Series* find_likest(Pair& pair, std::size_t bytes, const Samples& samples);
  Series* make_place(Pair& pair);
  void end(Series& series);

  SeriesBudget& budget_;
  std::unordered_map<std::uint64_t, Pair> pairs_;
  std::uint32_t numbers_ = 0;
  std::vector<SeriesEnd> ended_;
  Time swept_at_{};
};

class ReceivedSeries {
 public:
  explicit ReceivedSeries(SeriesBudget& budget) : budget_(budget) {}

  // False if `coded` is nonsense. A series' last operation may be decoded again.
  bool decode(Bytes coded, Buffer& plain);
  void forget(const SeriesEnd& end) { by_number_.erase(end.series); }
  void clear() { by_number_.clear(); }
  bool is_full() const { return budget_.is_spent(); }  // any thread may ask

 private:
  SeriesBudget& budget_;
  std::unordered_map<std::uint64_t, KeptTrend> by_number_;
};

}  // namespace tidelock::protocol
