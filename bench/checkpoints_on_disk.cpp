// Times the writing of checkpoints against plain writes with fsync, or in a second job their
// restoring against plain reads. Each rank has a plain file of its own. Reads find nothing cached.
// Usage: mpiexec -n N --machines M --checkpoint-dir DIR checkpoints_on_disk DIR write|read [MiB]
#include <fcntl.h>
#include <mpi-ext.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <cstring>
#include <filesystem>
#include <functional>
#include <random>
#include <span>
#include <string>
#include <vector>

namespace {

constexpr int kRounds = 3;

void require(bool holds) {
  if (!holds) MPI_Abort(MPI_COMM_WORLD, 1);
}

double seconds_for(const std::function<void()>& action) {
  MPI_Barrier(MPI_COMM_WORLD);
  const double start = MPI_Wtime();
  action();
  MPI_Barrier(MPI_COMM_WORLD);
  return MPI_Wtime() - start;
}

// A virtual machine hands free memory back to its host, and is then ten times as slow to use it.
// So each side starts with enough that has just been freed.
void warm_free_memory(std::size_t bytes) {
  void* place = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  require(place != MAP_FAILED);
  madvise(place, bytes, MADV_HUGEPAGE);
  std::memset(place, 1, bytes);
  MPI_Barrier(MPI_COMM_WORLD);
  munmap(place, bytes);
}

void use_plain_file(const std::string& path, std::span<std::byte> bytes, bool writes) {
  const int file = open(path.c_str(), writes ? O_WRONLY | O_CREAT | O_EXCL : O_RDONLY, 0666);
  while (!bytes.empty()) {
    const std::size_t most = std::min<std::size_t>(bytes.size(), 2 << 20);
    const ssize_t count = writes ? write(file, bytes.data(), most) : read(file, bytes.data(), most);
    require(count > 0);
    bytes = bytes.subspan(count);
  }
  require((!writes || fsync(file) == 0) && close(file) == 0);
}

void empty_cache(const std::string& folder) {
  for (const auto& entry : std::filesystem::directory_iterator(folder)) {
    const int file = open(entry.path().c_str(), O_RDONLY);
    posix_fadvise(file, 0, 0, POSIX_FADV_DONTNEED);
    close(file);
  }
}

}  // namespace

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  require(argc > 2);
  const std::string folder = argv[1];
  const bool writes = std::string(argv[2]) == "write";
  const std::size_t count = (argc > 3 ? std::stoul(argv[3]) : 256) << 17;
  int me = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &me);
  std::uint64_t* cells = nullptr;
  MPI_Win window = MPI_WIN_NULL;
  MPI_Win_allocate(static_cast<MPI_Aint>(8 * count), 1, MPI_INFO_NULL, MPI_COMM_WORLD, &cells,
                   &window);
  const std::span words(cells, count);

  std::vector<double> plain;
  std::vector<double> ours;
  for (MPI_Count round = 0; round < kRounds; ++round) {
    const std::string name = "round " + std::to_string(round);
    const std::string path = folder + "/plain-" + std::to_string(round * 1'000'000 + me);
    std::mt19937_64 random(round * 1'000'000 + me);
    std::ranges::generate(words, random);
    if (me == 0) empty_cache(folder);
    warm_free_memory(4 * words.size_bytes());
    plain.push_back(
        seconds_for([&] { use_plain_file(path, std::as_writable_bytes(words), writes); }));
    warm_free_memory(4 * words.size_bytes());
    if (writes) {
      MPIX_Win_checkpoint(window, name.c_str(), round);
      ours.push_back(
          seconds_for([&] { require(me != 0 || MPIX_Checkpoint_sync(name.c_str()) == 0); }));
      continue;
    }
    std::ranges::fill(words, 0);
    MPI_Count step = 0;
    ours.push_back(seconds_for([&] { MPIX_Win_restore(window, name.c_str(), &step); }));
    require(std::ranges::all_of(words, [&](std::uint64_t word) { return word == random(); }));
    if (me == 0) MPIX_Checkpoint_drop(name.c_str());
    std::filesystem::remove(path);
  }
  for (auto* times : {&plain, &ours}) std::ranges::sort(*times);
  if (me == 0) {
    std::printf("plain %.1f ms (%.1f to %.1f), %s %.1f ms (%.1f to %.1f): %.2f of the plain rate\n",
                1e3 * plain[1], 1e3 * plain[0], 1e3 * plain[2], writes ? "sync" : "restore",
                1e3 * ours[1], 1e3 * ours[0], 1e3 * ours[2], plain[1] / ours[1]);
  }
  MPI_Win_free(&window);
  MPI_Finalize();
}
