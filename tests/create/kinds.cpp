// Every kind of memory can be a window, and behaves as the program's own meanwhile and afterwards.
#include <malloc.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <atomic>

#include "create/pages.hpp"

using namespace test;

namespace {

Words allocate(std::size_t words) {
  return {static_cast<std::uint64_t*>(malloc(words * 8)), words};
}

CASE(heap_neighbours_survive) {
  const std::array arrays = {allocate(300), allocate(3000), allocate(300)};
  fill(arrays[0], 7);
  fill(arrays[2], 8);
  live_through(arrays[1]);
  CHECK(holds(arrays[0], 7) && holds(arrays[2], 8));
  for (const Words array : arrays) free(array.data());
  malloc_trim(0);
  const Words again = allocate(3000);
  live_through(again);
  free(again.data());
}

CASE(a_static_array) {
  static std::array<std::uint64_t, 8 * kPageWords> array;
  live_through(Words(array).subspan(2 * kPageWords + 1));
}

CASE(a_thread_local_array) {
  static thread_local std::array<std::uint64_t, 2 * kPageWords> array;
  live_through(array);
}

CASE(the_stack) {
  std::array<std::uint64_t, 8 * kPageWords> array{};
  live_through(array);
}

CASE(a_shared_file_gets_the_writes) {
  const int file = fileno(tmpfile());
  CHECK_EQ(ftruncate(file, 4 * kPage), 0);
  live_through(map_pages(4, MAP_SHARED, file));
  CHECK(holds(map_pages(4, MAP_SHARED, file), 2));
  live_through(map_pages(4, MAP_PRIVATE, file));
  live_through(map_pages(4, MAP_SHARED | MAP_ANONYMOUS));
}

// Operations on a file wait for its pages, and must keep their order and spare the other bytes.
CASE(operations_on_a_file_keep_their_order) {
  constexpr int kPages = 64;
  constexpr std::uint64_t kRounds = 3000;
  const int file = fileno(tmpfile());
  CHECK_EQ(ftruncate(file, kPages * kPage), 0);
  const Words words = map_pages(kPages, MAP_SHARED, file);
  for (const bool dynamic : {false, true}) {
    fill(words, 0);
    MPI_Win win = MPI_WIN_NULL;
    MPI_Aint base = 0;
    if (dynamic) {
      CHECK_MPI(MPI_Win_create_dynamic(MPI_INFO_NULL, world, &win));
      CHECK_MPI(MPI_Win_attach(win, words.data(), words.size_bytes()));
      CHECK_MPI(MPI_Get_address(words.data(), &base));
      CHECK_MPI(
          MPI_Sendrecv_replace(&base, 1, MPI_AINT, 1 - me, 0, 1 - me, 0, world, MPI_STATUS_IGNORE));
    } else {
      CHECK_MPI(MPI_Win_create(words.data(), words.size_bytes(), 1, MPI_INFO_NULL, world, &win));
    }
    const std::uint64_t one = 1;
    std::vector<std::uint64_t> found(kRounds);
    CHECK_MPI(dynamic ? MPI_Win_fence(0, win) : MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 1 - me, 0, win));
    for (std::uint64_t i = 0; i < kRounds; ++i) {
      const auto place = static_cast<MPI_Aint>(base + i % kPages * kPage);
      CHECK_MPI(MPI_Fetch_and_op(&one, &found[i], MPI_UINT64_T, 1 - me, place, MPI_SUM, win));
    }
    CHECK_MPI(dynamic ? MPI_Win_fence(0, win) : MPI_Win_unlock(1 - me, win));
    CHECK_MPI(MPI_Win_free(&win));
    for (std::uint64_t i = 0; i < kRounds; ++i) {
      CHECK_EQ(found[i], i % kPages * kPageWords + i / kPages);
      --words[i % kPages * kPageWords];
    }
    CHECK(holds(words, 0));
  }
}

// The node of each page, or -1 if it has not been touched. A kernel without NUMA has one node.
std::vector<int> nodes_of(Words words) {
  std::vector<int> nodes;
  for (std::size_t i = 0; i < words.size(); i += kPageWords) {
    void* page = &words[i];
    unsigned char resident = 0;
    int node = 0;
    CHECK_EQ(mincore(page, kPage, &resident), 0);
    syscall(SYS_move_pages, 0, 1, &page, nullptr, &node, 0);
    nodes.push_back(resident != 0 ? std::max(node, -1) : -1);  // the page of zeros has no node
  }
  return nodes;
}

// The first half is zeroed from each processor in turn, and the second is left for later.
CASE(first_touch_is_kept) {
  const Words words = map_pages(256);
  cpu_set_t allowed;
  CHECK_EQ(sched_getaffinity(0, sizeof allowed, &allowed), 0);
  for (std::size_t page = 0, cpu = 0; page < 128; cpu = (cpu + 1) % CPU_SETSIZE) {
    if (!CPU_ISSET(cpu, &allowed)) continue;
    cpu_set_t one{};
    CPU_SET(cpu, &one);
    CHECK_EQ(sched_setaffinity(0, sizeof one, &one), 0);
    for (int i = 0; i < 8; ++i) std::atomic_ref(words[page++ * kPageWords]).store(0);
  }
  const std::vector<int> before = nodes_of(words);
  MPI_Win win = create(words);
  CHECK(nodes_of(words) == before);
  CHECK_MPI(MPI_Win_free(&win));
  CHECK(nodes_of(words) == before);
}

CASE(locked_pages) {
  const Words words = map_pages(4);
  CHECK_EQ(syscall(SYS_mlock, words.data(), kPage), 0);  // a sanitizer's mlock does nothing
  live_through(words);
}

CASE(pages_stay_ordinary) {
  const Words words = map_pages(8);
  MPI_Win win = create(words);
  exchange(win, words, 3);
  CHECK_EQ(madvise(words.data(), kPage, MADV_DONTNEED), 0);
  CHECK_EQ(words[1], 0);
  exchange(win, words, 4);
  CHECK_EQ(mprotect(&words[7 * kPageWords], kPage, PROT_READ), 0);
  CHECK_MPI(MPI_Win_free(&win));
  CHECK(holds(words, 4));
  CHECK_EQ(getentropy(&words.back(), 8), -1);  // still read-only
  CHECK_EQ(madvise(words.data(), kPage, MADV_DONTNEED), 0);
  CHECK_EQ(words[1], 0);
  CHECK_EQ(madvise(words.data(), kPage, MADV_FREE), 0);
  CHECK(mremap(words.data(), 7 * kPage, 70 * kPage, MREMAP_MAYMOVE) != MAP_FAILED);
}

// The standard forbids this order and the next, but programs do it, and other libraries let them.
CASE(unmapping_first_spares_the_next_owner) {
  const Words words = map_pages(8);
  MPI_Win old = create(words);
  exchange(old, words, 5);
  CHECK(mmap(words.data(), 4 * kPage, PROT_READ | PROT_WRITE,
             MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0) == words.data());
  const Words reused = words.first(4 * kPageWords);
  live_through(reused);
  CHECK_MPI(MPI_Win_free(&old));
  CHECK(holds(reused, 2));
}

CASE(growing_first_spares_other_windows) {
  const Words first = allocate(1 << 17);
  const Words second = allocate(1 << 17);
  fill(first, 5);
  fill(second, 6);
  std::array wins = {create(first), create(second)};
  const Words grown(static_cast<std::uint64_t*>(realloc(first.data(), 256 << 20)), 32 << 20);
  for (std::size_t i = 1 << 17; i < grown.size(); i += 1 << 15) grown[i] = 7;
  for (MPI_Win& win : wins) CHECK_MPI(MPI_Win_free(&win));
  CHECK(holds(second, 6) && holds(grown.first(1 << 17), 5));
  free(grown.data());
  free(second.data());
}

// Half of the array is never touched, and must cost nothing.
CASE(a_large_array_is_never_held_twice) {
  constexpr long kHalfKib = 64 << 10;
  constexpr long kSlackKib = 16 << 10;
  const Words words = map_pages(me == 0 ? kHalfKib / 2 : 1);
  fill(words.first(words.size() / 2), 3);
  const long peak = memory_kib(getpid(), "VmHWM");
  MPI_Win win = create(words);
  CHECK_MPI(MPI_Win_free(&win));
  CHECK(memory_kib(getpid(), "VmHWM") < peak + kSlackKib);
  CHECK(holds(words.first(words.size() / 2), 3));
  CHECK_EQ(std::ranges::count(words, 0), words.size() / 2);
}

// The engine joins nearby blocks of such memory, and must neither read nor write amiss.
CASE(strides) {
  const Words words = map_pages(256, MAP_SHARED | MAP_ANONYMOUS);
  MPI_Win win = create(words);
  for (const int stride : {1, 2, 66, 257, 258, 600, -1, -3}) {
    const int count = std::min<int>(3000, words.size() / std::abs(stride));
    const int first = stride > 0 ? 0 : -stride * count;
    MPI_Datatype column;
    MPI_Type_vector(count, 1, stride, MPI_UINT64_T, &column);
    MPI_Type_commit(&column);
    std::vector<std::uint64_t> old(count);
    const std::vector<std::uint64_t> ones(count, 1);
    fill(words, 1);
    std::vector<std::uint64_t> expected(words.begin(), words.end());
    CHECK_MPI(MPI_Win_fence(0, win));
    CHECK_MPI(MPI_Get_accumulate(ones.data(), count, MPI_UINT64_T, old.data(), count, MPI_UINT64_T,
                                 1 - me, first, 1, column, MPI_SUM, win));
    CHECK_MPI(MPI_Win_fence(0, win));
    for (int i = 0; i < count; ++i) CHECK_EQ(old[i], expected[first + i * stride]++);
    CHECK(std::ranges::equal(words, expected));
    MPI_Type_free(&column);
  }
  CHECK_MPI(MPI_Win_free(&win));
}

}  // namespace

int main(int argc, char** argv) { return run_program(argc, argv); }
