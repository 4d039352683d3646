// A long put or fetching sum on one machine meets a page that faults, in its source or in its view
// of the window. There its rank dies, or waits until the engine has fenced it.
#include <signal.h>
#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <numeric>
#include <span>
#include <utility>

#include "stage.hpp"

using namespace test;

namespace {

constexpr int kCells = 16 * 1024;
constexpr MPI_Aint kBytes = kCells * kCell;
constexpr MPI_Aint kPage = 4096;
constexpr MPI_Aint kObstacle = 6 * kPage;
constexpr int kFirstCell = 3;
constexpr int kPutCells = 5760;
constexpr Cell kMark = 0x7a11ba11;

char* obstacle = nullptr;

// `kPutCells` in blocks, after `lead` cells.
MPI_Datatype spaced(int block, int stride, MPI_Aint lead = 0) {
  MPI_Datatype blocks = MPI_DATATYPE_NULL;
  MPI_Datatype type = MPI_DATATYPE_NULL;
  const MPI_Aint start = lead * kCell;
  MPI_Type_vector(kPutCells / block, block, stride, MPI_INT64_T, &blocks);
  MPI_Type_create_hindexed_block(1, 1, &start, blocks, &type);
  MPI_Type_commit(&type);
  return type;
}

// The origin's and the target's.
std::pair<MPI_Datatype, MPI_Datatype> types_for(const std::string& shape) {
  if (shape == "block") return {spaced(1, 1), spaced(1, 1)};
  if (shape == "columns") return {spaced(1, 2), spaced(1, 2)};
  if (shape == "shifted") return {spaced(24, 50, 7), spaced(24, 50, 2)};
  if (shape == "packed") return {spaced(1, 1), spaced(3, 7)};
  return {spaced(2, 5), spaced(2, 4)};
}

// The library's own mapping of the target's window, which starts with the mark.
char* find_window() {
  std::ifstream maps("/proc/self/maps");
  for (std::string line; std::getline(maps, line);) {
    char* begin = nullptr;
    char* end = nullptr;
    if (line.find("rw-s") == std::string::npos) continue;
    CHECK_EQ(std::sscanf(line.c_str(), "%p-%p", reinterpret_cast<void**>(&begin),
                         reinterpret_cast<void**>(&end)),
             2);
    if (end - begin == kBytes && *reinterpret_cast<Cell*>(begin) == kMark) return begin;
  }
  CHECK_MSG(false, "the window is not mapped");
  return nullptr;
}

void on_fault(int /*signal*/) {
  if (fault() == "kill") inject(me, "kill");
  cue("stuck");
  await("fenced");
  mprotect(obstacle, kPage, PROT_READ | PROT_WRITE);
}

// The window holds zeros, so a sum has the effect of a put, and must fetch only zeros.
void write(StagedWindow& window, Cell* source, MPI_Datatype from, MPI_Datatype to) {
  if (option("call", "") == "put") {
    CHECK_MPI(MPI_Put(source, 1, from, kTarget, kFirstCell * kCell, 1, to, window.win));
    return;
  }
  std::vector<Cell> fetched(kPutCells, -1);
  CHECK_MPI(MPI_Get_accumulate(source, 1, from, fetched.data(), kPutCells, MPI_INT64_T, kTarget,
                               kFirstCell * kCell, 1, to, MPI_SUM, window.win));
  CHECK_MPI(MPI_Win_flush_local(kTarget, window.win));
  CHECK_EQ(std::ranges::count(fetched, 0), kPutCells);
}

void put_into_obstacle(StagedWindow& window, Cell* source, MPI_Datatype from, MPI_Datatype to) {
  CHECK_MPI(window.lock(kTarget));
  CHECK_MPI(window.put(kTarget, 0, kMark));
  CHECK_MPI(window.flush(kTarget));
  CHECK_EQ(window.read(kTarget, 0), kMark);
  const bool in_source = option("obstacle", "") == "source";
  obstacle = (in_source ? reinterpret_cast<char*>(source) : find_window()) + kObstacle;
  const bool is_readable = option("obstacle", "") == "window";
  signal(SIGSEGV, on_fault);
  // On a busy host the library may leave a put to the engine, which meets no obstacle.
  for (const std::vector<Cell> zeros(kCells - 1);;) {
    CHECK_EQ(mprotect(obstacle, kPage, is_readable ? PROT_READ : PROT_NONE), 0);
    write(window, source, from, to);
    if (cued("stuck")) break;
    CHECK_EQ(mprotect(obstacle, kPage, PROT_READ | PROT_WRITE), 0);
    CHECK_MPI(MPI_Put(zeros.data(), kCells - 1, MPI_INT64_T, kTarget, kCell, kCells - 1,
                      MPI_INT64_T, window.win));
    CHECK_MPI(window.flush(kTarget));
  }
  CHECK_MPI(window.unlock(kTarget));
  cue("done");
}

}  // namespace

CASE(interrupted_put_is_reported_exactly_or_finished) {
  StagedWindow window(kBytes);
  alignas(kPage) static std::array<Cell, kCells> source;
  std::iota(source.begin(), source.end(), 1);
  const auto [from, to] = types_for(option("shape", ""));
  if (me == holder) put_into_obstacle(window, source.data(), from, to);
  if (me != next) return;

  std::vector<Cell> expected(kCells);
  CHECK_MPI(MPI_Sendrecv(source.data(), 1, from, 0, 0, &expected[kFirstCell], 1, to, 0, 0,
                         MPI_COMM_SELF, MPI_STATUS_IGNORE));
  if (fault() == "kill") {
    await_failure(holder);
  } else {
    await("stuck");
    CHECK(window.reports(kTarget).empty());  // to answer, the engine shuts the gate
    cue("fenced");
    await("done");
  }
  const std::vector<Report> reports = take_over(window);
  CHECK_EQ(reports.size(), fault() == "kill" ? 1 : 0);
  std::vector<Cell> found(kCells);
  CHECK_MPI(
      MPI_Get(found.data(), kCells, MPI_INT64_T, kTarget, 0, kCells, MPI_INT64_T, window.win));
  CHECK_MPI(window.unlock(kTarget));
  CHECK_EQ(std::exchange(found[0], 0), kMark);
  CHECK((found == expected) == reports.empty());
  if (reports.empty()) return;

  std::vector<Cell> reported(kCells);
  for (const auto& [offset, length, flags] : reports[0].ranges) {
    CHECK(offset % kCell == 0 && length % kCell == 0 && flags == 0);
    std::copy_n(&expected[offset / kCell], length / kCell, &reported[offset / kCell]);
    CHECK_EQ(std::count(&expected[offset / kCell], &expected[(offset + length) / kCell], 0), 0);
  }
  CHECK(found == reported);
  // The put came as far as the page that faulted, and nobody stored there in its place.
  const auto before = std::span(found).first(kObstacle / kCell);
  const auto beyond = std::span(found).subspan(kObstacle / kCell);
  CHECK(option("obstacle", "") == "source" ||
        (std::ranges::max(before.last(64)) != 0 && std::ranges::max(beyond) == 0));
}
