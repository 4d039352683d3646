// Times checkpoints against plain puts of the same bytes to another machine, and checks every byte.
// Usage: mpiexec -n N --machines M checkpoints [MiB for each rank] [rounds] [ranks that have data]
//        [seconds of rest]
#include <mpi-ext.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <fstream>
#include <functional>
#include <numeric>
#include <random>
#include <span>
#include <string>
#include <vector>

namespace {

using Word = std::uint64_t;

// Of the process that started this rank, which is its engine.
double engine_bytes() {
  std::ifstream status("/proc/" + std::to_string(getppid()) + "/status");
  for (std::string word; status >> word && word != "RssAnon:";) continue;
  double kib = 0;
  status >> kib;
  return kib * 1024;
}

double engines_bytes() {
  MPI_Comm machine = MPI_COMM_NULL;
  int rank = 0;
  MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &machine);
  MPI_Comm_rank(machine, &rank);
  MPI_Comm_free(&machine);
  double all = rank == 0 ? engine_bytes() : 0;
  MPI_Allreduce(MPI_IN_PLACE, &all, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
  return all;
}

double seconds_for(const std::function<void()>& action) {
  usleep(30'000);  // the last call's changes are merged meanwhile
  MPI_Barrier(MPI_COMM_WORLD);
  const double start = MPI_Wtime();
  action();
  MPI_Barrier(MPI_COMM_WORLD);
  return MPI_Wtime() - start;
}

struct Row {
  const char* name;
  std::function<void()> prepare;
  std::function<void()> timed;
  std::vector<double> seconds;
};

}  // namespace

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  int me = 0;
  int ranks = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &me);
  MPI_Comm_size(MPI_COMM_WORLD, &ranks);
  const auto bytes = static_cast<MPI_Aint>((argc > 1 ? std::stod(argv[1]) : 256) * (1 << 20));
  const int rounds = argc > 2 ? std::stoi(argv[2]) : 5;
  const int savers = argc > 3 ? std::stoi(argv[3]) : ranks;
  const auto rest = static_cast<useconds_t>((argc > 4 ? std::stod(argv[4]) : 4) * 1e6);
  const std::size_t count = me < savers ? bytes / sizeof(Word) : 0;
  const int opposite = (me + ranks / 2) % ranks;
  const bool receives = (me + ranks - ranks / 2) % ranks < savers;

  Word* words = nullptr;
  std::byte* landing = nullptr;
  MPI_Win state = MPI_WIN_NULL;
  MPI_Win plain = MPI_WIN_NULL;
  MPI_Win_allocate(me < savers ? bytes : 0, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &words, &state);
  MPI_Win_allocate(receives ? bytes : 0, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &landing, &plain);

  std::mt19937_64 random(std::random_device{}());
  MPI_Count step = 0;
  Word sum = 0;
  const auto change = [&](std::size_t stretch, std::size_t words_in_all) {
    const Word salt = random() | 1;
    for (std::size_t done = 0; stretch <= count && done < words_in_all; done += stretch) {
      Word* first = words + random() % (count / stretch) * stretch;
      for (Word* word = first; word < first + stretch; ++word) {
        const Word mixed = (salt + (word - words)) * salt;
        *word += (mixed ^ mixed >> 29) * salt | 1;  // so that no code shrinks it
      }
    }
  };
  const auto checksum = [&] {
    return std::accumulate(words, words + count, Word{0},
                           [](Word a, Word b) { return a * 31 + b; });
  };
  const auto change_all = [&] { change(std::max<std::size_t>(count, 1), count); };
  const auto save = [&] { MPIX_Win_checkpoint(state, "bench", ++step); };
  const auto put = [&] {
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, opposite, 0, plain);
    const auto size = static_cast<MPI_Count>(count);
    MPI_Put_c(words, size, MPI_UINT64_T, opposite, 0, size, MPI_UINT64_T, plain);
    MPI_Win_unlock(opposite, plain);
  };
  std::vector<Word> own_copy(count);
  MPI_Request request = MPI_REQUEST_NULL;
  std::vector<Row> rows{
      {"plain put", change_all, put},
      {"save, all changed", change_all, save},
      {"save, 1% in one stretch", [&] { change(count / 100 + 1, count / 100); }, save},
      {"save, 1% in pages", [&] { change(512, count / 100); }, save},
      {"save, 1% in single words", [&] { change(1, count / 100); }, save},
      {"restore", [&] { sum = checksum(), change_all(); },
       [&] { MPIX_Win_restore(state, "bench", &step); }},
      // The engines have given their spare memory back by then.
      {"save, all, after a rest", [&] { change_all(), usleep(rest); }, save},
      {"plain copy", change_all, [&] { std::copy_n(words, count, own_copy.data()); }},
      {"pause of icheckpoint, all", [&] { usleep(rest), change_all(); },
       [&] { MPIX_Win_icheckpoint(state, "bench", ++step, &request); }}};

  change_all();
  put();  // so that no row pays for the first touch of a window, or for the links' buffers
  const double before = engines_bytes();
  const double first = seconds_for(save);
  const auto take_turns = [&](std::span<Row> some) {
    for (int round = 0; round < rounds; ++round) {
      for (Row& row : some) {
        row.prepare();
        row.seconds.push_back(seconds_for(row.timed));
        MPI_Wait(&request, MPI_STATUS_IGNORE);
        if (&row == &rows[5] && checksum() != sum) MPI_Abort(MPI_COMM_WORLD, 1);
      }
    }
  };
  // So that each follows a save of its kind.
  take_turns(std::span(rows).first(2));
  take_turns(std::span(rows).subspan(2, 4));
  take_turns(std::span(rows).subspan(6, 1));
  usleep(1'500'000);
  const double all = static_cast<double>(bytes) * savers;
  const double held = (engines_bytes() - before) / all;
  take_turns(std::span(rows).last(2));
  for (Row& row : rows) {
    std::ranges::sort(row.seconds);
    const double median = row.seconds[rounds / 2];
    if (me != 0) continue;
    std::printf("%-26s %9.3f ms (%.3f to %.3f) %7.2f GB/s %6.2f of a put's rate\n", row.name,
                1e3 * median, 1e3 * row.seconds.front(), 1e3 * row.seconds.back(),
                all / median / 1e9, rows[0].seconds[rounds / 2] / median);
  }
  if (me == 0)
    std::printf("first save %.3f ms; memory at rest %.3f of the segments\n", 1e3 * first, held);
  MPI_Win_free(&state);
  MPI_Win_free(&plain);
  MPI_Finalize();
}
