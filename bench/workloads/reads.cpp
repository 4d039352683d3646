// Short reads as DART does them: a shared lock, one get of 8 to 640 bytes, unlock.
#include "bench.hpp"

namespace bench {

void reads(const Settings& s, Meter& meter) {
  constexpr int kWords = 1 << 17;
  constexpr int kLongest = 80;
  Window window(s, kWords);
  window.visit([&](std::uint64_t* own) {
    for (int i = 0; i < kWords; ++i) own[i] = pattern(s.seed, s.rank, i);
  });
  std::vector<double> weights = popularity(s);
  for (int target = 0; target < s.size; ++target) weights[target] *= s.is_remote(target);
  std::discrete_distribution<int> pick_target(weights.begin(), weights.end());
  std::mt19937_64 random(s.seed + s.rank);
  std::array<std::uint64_t, kLongest> words{};

  meter.run(true, [&] {
    const int target = pick_target(random);
    const int count = 1 + static_cast<int>(random() % kLongest);
    const int first = static_cast<int>(random() % (kWords - kLongest));
    MPI_Win_lock(MPI_LOCK_SHARED, target, 0, *window);
    MPI_Get(words.data(), count, MPI_UINT64_T, target, first, count, MPI_UINT64_T, *window);
    MPI_Win_unlock(target, *window);
    meter.count(target, std::int64_t{8} * count);
    for (int i = 0; i < count; ++i) meter.check(words[i] == pattern(s.seed, target, first + i));
  });
}

}  // namespace bench
