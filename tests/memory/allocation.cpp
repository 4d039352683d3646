// MPI_Alloc_mem, alignment, and windows under the limits that a site may set.
#include <sys/resource.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <random>
#include <span>

#include "harness/window.hpp"
#include "memory/arena_size.hpp"

using namespace test;

namespace {

class Hints {
 public:
  Hints(const std::string& alignment, bool apart) {
    MPI_Info_create(&info);
    MPI_Info_set(info, "mpi_minimum_memory_alignment", alignment.c_str());
    MPI_Info_set(info, "alloc_shared_noncontig", apart ? "true" : "false");
  }
  ~Hints() { MPI_Info_free(&info); }

  MPI_Info info = MPI_INFO_NULL;
};

bool is_aligned(const void* place, std::size_t alignment) {
  return reinterpret_cast<std::uintptr_t>(place) % alignment == 0;
}

void write_everywhere(Window& window) {
  const int last = static_cast<int>(window.bytes / kCell) - ranks;
  for (int rank = 0; rank < ranks; ++rank) CHECK_MPI(window.write_epoch(rank, last + me, me + 1));
  barrier();
  for (int rank = 0; rank < ranks; ++rank) CHECK_EQ(window.peek(last + rank), rank + 1);
}

void print_error(int code) {
  char text[MPI_MAX_ERROR_STRING] = "";
  int length = 0;
  MPI_Error_string(code, text, &length);
  printf("%s\n", text);
}

}  // namespace

CASE(pieces_outnumber_mappings) {
  std::vector<Cell*> pieces(300000);
  for (std::size_t i = 0; i < pieces.size(); ++i) {
    CHECK_MPI(MPI_Alloc_mem(1024, MPI_INFO_NULL, &pieces[i]));
    if (i % 100 == 0) *pieces[i] = static_cast<Cell>(i);
  }
  for (std::size_t i = 0; i < pieces.size(); ++i) {
    if (i % 100 == 0) CHECK_EQ(*pieces[i], i);
    CHECK_MPI(MPI_Free_mem(pieces[i]));
  }
}

CASE(pieces_never_overlap_and_their_memory_goes_back) {
  std::mt19937 random(me);
  std::vector<std::pair<unsigned char*, MPI_Aint>> pieces(250);
  for (int turn = 0; turn < 5000; ++turn) {
    const std::size_t mark = random() % pieces.size();
    auto& [base, bytes] = pieces[mark];
    CHECK_EQ(std::count(base, base + bytes, mark), bytes);
    CHECK_MPI(MPI_Free_mem(base));
    bytes = static_cast<MPI_Aint>(random() % (1U << random() % 19));
    CHECK_MPI(MPI_Alloc_mem(bytes, MPI_INFO_NULL, &base));
    CHECK(is_aligned(base, 64));
    std::memset(base, static_cast<int>(mark), bytes);
  }
  for (auto& [base, bytes] : pieces) {
    CHECK_MPI(MPI_Free_mem(base));
    CHECK_MPI(MPI_Alloc_mem(1 << 20, MPI_INFO_NULL, &base));
    std::memset(base, 1, 1 << 20);
  }
  for (auto& [base, bytes] : pieces) CHECK_MPI(MPI_Free_mem(base));
  CHECK(memory_kib(getpid(), "RssShmem") < 70 << 10);
}

// Only a word of each page is written, so every fault of the second half is for a new page.
CASE(large_pieces_of_any_size_reuse_pages) {
  constexpr int kTurns = 2000;
  constexpr std::size_t kPage = 4096 / sizeof(Cell);
  std::mt19937 random(me);
  std::vector<std::span<Cell>> pieces(20);
  const auto faults = [] {
    rusage usage{};
    getrusage(RUSAGE_THREAD, &usage);
    return usage.ru_minflt;
  };
  long halfway = 0;
  long pages = 0;
  for (int turn = 0; turn < kTurns; ++turn) {
    if (turn == kTurns / 2) halfway = faults(), pages = 0;
    const std::size_t mark = random() % pieces.size();
    std::span<Cell>& piece = pieces[mark];
    for (std::size_t i = 0; i < piece.size(); i += kPage) CHECK_EQ(piece[i], mark + i);
    CHECK_MPI(MPI_Free_mem(piece.data()));
    const std::size_t cells = 10000 + random() % 900000;
    Cell* base = nullptr;
    CHECK_MPI(MPI_Alloc_mem(static_cast<MPI_Aint>(cells * kCell), MPI_INFO_NULL, &base));
    piece = {base, cells};
    for (std::size_t i = 0; i < cells; i += kPage, ++pages) piece[i] = static_cast<Cell>(mark + i);
  }
  CHECK_MSG(faults() - halfway < pages / 20, "%ld of %ld pages", faults() - halfway, pages);
}

// The pieces that stay lie among those that go, and a child's frees must not reach them either.
CASE(memory_goes_back_from_between_pieces) {
  constexpr MPI_Aint kKept = 100000;
  constexpr MPI_Aint kFreed = 3000000;
  std::vector<std::pair<char*, char*>> pairs(50);
  for (auto& [kept, freed] : pairs) {
    CHECK_MPI(MPI_Alloc_mem(kFreed, MPI_INFO_NULL, &freed));
    CHECK_MPI(MPI_Alloc_mem(kKept, MPI_INFO_NULL, &kept));
    std::memset(freed, 1, kFreed);
    std::memset(kept, 2, kKept);
  }
  const auto free_and_check = [&] {
    for (const auto& [kept, freed] : pairs) {
      CHECK_EQ(std::count(freed, freed + kFreed, 1), kFreed);
      CHECK_MPI(MPI_Free_mem(freed));
    }
    for (const auto& [kept, freed] : pairs) CHECK_EQ(std::count(kept, kept + kKept, 2), kKept);
  };
  if (fork() == 0) free_and_check(), _exit(0);
  int status = -1;
  CHECK(wait(&status) > 0 && status == 0);
  free_and_check();
  CHECK(memory_kib(getpid(), "RssShmem") < 75 << 10);
}

CASE(only_a_live_piece_can_be_freed) {
  std::array<char*, 2> pieces{};
  for (const MPI_Aint bytes : {100, 60000, 100000}) {
    for (char*& piece : pieces) CHECK_MPI(MPI_Alloc_mem(bytes, MPI_INFO_NULL, &piece));
    CHECK_CLASS(MPI_Free_mem(pieces[0] + 8), MPI_ERR_BASE);
    CHECK_CLASS(MPI_Free_mem(pieces.data()), MPI_ERR_BASE);
    for (char* piece : pieces) {
      CHECK_MPI(MPI_Free_mem(piece));
      CHECK_CLASS(MPI_Free_mem(piece), MPI_ERR_BASE);
    }
  }
  CHECK_CLASS(MPI_Alloc_mem(INT64_MAX, MPI_INFO_NULL, pieces.data()), MPI_ERR_NO_MEM);
}

CASE(memory_is_aligned_as_asked) {
  for (const std::size_t alignment : {8, 256, 4096, 1 << 16, 1 << 21, 1 << 27}) {
    const Hints together(std::to_string(alignment), false);
    const Hints apart(std::to_string(alignment), true);
    std::array<char*, 3> pieces{};
    for (char*& piece : pieces) CHECK_MPI(MPI_Alloc_mem(300, together.info, &piece));
    for (char* piece : pieces) CHECK(is_aligned(piece, alignment) && MPI_Free_mem(piece) == 0);

    char* base = nullptr;
    MPI_Win win = MPI_WIN_NULL;
    CHECK_MPI(MPI_Win_allocate(301, 1, together.info, MPI_COMM_WORLD, &base, &win));
    CHECK(is_aligned(base, alignment) && MPI_Win_free(&win) == 0);
    CHECK_MPI(MPI_Win_allocate_shared(301, 1, together.info, MPI_COMM_WORLD, &base, &win));
    CHECK(is_aligned(base - std::ptrdiff_t{301} * me, alignment) && MPI_Win_free(&win) == 0);

    const MPI_Aint mine = me == 1 ? 0 : 301;
    CHECK_MPI(MPI_Win_allocate_shared(mine, 1, apart.info, MPI_COMM_WORLD, &base, &win));
    std::memset(base, me + 1, mine);
    barrier();
    for (const int rank : {0, ranks - 1}) {
      MPI_Aint size = 0;
      int unit = 0;
      CHECK_MPI(MPI_Win_shared_query(win, rank, &size, &unit, &base));
      CHECK(is_aligned(base, alignment) && std::count(base, base + size, rank + 1) == 301);
    }
    CHECK_MPI(MPI_Win_free(&win));
  }
  for (const char* nonsense : {"48", "-8", "wide", "8 "}) {
    void* base = nullptr;
    CHECK_CLASS(MPI_Alloc_mem(8, Hints(nonsense, false).info, &base), MPI_ERR_INFO_VALUE);
  }
}

// Afterwards the program must still be able to have `spare=` MiB.
CASE(windows_work) {
  for (int turn = 0; turn < 3; ++turn) {
    Window window(static_cast<MPI_Aint>(number("mib", 1)) << 20);
    write_everywhere(window);
    void* volatile spare = malloc(static_cast<std::size_t>(number("spare", 1)) << 20);
    CHECK(spare != nullptr);
    free(spare);
  }
}

CASE(a_window_is_refused) {
  const auto bytes = static_cast<MPI_Aint>(number("mib", 1)) << 20;
  void* base = nullptr;
  MPI_Win win = MPI_WIN_NULL;
  const auto allocate =
      option("window", "") == "shared" ? MPI_Win_allocate_shared : MPI_Win_allocate;
  const int code = allocate(bytes, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win);
  CHECK_CLASS(code, MPI_ERR_NO_MEM);
  print_error(code);
}

CASE(only_windows_that_the_engine_maps_work) {
  Window window;
  write_everywhere(window);
  MPI_Win win = MPI_WIN_NULL;
  CHECK_MPI(MPI_Win_create(nullptr, 0, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &win));
  CHECK_MPI(MPI_Win_free(&win));
  Cell on_stack = 0;
  print_error(MPI_Win_create(&on_stack, kCell, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &win));
  print_error(MPI_Win_create_dynamic(MPI_INFO_NULL, MPI_COMM_WORLD, &win));
}

// Under strict overcommit a page that is missing at its first touch would be a SIGBUS.
CASE(a_windows_pages_exist_from_the_start) {
  const Window window(64 << 20, "untouched");
  CHECK(arena_mib() >= 64L * ranks);
}

int main(int argc, char** argv) { return run_program(argc, argv); }
