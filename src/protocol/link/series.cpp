#include "protocol/link/series.hpp"

#include <algorithm>
#include <bit>

namespace tidelock::protocol {
namespace {

// In the difference of two words that resemble each other, on average. For doubles it is about 3%.
constexpr int kMostBits = 48;
constexpr Time kSweepEvery = 500ms;

}  // namespace

// They lie evenly, but at odd places in their eighths, since an array's first layer may be special.
SentSeries::Samples SentSeries::samples_of(Bytes body) {
  Samples samples{};
  const std::size_t part = body.size() / 8 / samples.size();
  for (std::size_t i = 0; i < samples.size(); ++i)
    std::memcpy(&samples[i], &body[8 * ((i + 1) * part - 1 - i)], 8);
  return samples;
}

SentSeries::Series* SentSeries::find_likest(Pair& pair, std::size_t bytes, const Samples& samples) {
  Series* likest = nullptr;
  int least = kMostBits * static_cast<int>(samples.size());
  for (Series& each : pair.series) {
    if (each.bytes != bytes || each.used_after == pair.syncs) continue;
    int bits = 0;
    for (std::size_t i = 0; i < samples.size(); ++i) {
      const auto [low, high] = std::minmax(samples[i], each.samples[i]);
      bits += static_cast<int>(std::bit_width(high - low));
    }
    if (bits < least) least = bits, likest = &each;
  }
  return likest;
}

// In place of the oldest operation that none has resembled, unless that has had no chance yet.
SentSeries::Series* SentSeries::make_place(Pair& pair) {
  if (pair.series.size() < kMostForPair && !budget_.is_spent()) {
    Series& added = pair.series.emplace_back();
    pair.charge = budget_.charge(sizeof(Pair) + pair.series.capacity() * sizeof(Series));
    return &added;
  }
  Series* oldest = nullptr;
  for (Series& each : pair.series) {
    if (each.kept || each.rest > 0 || each.used_after == pair.syncs) continue;
    if (oldest == nullptr || each.used_after < oldest->used_after) oldest = &each;
  }
  return oldest;
}

bool SentSeries::encode(const wire::Record& operation, const Squeezer& path, bool peer_has_room,
                        Time now, Buffer& coded) {
  const Bytes body = operation.body;
  const std::uint64_t key = key_of(operation.header);
  // The longest code must fit into a record.
  if (body.size() < kLeastBytes || body.size() > wire::kMaxBodyBytes / 32 * 31 ||
      (budget_.is_spent() && !pairs_.contains(key))) {
    return false;
  }
  Pair& pair = pairs_[key];
  const Samples samples = samples_of(body);
  Series* const likest = find_likest(pair, body.size(), samples);
  Series* const series = likest != nullptr ? likest : make_place(pair);
  if (series == nullptr) return false;
  series->bytes = static_cast<std::uint32_t>(body.size());
  series->samples = samples;
  series->used_at = now;
  series->used_after = pair.syncs;
  if (likest == nullptr || (series->rest > 0 && series->rest-- > 0)) return false;
  if (!series->kept) {
    if (!peer_has_room || budget_.is_spent()) return false;
    series->kept = std::make_unique<KeptTrend>(budget_, body.size());
    series->number = ++numbers_;
    series->poor = 0;
  }
  Trend& trend = series->kept->trend;
  coded.resize(sizeof(SeriesHead));
  wire::put(coded.data(), SeriesHead{series->number, series->bytes, trend.versions()});
  trend.encode(body, coded);
  const bool pays = path.pays(body.size(), body.size() - std::min(body.size(), coded.size()));
  series->poor = pays ? 0 : series->poor + 1;
  if (series->poor == kMostPoor) {
    end(*series);
    series->rest = kRest;
  }
  return true;
}

void SentSeries::end(Series& series) {
  if (series.kept) ended_.push_back({series.number});
  series.kept.reset();
}

std::vector<SeriesEnd> SentSeries::take_ended(Time now) {
  if (pairs_.empty() || now - swept_at_ < kSweepEvery) return {};
  swept_at_ = now;
  const auto is_over = [&](const Series& each) { return now - each.used_at >= kKeptFor; };
  for (auto pair = pairs_.begin(); pair != pairs_.end();) {
    std::vector<Series>& all = pair->second.series;
    for (Series& each : all) {
      if (is_over(each)) end(each);
    }
    std::erase_if(all, is_over);
    pair = all.empty() ? pairs_.erase(pair) : std::next(pair);
  }
  return std::exchange(ended_, {});
}

bool ReceivedSeries::decode(Bytes coded, Buffer& plain) {
  const auto head = wire::take<SeriesHead>(coded);
  if (!head || head->bytes > wire::kMaxBodyBytes) return false;
  const auto place = head->version == 0
                         ? by_number_.try_emplace(head->series, budget_, head->bytes).first
                         : by_number_.find(head->series);
  if (place == by_number_.end()) return false;
  Trend& trend = place->second.trend;
  if (head->version + 1 == trend.versions()) return trend.copy_last(plain), true;
  if (head->version == trend.versions() && trend.decode(coded, plain)) return true;
  by_number_.erase(place);
  return false;
}

}  // namespace tidelock::protocol
