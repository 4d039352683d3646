// The window, the skew, and the sums behind each line of results.
#include "bench.hpp"

#include <cmath>
#include <cstdio>
#include <fstream>
#include <nlohmann/json.hpp>

namespace bench {
namespace {

// Every packet that the loopback interface has carried. In a network namespace, only the job's.
std::int64_t loopback_packets() {
  std::ifstream table("/proc/net/dev");
  std::string word;
  std::int64_t bytes = 0;
  std::int64_t packets = 0;
  while (table >> word && word != "lo:") continue;
  table >> bytes >> packets;
  return packets;
}

std::uint64_t spin(std::int64_t turns) {
  volatile std::uint64_t value = 1;
  for (std::int64_t turn = 0; turn < turns; ++turn) value = value * 3 + 1;
  return value;
}

double turns_per_second() {
  constexpr int kTurns = 20000;
  double shortest = 1;
  for (int trial = 0; trial < 20; ++trial) {
    const double start = now();
    spin(kTurns);
    shortest = std::min(shortest, now() - start);
  }
  return kTurns / shortest;
}

template <class T>
T reduced(T value, MPI_Datatype type, MPI_Op op, int count = 1) {
  MPI_Allreduce(MPI_IN_PLACE, &value, count, type, op, MPI_COMM_WORLD);
  return value;
}

double ratio(std::int64_t part, std::int64_t whole) {
  return whole == 0 ? 0 : static_cast<double>(part) / static_cast<double>(whole);
}

}  // namespace

void compute(double seconds) {
  static const double speed = turns_per_second();
  spin(static_cast<std::int64_t>(seconds * speed));
}

std::vector<double> popularity(const Settings& settings) {
  std::vector<double> weights;
  for (int place = 1; place <= settings.size; ++place) weights.push_back(1.0 / place);
  std::ranges::shuffle(weights, std::mt19937_64(settings.seed));
  return weights;
}

int neighbour(const Settings& settings, int side) {
  const bool is_near = settings.one_machine() || (settings.has_near_neighbours && side < 2);
  const int distance = (is_near ? 1 : settings.ranks_per_machine) + side / 2;
  return ((settings.rank + (side % 2 == 0 ? -distance : distance)) % settings.size +
          settings.size) %
         settings.size;
}

static void abort_with_code(MPI_Win*, int* code, ...) { MPI_Abort(MPI_COMM_WORLD, *code); }

Window::Window(const Settings& settings, std::size_t words) : rank_(settings.rank) {
  constexpr int kWord = sizeof(std::uint64_t);
  const auto bytes = static_cast<MPI_Aint>(words * kWord);
  MPI_Info info = MPI_INFO_NULL;
  MPI_Info_create(&info);
  if (settings.no_outside_news) MPI_Info_set(info, "mpix_assert_no_outside_news", "true");
  if (settings.overlap) MPI_Info_set(info, "mpix_assert_independent_epochs", "true");
  if (settings.create) {
    ordinary_.resize(words);
    base_ = ordinary_.data();
    MPI_Win_create(base_, bytes, kWord, info, MPI_COMM_WORLD, &win_);
  } else {
    MPI_Win_allocate(bytes, kWord, info, MPI_COMM_WORLD, &base_, &win_);
  }
  MPI_Info_free(&info);
  if (settings.handler) {
    MPI_Errhandler handler = MPI_ERRHANDLER_NULL;
    MPI_Win_create_errhandler(abort_with_code, &handler);
    MPI_Win_set_errhandler(win_, handler);
    MPI_Errhandler_free(&handler);
  }
  visit([&](std::uint64_t* own) { std::fill_n(own, words, 0); });
}

double Meter::begin_phase() {
  tally_ = {};
  MPI_Barrier(MPI_COMM_WORLD);
  packets_ = settings_.rank == 0 ? -loopback_packets() : 0;
  return now();
}

void Meter::end_phase(bool is_origin, double start) {
  elapsed_ = is_origin ? now() - start : 0;
  if (!is_origin) tally_ = {};
  tally_.origins = is_origin;
  MPI_Barrier(MPI_COMM_WORLD);
  if (settings_.rank == 0) packets_ += loopback_packets();
}

void Meter::record(double seconds, int epochs) {
  const double bucket = std::log2(std::max(seconds * 1e9, 1.0)) * kBucketsPerDoubling;
  tally_.latency[std::min(static_cast<int>(bucket), kBuckets - 1)] += epochs;
  tally_.epochs += epochs;
}

double Meter::work() {
  if (settings_.work_us > 0) {
    compute(std::exponential_distribution(1e6 / settings_.work_us)(random_));
  }
  return now();
}

bool Meter::report(const std::string& workload) const {
  const Tally all = reduced(tally_, MPI_INT64_T, MPI_SUM, sizeof(Tally) / sizeof(std::int64_t));
  const auto microseconds_at = [&](double fraction) {
    int bucket = 0;
    for (std::int64_t below = all.latency[0];
         ratio(below, all.epochs) < fraction && all.epochs > 0;) {
      below += all.latency[++bucket];
    }
    return 1e-3 * std::exp2((bucket + 0.5) / kBucketsPerDoubling);
  };
  const std::int64_t fewest =
      reduced(tally_.origins ? tally_.operations : INT64_MAX, MPI_INT64_T, MPI_MIN);
  const bool right = reduced(wrong_, MPI_INT64_T, MPI_SUM) == 0;
  const double elapsed = reduced(elapsed_, MPI_DOUBLE, MPI_MAX);
  const nlohmann::ordered_json line = {
      {"workload", workload},
      {"right", right},
      {"seed", settings_.seed},
      {"origins", all.origins},
      {"operations_per_second", static_cast<double>(all.operations) / elapsed},
      {"mean_us", 1e6 * elapsed * ratio(all.origins, all.epochs)},
      {"median_us", microseconds_at(0.5)},
      {"p99_us", microseconds_at(0.99)},
      {"worst_rank_share", ratio(fewest * all.origins, all.operations)},
      {"operations_per_epoch", ratio(all.operations, all.epochs)},
      {"smallest_bytes", reduced(smallest_, MPI_INT64_T, MPI_MIN)},
      {"largest_bytes", reduced(largest_, MPI_INT64_T, MPI_MAX)},
      {"mean_bytes", ratio(all.bytes, all.operations)},
      {"crossing_share", ratio(all.crossing, all.operations)},
      {"loopback_packets_per_epoch", ratio(packets_, all.epochs)}};
  if (settings_.rank == 0) std::puts(line.dump().c_str());
  std::fflush(stdout);
  return right;
}

}  // namespace bench
