// Rank 1 makes many short operations in a row on rank 0's own array, which share their copies.
#include <mpi-ext.h>

#include <atomic>
#include <csignal>

#include "create/pages.hpp"

using namespace test;

namespace {

constexpr int kOwner = 0;
constexpr int kOrigin = 1;
constexpr int kPages = 8;
constexpr int kWords = kPages * kPageWords;
constexpr int kRow = 1000;

// No two of a row are the same, and every page has some.
int word_of(int number) { return number * 1237 % kWords; }

class Array {
 public:
  Array() {
    if (option("window", "create") == "create") {
      CHECK_MPI(MPI_Win_create(words.data(), words.size_bytes(), 1, MPI_INFO_NULL, world, &win));
    } else {
      CHECK_MPI(MPI_Win_create_dynamic(MPI_INFO_NULL, world, &win));
      CHECK_MPI(MPI_Win_attach(win, words.data(), words.size_bytes()));
      start_ = reinterpret_cast<MPI_Aint>(words.data());
      CHECK_MPI(MPI_Bcast(&start_, 1, MPI_AINT, kOwner, world));
    }
    MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  }
  ~Array() { CHECK_MPI(MPI_Win_free(&win)); }
  Array(const Array&) = delete;
  Array& operator=(const Array&) = delete;

  MPI_Aint place(int word) const { return start_ + MPI_Aint{8} * word; }
  void lock() const { CHECK_MPI(MPI_Win_lock(MPI_LOCK_EXCLUSIVE, kOwner, 0, win)); }
  int put(const std::uint64_t& value, int word) const {
    return MPI_Put(&value, 1, MPI_UINT64_T, kOwner, place(word), 1, MPI_UINT64_T, win);
  }

  const Words words = map_pages(kPages);
  MPI_Win win = MPI_WIN_NULL;

 private:
  MPI_Aint start_ = 0;
};

pid_t process_of(int rank) {
  pid_t process = getpid();
  CHECK_MPI(MPI_Bcast(&process, 1, MPI_INT, rank, world));
  return process;
}

// Each word is added to twice in a row of sums, and then read in a row of gets.
CASE(rows_are_exact_through_stops) {
  const Array array;
  const pid_t owner = process_of(kOwner);
  if (me == kOrigin) {
    std::atomic<std::uint64_t> turns = 0;
    std::atomic<bool> is_over = false;
    std::thread stopper([&] {
      for (int stop = 0; stop < 30; ++stop) {
        sleep_for(1e-3);
        kill(owner, SIGSTOP);
        for (const std::uint64_t before = turns; turns < before + 2;) sleep_for(100e-6);
        kill(owner, SIGCONT);
      }
      is_over = true;
    });
    const std::uint64_t one = 1;
    std::vector<std::uint64_t> found(3 * std::size_t{kRow});
    for (array.lock(); !is_over; ++turns) {
      for (int i = 0; i < 2 * kRow; ++i) {
        CHECK_MPI(MPI_Fetch_and_op(&one, &found[i], MPI_UINT64_T, kOwner,
                                   array.place(word_of(i / 100 * 50 + i % 50)), MPI_SUM,
                                   array.win));
      }
      CHECK_MPI(MPI_Win_flush(kOwner, array.win));
      for (int i = 0; i < kRow; ++i) {
        CHECK_MPI(MPI_Get(&found[2 * kRow + i], 1, MPI_UINT64_T, kOwner, array.place(word_of(i)), 1,
                          MPI_UINT64_T, array.win));
      }
      CHECK_MPI(MPI_Win_flush(kOwner, array.win));
      for (int i = 0; i < 3 * kRow; ++i)
        CHECK_EQ(found[i], 2 * turns + (i < 2 * kRow ? i / 50 % 2 : 2));
    }
    stopper.join();
    CHECK_MPI(MPI_Win_unlock(kOwner, array.win));
  }
  barrier();
}

CASE(a_protected_page_fails_only_its_own_puts) {
  constexpr std::size_t kProtected = 5;
  const Array array;
  CHECK_EQ(mprotect(&array.words[kProtected * kPageWords], kPage, PROT_READ), 0);
  barrier();
  const std::uint64_t value = 7;
  if (me == kOrigin) {
    array.lock();
    for (int i = 0; i < kRow; ++i) CHECK_MPI(array.put(value, word_of(i)));
    CHECK_CLASS(MPI_Win_unlock(kOwner, array.win), MPI_ERR_RMA_RANGE);
  }
  barrier();
  for (int i = 0; i < kWords && me == kOwner; ++i) {
    const int word = word_of(i);
    CHECK_EQ(array.words[word], i < kRow && word / kPageWords != kProtected ? value : 0);
  }
}

// The origin dies among its puts, after a flush that has saved the first half.
CASE(report_has_what_was_stored) {
  const Array array;
  const pid_t origin = process_of(kOrigin);
  const std::array<std::uint64_t, 2> values{1, 2};
  if (me == kOrigin) {
    array.lock();
    for (int i = 0; i < kWords; ++i) {
      CHECK_MPI(array.put(values[i >= kRow], word_of(i)));
      if (i == kRow - 1) CHECK_MPI(MPI_Win_flush(kOwner, array.win));
    }
    MPI_Win_flush_local(kOwner, array.win);
    pause();
  }
  std::thread killer([&] {
    while (std::atomic_ref(array.words[word_of(kRow + 100)]) == 0) sleep_for(20e-6);
    kill(origin, SIGKILL);
  });
  CHECK(MPI_Barrier(world) != MPI_SUCCESS);
  killer.join();
  CHECK_CLASS(MPI_Win_lock(MPI_LOCK_EXCLUSIVE, kOwner, 0, array.win), MPIX_ERR_LOCK_RECLAIMED);
  array.lock();
  int reports = 0;
  CHECK_MPI(MPIX_Win_reclaim_count(array.win, kOwner, &reports));
  CHECK_EQ(reports, 1);
  std::vector<MPI_Aint> offsets(kWords);
  std::vector<MPI_Aint> lengths(kWords);
  std::vector<int> flags(kWords);
  CHECK_MPI(MPIX_Win_reclaim_ranges(array.win, kOwner, 0, kWords, offsets.data(), lengths.data(),
                                    flags.data()));
  std::vector<bool> is_reported(kWords);
  for (int range = 0; range < kWords && lengths[range] > 0; ++range) {
    CHECK_EQ(flags[range], 0);
    std::fill_n(is_reported.begin() + (offsets[range] - array.place(0)) / 8, lengths[range] / 8,
                true);
  }
  for (int word = 0; word < kWords; ++word)
    CHECK_EQ(bool{is_reported[word]}, array.words[word] == 2);
  for (int i = 0; i < kRow; ++i) CHECK_EQ(array.words[word_of(i)], 1);
  CHECK_MPI(MPI_Win_unlock(kOwner, array.win));
}

}  // namespace

int main(int argc, char** argv) { return run_program(argc, argv); }
