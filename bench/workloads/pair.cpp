// One origin, rank 0, and one target, the last rank: latency, rate and bandwidth.
#include <numeric>

#include "bench.hpp"

namespace bench {
namespace {

constexpr int kSmallPerEpoch = 1024;
constexpr int kBulkWords = 1 << 17;  // 1 MiB
constexpr int kBulkPerEpoch = 8;

// Repeats `body(target, window, number of the epoch)` under the exclusive lock. Afterwards, word i
// of the target's window must hold `expected(i, number of the last epoch)`. Before, `expected(i,
// 0)`.
template <class Body, class Expected>
void run_pair(const Settings& s, Meter& meter, int words, Body body, Expected expected) {
  const int target = s.size - 1;
  Window window(s, words);
  window.visit([&](std::uint64_t* own) {
    for (int i = 0; i < words; ++i) own[i] = expected(i, 0);
  });
  std::uint64_t epoch = 0;
  meter.run(s.rank == 0, [&] {
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, target, 0, *window);
    body(target, *window, ++epoch);
    MPI_Win_unlock(target, *window);
  });
  MPI_Bcast(&epoch, 1, MPI_UINT64_T, 0, MPI_COMM_WORLD);
  window.visit([&](const std::uint64_t* own) {
    for (int i = 0; s.rank == target && i < words; ++i) meter.check(own[i] == expected(i, epoch));
  });
}

// Scattered, so that no MPI can merge neighbouring operations into one.
std::vector<int> shuffled_slots(const Settings& s, int count) {
  std::vector<int> slots(count);
  std::iota(slots.begin(), slots.end(), 0);
  std::ranges::shuffle(slots, std::mt19937_64(s.seed));
  return slots;
}

void put_words(const Settings& s, Meter& meter, int count) {
  const std::vector<int> slots = shuffled_slots(s, count);
  std::vector<std::uint64_t> values(count);
  const auto value = [&](int slot, std::uint64_t epoch) { return pattern(s.seed, slot, epoch); };
  const auto body = [&](int target, MPI_Win win, std::uint64_t epoch) {
    for (const int slot : slots) {
      values[slot] = value(slot, epoch);
      MPI_Put(&values[slot], 1, MPI_UINT64_T, target, slot, 1, MPI_UINT64_T, win);
      meter.count(target, 8);
    }
  };
  run_pair(s, meter, count, body, value);
}

}  // namespace

void lock_put(const Settings& s, Meter& meter) { put_words(s, meter, 1); }

void small_puts(const Settings& s, Meter& meter) { put_words(s, meter, kSmallPerEpoch); }

void small_accumulates(const Settings& s, Meter& meter) {
  const std::vector<int> slots = shuffled_slots(s, kSmallPerEpoch);
  std::vector<std::uint64_t> addends(kSmallPerEpoch);
  for (const int slot : slots) addends[slot] = pattern(s.seed, slot);
  const auto body = [&](int target, MPI_Win win, std::uint64_t) {
    for (const int slot : slots) {
      MPI_Accumulate(&addends[slot], 1, MPI_UINT64_T, target, slot, 1, MPI_UINT64_T, MPI_SUM, win);
      meter.count(target, 8);
    }
  };
  run_pair(s, meter, kSmallPerEpoch, body,
           [&](int slot, std::uint64_t epochs) { return addends[slot] * epochs; });
}

// Each block's first word changes with the epoch, so that a stale block is caught.
void bulk_puts(const Settings& s, Meter& meter) {
  const auto value = [&](int i, std::uint64_t epoch) {
    return pattern(s.seed, i % kBulkWords == 0 ? epoch : epoch != 0, i);
  };
  std::vector<std::uint64_t> data(std::size_t{kBulkPerEpoch} * kBulkWords);
  for (int i = 0; i < std::ssize(data); ++i) data[i] = value(i, 1);
  const auto body = [&](int target, MPI_Win win, std::uint64_t epoch) {
    for (int first = 0; first < std::ssize(data); first += kBulkWords) {
      data[first] = value(first, epoch);
      MPI_Put(&data[first], kBulkWords, MPI_UINT64_T, target, first, kBulkWords, MPI_UINT64_T, win);
      meter.count(target, std::int64_t{8} * kBulkWords);
    }
  };
  run_pair(s, meter, kBulkPerEpoch * kBulkWords, body, value);
}

// Each block's last word is checked and cleared after every epoch, and all words after the last.
void bulk_gets(const Settings& s, Meter& meter) {
  const auto value = [&](int i, std::uint64_t) { return pattern(s.seed, 0, i); };
  std::vector<std::uint64_t> data(std::size_t{kBulkPerEpoch} * kBulkWords);
  const auto body = [&](int target, MPI_Win win, std::uint64_t epoch) {
    for (int first = 0; first < std::ssize(data); first += kBulkWords) {
      const int last = first + kBulkWords - 1;
      meter.check(epoch == 1 || data[last] == value(last, 0));
      data[last] = 0;
      MPI_Get(&data[first], kBulkWords, MPI_UINT64_T, target, first, kBulkWords, MPI_UINT64_T, win);
      meter.count(target, std::int64_t{8} * kBulkWords);
    }
  };
  run_pair(s, meter, kBulkPerEpoch * kBulkWords, body, value);
  for (int i = 0; s.rank == 0 && i < std::ssize(data); ++i) meter.check(data[i] == value(i, 0));
}

}  // namespace bench
