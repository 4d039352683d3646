// A long put or fetching sum on one machine meets a page that faults, in its source or in its view
// of the window. There its rank dies, or waits until the engine has fenced it.
#include <signal.h>
#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <fstream>
#include <numeric>
#include <span>
#include <thread>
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

namespace {

struct Record {
  std::vector<MPI_Datatype> types;
  std::vector<MPI_Aint> places;
  MPI_Aint extent;
  MPI_Aint alignment;  // at whose multiples every processor's gate takes it, or 0
};

std::array<char, kPage> before_obstacle;
std::atomic<bool> has_faulted;

void look_and_go_on(int /*signal*/) {
  std::copy_n(obstacle - kPage, kPage, before_obstacle.begin());
  has_faulted = true;
  mprotect(obstacle, kPage, PROT_READ | PROT_WRITE);
}

// Writes records from `lead` bytes before the obstacle. Returns whether a store met that.
bool write_records(StagedWindow& window, const Record& record, MPI_Datatype type, int count,
                   MPI_Aint lead) {
  const std::vector<char> ones(2 * kPage, 1);
  std::fill_n(obstacle - kPage, 2 * kPage, 0);
  has_faulted = false;
  CHECK_EQ(mprotect(obstacle, kPage, PROT_READ), 0);
  const MPI_Aint start = kObstacle - lead;
  CHECK_MPI(record.types.size() == 1 && lead % 8 == 0
                ? MPI_Accumulate(ones.data(), count, type, kTarget, start, count, type, MPI_MAXLOC,
                                 window.win)
                : MPI_Put(ones.data(), count, type, kTarget, start, count, type, window.win));
  CHECK_MPI(window.flush(kTarget));
  CHECK_EQ(mprotect(obstacle, kPage, PROT_READ | PROT_WRITE), 0);
  std::vector<char> expected(2 * kPage);
  for (std::size_t i = 0; i < count * record.types.size(); ++i) {
    const std::size_t field = i % record.types.size();
    const auto at = static_cast<MPI_Aint>(kPage - lead + i / record.types.size() * record.extent +
                                          record.places[field]);
    int size = 0;
    MPI_Type_size(record.types[field], &size);
    std::fill_n(&expected[at], size, 1);
    const auto was_stored = [](MPI_Aint byte) {
      return byte < kPage && before_obstacle[byte] != 0;
    };
    CHECK_MSG(!has_faulted || was_stored(at) == was_stored(at + size - 1), "extent %ld, lead %ld",
              record.extent, lead);
  }
  CHECK(std::equal(expected.begin(), expected.end(), obstacle - kPage));
  return has_faulted;
}

}  // namespace

// A fault shows the window as a death would leave it.
CASE(no_store_splits_a_pair_or_a_field) {
  StagedWindow window(kBytes);
  if (me != holder) return;
  CHECK_MPI(window.lock(kTarget));
  CHECK_MPI(window.put(kTarget, 0, kMark));
  CHECK_MPI(window.flush(kTarget));
  CHECK_EQ(window.read(kTarget, 0), kMark);
  obstacle = find_window() + kObstacle;
  signal(SIGSEGV, look_and_go_on);
  for (const Record& record : std::vector<Record>{
           {{MPI_CHAR, MPI_SHORT, MPI_INT, MPI_DOUBLE, MPI_INT}, {1, 2, 4, 8, 16}, 24, 8},
           {{MPI_INT, MPI_INT, MPI_DOUBLE, MPI_C_DOUBLE_COMPLEX}, {0, 4, 8, 16}, 32, 16},
           {{MPI_INT, MPI_DOUBLE, MPI_INT}, {4, 8, 16}, 16, 8},
           {{MPI_INT, MPI_DOUBLE, MPI_DOUBLE, MPI_DOUBLE}, {4, 8, 16, 24}, 32, 8},
           {{MPI_INT, MPI_DOUBLE}, {0, 4}, 16, 0},
           {{MPI_DOUBLE, MPI_INT}, {0, 8}, 12, 0},
           {{MPI_DOUBLE_INT, MPI_INT}, {0, 12}, 24, 0},
           {{MPI_DOUBLE_INT}, {0}, 16, 0},
           {{MPI_LONG_INT}, {0}, 12, 0}}) {
    const std::vector lengths(record.types.size(), 1);
    MPI_Datatype fields = MPI_DATATYPE_NULL;
    MPI_Datatype type = MPI_DATATYPE_NULL;
    MPI_Type_create_struct(static_cast<int>(lengths.size()), lengths.data(), record.places.data(),
                           record.types.data(), &fields);
    MPI_Type_create_resized(fields, 0, record.extent, &type);
    MPI_Type_commit(&type);
    for (MPI_Aint lead = 1; lead < 150; ++lead) {
      write_records(window, record, type, 1, lead);
      // On a busy host the library may leave a put to the engine, which meets no obstacle.
      const bool suits_gate = record.alignment != 0 && lead % record.alignment == 0;
      for (int tries = 0; !write_records(window, record, type, 100, lead) && suits_gate; ++tries)
        CHECK(tries < 1000);
    }
    MPI_Type_free(&type), MPI_Type_free(&fields);
  }
  CHECK_MPI(window.unlock(kTarget));
}

// One thread comes while the other is asking the engine where the gate is.
CASE(threads_that_begin_together_get_the_gate) {
  StagedWindow window(kBytes);
  if (me != holder) return;
  CHECK_MPI(MPI_Win_lock_all(0, window.win));
  std::atomic<int> ready = 0;
  const auto begin = [&] {
    for (++ready; ready < 2;) std::this_thread::yield();
    CHECK_MPI(
        MPI_Accumulate(&kMark, 1, MPI_INT64_T, kTarget, 0, 1, MPI_INT64_T, MPI_MAX, window.win));
  };
  std::thread other(begin);
  begin();
  other.join();
  CHECK_MPI(window.flush(kTarget));
  CHECK_EQ(window.read(kTarget, 0), kMark);
  obstacle = find_window() + kObstacle;
  signal(SIGSEGV, look_and_go_on);
  const Record word{{MPI_INT}, {0}, 4, 4};
  for (int tries = 0; !write_records(window, word, MPI_INT, 2, 4); ++tries) CHECK(tries < 1000);
  CHECK_MPI(MPI_Win_unlock_all(window.win));
}

// A long put is cut into pieces of whole pages. Here the source's last page starts within a pair.
CASE(no_piece_ends_within_a_pair_of_like_halves) {
  StagedWindow window(kBytes);
  if (me != holder) return;
  CHECK_MPI(window.lock(kTarget));
  CHECK_MPI(window.put(kTarget, 0, kMark));
  CHECK_MPI(window.flush(kTarget));
  CHECK_EQ(window.read(kTarget, 0), kMark);
  Cell* const cells = reinterpret_cast<Cell*>(find_window());
  alignas(kPage) static std::array<Cell, kCells> source;
  source.fill(-1);
  static std::atomic<const Cell*> pair;
  static std::atomic<Cell> pair_at_fault;
  signal(SIGSEGV, [](int) {
    pair_at_fault = *pair;
    has_faulted = true;
    mprotect(obstacle, kPage, PROT_READ | PROT_WRITE);
  });
  for (MPI_Aint place = kPage; place < kBytes; place += kPage) {
    const std::array lengths{static_cast<int>(place / sizeof(int)) - 1, 1};
    const std::array<MPI_Datatype, 2> fields{MPI_INT, MPI_2INT};
    const std::array<MPI_Aint, 2> places{0, place};
    MPI_Datatype type = MPI_DATATYPE_NULL;
    MPI_Type_create_struct(2, lengths.data(), places.data(), fields.data(), &type);
    MPI_Type_commit(&type);
    pair = &cells[place / kCell];
    obstacle = reinterpret_cast<char*>(source.data()) + place;
    CHECK_EQ(mprotect(obstacle, kPage, PROT_NONE), 0);
    CHECK_MPI(MPI_Put(source.data(), lengths[0] + 2, MPI_INT, kTarget, 0, 1, type, window.win));
    CHECK_MPI(window.flush(kTarget));
    CHECK(has_faulted.exchange(false));
    CHECK_MSG(pair_at_fault == 0 && *pair == -1, "the pair at %ld", place);
    MPI_Type_free(&type);
  }
  CHECK_MPI(window.unlock(kTarget));
}
