// States that are large, sparse, strided or made of structs.
#include <algorithm>
#include <array>
#include <atomic>
#include <csignal>
#include <random>
#include <span>
#include <thread>

#include "state/model.hpp"
using namespace test;

namespace {

MPI_Aint extent_of(MPI_Datatype type) {
  MPI_Aint lower = 0;
  MPI_Aint extent = 0;
  MPI_Type_get_extent(type, &lower, &extent);
  return extent;
}

// Its blocks do not overlap, and it spans about that many bytes at most.
MPI_Datatype draw_type(std::mt19937& random, MPI_Aint room) {
  if (room < 24) return std::array{MPI_CHAR, MPI_SHORT, MPI_DOUBLE, MPI_SHORT_INT}[random() % 4];
  MPI_Datatype type = MPI_DATATYPE_NULL;
  const int count = static_cast<int>(std::min<MPI_Aint>(2 + random() % 3, room / 8));
  if (random() % 2 == 0) {
    const int many = static_cast<int>(std::min<MPI_Aint>(count << random() % 10, room / 12));
    const MPI_Datatype each = draw_type(random, room / many);
    const MPI_Aint stride = extent_of(each) + static_cast<MPI_Aint>(random() % 3);
    MPI_Type_create_hvector(many, 1, random() % 4 == 0 ? -stride : stride, each, &type);
    return type;
  }
  std::vector<MPI_Datatype> types;
  std::vector<MPI_Aint> places;
  for (MPI_Aint end = 0; std::ssize(types) < count;) {
    MPI_Aint lower = 0;
    MPI_Aint extent = 0;
    MPI_Type_get_extent(types.emplace_back(draw_type(random, room / count)), &lower, &extent);
    places.push_back(end - lower);
    end += extent + static_cast<MPI_Aint>(random() % 3);
  }
  MPI_Type_create_struct(count, std::vector(count, 1).data(), places.data(), types.data(), &type);
  return type;
}

// What is saved must be what MPI_Pack gives, and a restore must do as MPI_Unpack does.
void check_type(MPI_Datatype type, int count, bool is_in_arena) {
  MPI_Aint lower = 0;
  MPI_Aint extent = 0;
  MPI_Type_commit(&type);
  MPI_Type_get_extent(type, &lower, &extent);
  std::vector<char> own(extent * count);
  std::span all(own);
  char* allocated = nullptr;
  MPI_Alloc_mem(std::ssize(own), MPI_INFO_NULL, &allocated);
  if (is_in_arena) all = {allocated, own.size()};
  std::ranges::generate(all, std::minstd_rand(count));
  std::vector<char> packed(all.size());
  const int room = static_cast<int>(packed.size());
  int bytes = 0;
  MPI_Pack(all.data() - lower, count, type, packed.data(), room, &bytes, MPI_COMM_SELF);
  CHECK_MPI(MPIX_State_protect("typed", all.data() - lower, count, type));
  CHECK_MPI(MPIX_State_save(MPI_COMM_WORLD, "typed", 1));

  std::vector<char> saved(all.size());
  MPI_Count length = room;
  MPI_Count step = 0;
  CHECK_MPI(MPIX_State_read("typed", me, "typed", 0, saved.data(), &length, &step));
  CHECK(length == bytes && saved == packed);

  std::ranges::fill(all, '-');
  std::vector<char> expected(all.size(), '-');
  int position = 0;
  MPI_Unpack(packed.data(), bytes, &position, expected.data() - lower, count, type, MPI_COMM_SELF);
  CHECK_EQ(restore("typed"), 1);
  CHECK(std::ranges::equal(all, expected));
  MPIX_State_protect("typed", nullptr, 0, MPI_DATATYPE_NULL);
  MPI_Free_mem(allocated);
}

void check_types(int rounds, MPI_Aint room) {
  std::mt19937 random(me + rounds);
  for (int round = 0; round < rounds; ++round) {
    const int count = 1 << random() % 14;
    check_type(draw_type(random, room / count), count, round % 2 == 0);
  }
}

struct Particle {
  double mass;
  int kind;
};

double seconds_to_restore(std::vector<Particle>& all, MPI_Count count, MPI_Datatype type) {
  CHECK_MPI(MPIX_State_protect("particles", all.data(), count, type));
  CHECK_MPI(MPIX_State_save(MPI_COMM_WORLD, "particles", 1));
  double least = 1e9;
  for (int i = 0; i < 5; ++i) {
    const double began = MPI_Wtime();
    CHECK_EQ(restore("particles"), 1);
    least = std::min(least, MPI_Wtime() - began);
  }
  MPIX_State_protect("particles", nullptr, 0, MPI_DATATYPE_NULL);
  return least;
}

}  // namespace

CASE(nested_types_are_saved_and_restored_as_they_are_packed) { check_types(150, 400'000); }

CASE(a_type_may_list_many_unlike_blocks) {
  std::vector<int> lengths;
  std::vector<int> places;
  for (int i = 0; i < 40'000; ++i) {
    lengths.push_back(1 + i % 3);
    places.push_back(4 * i);
  }
  MPI_Datatype type = MPI_DATATYPE_NULL;
  MPI_Type_indexed(40'000, lengths.data(), places.data(), MPI_SHORT, &type);
  for (const bool is_in_arena : {false, true}) check_type(type, 3, is_in_arena);
}

CASE(another_thread_may_use_the_gaps_during_a_restore) {
  std::vector<std::atomic<long>> cells(200'000);
  MPI_Datatype even = MPI_DATATYPE_NULL;
  MPI_Type_vector(100'000, 1, 2, MPI_LONG, &even);
  MPI_Type_commit(&even);
  for (std::size_t i = 0; i < cells.size(); i += 2) cells[i] = 7;
  CHECK_MPI(MPIX_State_protect("even", cells.data(), 1, even));
  CHECK_MPI(MPIX_State_save(MPI_COMM_WORLD, "even", 1));
  long sweeps = 0;
  std::atomic<bool> is_over = false;
  std::thread other([&] {
    for (; !is_over; ++sweeps) {
      for (std::size_t i = 1; i < cells.size(); i += 2) ++cells[i];
    }
  });
  for (int i = 0; i < 10; ++i) CHECK_EQ(restore("even"), 1);
  is_over = true;
  other.join();
  for (std::size_t i = 0; i < cells.size(); ++i) CHECK_EQ(cells[i].load(), i % 2 == 0 ? 7 : sweeps);
  MPIX_State_protect("even", nullptr, 0, MPI_DATATYPE_NULL);
}

// Its pieces do not begin where pages do, so a page that one brought in would spread to the next.
CASE(a_sparse_array_of_over_four_gibibytes_stays_sparse) {
  constexpr MPI_Aint kBytes = 4200L << 20;
  char* sparse = nullptr;
  CHECK_MPI(MPI_Alloc_mem(kBytes, MPI_INFO_NULL, &sparse));
  MPI_Datatype rows = MPI_DATATYPE_NULL;
  MPI_Type_vector(kBytes / 8192, 1000, 8192, MPI_CHAR, &rows);
  MPI_Type_commit(&rows);
  for (const auto& [count, type] : {std::pair(kBytes, MPI_CHAR), std::pair(1L, rows)}) {
    CHECK_MPI(MPIX_State_protect("sparse", sparse, count, type));
    sparse[0] = sparse[kBytes - 8192] = 1;
    const long before = memory_kib(getpid(), "RssShmem");
    for (const int step : {1, 2}) CHECK_MPI(MPIX_State_save(MPI_COMM_WORLD, "sparse", step));
    sparse[0] = sparse[kBytes - 8192] = 0;
    sparse[kBytes / 2] = 1;
    CHECK_EQ(restore("sparse"), 2);
    CHECK(sparse[0] == 1 && sparse[kBytes - 8192] == 1 && sparse[kBytes / 2] == 0);
    CHECK(memory_kib(getpid(), "RssShmem") - before < 16 << 10);
  }
  MPIX_State_protect("sparse", nullptr, 0, MPI_DATATYPE_NULL);
  MPI_Free_mem(sparse);
}

// It prints how long a restore takes, in one block and with a gap after each element.
CASE(padded_structs_take_no_memory_for_each_element) {
  constexpr MPI_Count kCount = 8'000'000;
  std::vector<Particle> all(kCount);
  std::mt19937_64 random;
  for (Particle& each : all) each = {static_cast<double>(random()), static_cast<int>(random())};
  MPI_Datatype reversed = MPI_DATATYPE_NULL;
  MPI_Type_create_struct(2, std::array{1, 1}.data(), std::array<MPI_Aint, 2>{8, 0}.data(),
                         std::array{MPI_INT, MPI_DOUBLE}.data(), &reversed);
  MPI_Type_commit(&reversed);
  const long before = memory_kib(getpid(), "VmHWM");
  const double block = seconds_to_restore(all, 12 * kCount, MPI_BYTE);
  const double padded = seconds_to_restore(all, kCount, MPI_DOUBLE_INT);
  const double in_two = seconds_to_restore(all, kCount, reversed);
  std::fprintf(stderr, "block %.3f s, padded %.3f s, in two runs %.3f s\n", block, padded, in_two);
  CHECK(memory_kib(getpid(), "VmHWM") - before < 64 << 10);
}

// It comes last, since such a rank leaves the stores to its engine from then on.
CASE(a_rank_may_block_the_signals_of_faults) {
  sigset_t faults;
  sigemptyset(&faults);
  sigaddset(&faults, SIGSEGV);
  pthread_sigmask(SIG_BLOCK, &faults, nullptr);
  check_types(20, 200'000);
  pthread_sigmask(SIG_UNBLOCK, &faults, nullptr);
}

int main(int argc, char** argv) { return run_program(argc, argv); }
