// Assembly as finite-element and Global Arrays codes do it: under one MPI_Win_lock_all, sums into
// scattered words of other ranks.
#include "bench.hpp"

namespace bench {
namespace {

constexpr int kWords = 1 << 16;
constexpr int kPatterns = 32;
constexpr int kCallsPerTurn = 4;

// Every rank makes the same ones, of 8 to 512 different words in rising order.
struct Pattern {
  std::vector<int> places;
  MPI_Datatype type = MPI_DATATYPE_NULL;
};

Pattern make_pattern(std::mt19937_64& random) {
  const int words = 8 << random() % 7;
  const int room = kWords / words;
  Pattern made;
  for (int i = 0; i < words; ++i)
    made.places.push_back(i * room + static_cast<int>(random() % room));
  MPI_Type_create_indexed_block(words, 1, made.places.data(), MPI_UINT64_T, &made.type);
  MPI_Type_commit(&made.type);
  return made;
}

}  // namespace

// A turn is a few accumulates, to targets that Zipf's law chooses, and MPI_Win_flush_all.
void indexed_accumulates(const Settings& s, Meter& meter) {
  Window window(s, kWords);
  std::mt19937_64 random(s.seed);
  std::array<Pattern, kPatterns> patterns;
  for (Pattern& each : patterns) each = make_pattern(random);
  std::array<std::uint64_t, 512> terms{};
  for (std::size_t i = 0; i < terms.size(); ++i) terms[i] = pattern(s.seed, 0, i);
  std::vector<double> weights = popularity(s);
  weights[s.rank] = 0;
  std::discrete_distribution<int> pick_target(weights.begin(), weights.end());
  random.seed(s.seed + s.rank + 1);
  std::vector<std::array<std::uint64_t, kPatterns>> sent(s.size);

  MPI_Win_lock_all(0, *window);
  meter.run(true, [&] {
    for (int call = 0; call < kCallsPerTurn; ++call) {
      const int target = pick_target(random);
      const std::size_t chosen = random() % kPatterns;
      const int words = static_cast<int>(patterns[chosen].places.size());
      MPI_Accumulate(terms.data(), words, MPI_UINT64_T, target, 0, 1, patterns[chosen].type,
                     MPI_SUM, *window);
      ++sent[target][chosen];
      meter.count(target, std::int64_t{8} * words);
    }
    MPI_Win_flush_all(*window);
  });
  MPI_Win_unlock_all(*window);

  std::array<std::uint64_t, kPatterns> received{};
  MPI_Reduce_scatter_block(sent.data(), received.data(), kPatterns, MPI_UINT64_T, MPI_SUM,
                           MPI_COMM_WORLD);
  std::vector<std::uint64_t> expected(kWords);
  for (int chosen = 0; chosen < kPatterns; ++chosen) {
    auto& [places, type] = patterns[chosen];
    for (std::size_t i = 0; i < places.size(); ++i)
      expected[places[i]] += received[chosen] * terms[i];
    MPI_Type_free(&type);
  }
  window.visit(
      [&](std::uint64_t* own) { meter.check(std::equal(expected.begin(), expected.end(), own)); });
}

}  // namespace bench
