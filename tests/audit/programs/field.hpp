// One window of the stores program: its kind of memory, and where each writer's lane lies in it.
//
// A segment holds a token, a total, and a lane for each thread of each rank. A lane is a count and
// then twice as many words as its shape writes; the others are gaps, which must stay zero.
#pragma once

#include <numeric>

#include "audit/programs/notes.hpp"

namespace audit {

constexpr Word kToken = 0, kTotal = 1;
constexpr Word kUnit = 0x0101010101010101;  // so that a torn addition shows

// Contiguous, strided and scattered.
class Shapes {
 public:
  explicit Shapes(int count) : words(count) {
    CHECK_MSG(std::has_single_bit(unsigned(words)), "words must be a power of two");
    std::vector<int> scattered(words);
    for (int i = 0; i < words; i++) scattered[i] = static_cast<int>(offset(2, i));
    MPI_Type_contiguous(words, MPI_UINT64_T, types.data());
    MPI_Type_vector(words, 1, 2, MPI_UINT64_T, &types[1]);
    MPI_Type_create_indexed_block(words, 1, scattered.data(), MPI_UINT64_T, &types[2]);
    for (MPI_Datatype& type : types) MPI_Type_commit(&type);
  }

  Word offset(Word shape, Word i) const {
    if (shape < 2) return i << shape;
    return 2 * (i * 7919 & (words - 1)) + (mask(0, i) >> 63);
  }
  Word lane_words() const { return 1 + 2 * Word(words); }

  int words;
  std::array<MPI_Datatype, 3> types{};
};

class Field {
 public:
  enum Memory { kAllocated, kHeap, kAllocMem, kDynamic, kShared, kHeapWithThreads, kMemories };

  Field(int number, const Place& place, MPI_Comm machine, const Shapes& all_shapes, int lanes_each)
      : index(number), threads(lanes_each), shapes(all_shapes), members(place.mates) {
    if (memory() != kShared) {
      members.resize(place.ranks);
      std::iota(members.begin(), members.end(), 0);
    }
    me = static_cast<int>(std::ranges::find(members, place.rank) - members.begin());
    bases_.resize(memory() == kDynamic ? members.size() : 0);
    create(machine);
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, me, 0, win);
    std::fill_n(own_, words(), 0);
    MPI_Win_unlock(me, win);
  }
  Field(const Field&) = delete;
  ~Field() {
    CHECK_MPI(MPI_Win_free(&win));
    if (memory() == kAllocMem) MPI_Free_mem(own_);
  }

  Memory memory() const { return Memory(index % kMemories); }
  bool keeps_reports_open() const { return index / kMemories % 2 == 1; }
  Word lanes() const { return members.size() * threads; }
  Word start_of(Word lane) const { return 2 + lane * shapes.lane_words(); }
  Word words() const { return start_of(lanes()); }
  Word shape_of(Word lane) const { return (lane + index / 2) % 3; }
  Word key(int target, Word lane) const { return mask(mask(index, target), lane); }
  MPI_Aint at(int target, Word word) const {
    return (bases_.empty() ? 0 : bases_[target]) + MPI_Aint(8 * word);
  }

  // The segment, if plain stores may reach it.
  Word* direct(int target) const {
    return memory() == kShared ? segments_[target] : target == me ? own_ : nullptr;
  }

  const int index, threads;
  const Shapes& shapes;
  std::vector<int> members;  // as ranks of the world
  int me = 0;
  MPI_Win win = MPI_WIN_NULL;

 private:
  void create(MPI_Comm machine) {
    const auto bytes = MPI_Aint(8 * words());
    if (memory() == kAllocated) {
      MPI_Win_allocate(bytes, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &own_, &win);
    } else if (memory() == kShared) {
      MPI_Win_allocate_shared(bytes, 1, MPI_INFO_NULL, machine, &own_, &win);
      segments_.resize(members.size());
      MPI_Aint size = 0;
      for (int target = 0, unit = 0; target < std::ssize(members); target++) {
        MPI_Win_shared_query(win, target, &size, &unit, &segments_[target]);
      }
    } else if (memory() == kAllocMem) {
      MPI_Alloc_mem(bytes, MPI_INFO_NULL, &own_);
      MPI_Win_create(own_, bytes, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &win);
    } else {
      heap_.resize(words());
      own_ = heap_.data();
      if (memory() == kDynamic) return attach(bytes);
      MPI_Win_create(own_, bytes, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &win);
    }
  }

  void attach(MPI_Aint bytes) {
    MPI_Win_create_dynamic(MPI_INFO_NULL, MPI_COMM_WORLD, &win);
    MPI_Win_attach(win, own_, bytes);
    MPI_Aint base = 0;
    MPI_Get_address(own_, &base);
    MPI_Allgather(&base, 1, MPI_AINT, bases_.data(), 1, MPI_AINT, MPI_COMM_WORLD);
  }

  Word* own_ = nullptr;
  std::vector<Word> heap_;
  std::vector<Word*> segments_;
  std::vector<MPI_Aint> bases_;
};

}  // namespace audit
