// One-sided operations without faults: shapes, sizes, kinds of epoch, ordering and atomicity.
#include <algorithm>
#include <numeric>

#include "stage.hpp"

using namespace test;

namespace {

// A datatype over cells, and the cells that it must touch, in order, worked out without MPI.
struct Shape {
  MPI_Datatype type = MPI_INT64_T;
  int count = 1;
  std::vector<int> cells;
};

// Each shape has 12 * n cells, and spans at most 40 * n.
std::vector<Shape> shapes(int n) {
  std::vector<Shape> all(7);
  all[0].count = 12 * n;
  MPI_Type_contiguous(12, MPI_INT64_T, &all[1].type);
  all[1].count = n;
  MPI_Type_vector(4 * n, 3, 5, MPI_INT64_T, &all[2].type);
  std::vector<int> lengths(6 * n);
  std::vector<int> starts(6 * n);
  for (int block = 0; block < 6 * n; ++block) {
    lengths[block] = block % 2 == 0 ? 1 : 3;
    starts[block] = 4 * (6 * n - block);  // backwards, and not from the type's origin
    for (int i = 0; i < lengths[block]; ++i) all[3].cells.push_back(starts[block] + i);
  }
  MPI_Type_indexed(6 * n, lengths.data(), starts.data(), MPI_INT64_T, &all[3].type);
  const int sizes[3] = {n, 5, 8}, parts[3] = {n, 3, 4}, corner[3] = {0, 1, 2};
  MPI_Type_create_subarray(3, sizes, parts, corner, MPI_ORDER_C, MPI_INT64_T, &all[4].type);
  MPI_Type_create_resized(MPI_INT64_T, 0, 3 * kCell, &all[5].type);
  all[5].count = 12 * n;
  const int length = 12 * n;
  const MPI_Aint offset = 2 * kCell;
  MPI_Type_create_hindexed(1, &length, &offset, MPI_INT64_T, &all[6].type);
  for (int i = 0; i < 12 * n; ++i) {
    all[0].cells.push_back(i);
    all[1].cells.push_back(i);
    all[2].cells.push_back(i / 3 * 5 + i % 3);
    all[4].cells.push_back(i / 12 * 40 + (1 + i % 12 / 4) * 8 + 2 + i % 4);
    all[5].cells.push_back(3 * i);
    all[6].cells.push_back(2 + i);
  }
  for (std::size_t i = 1; i < all.size(); ++i) MPI_Type_commit(&all[i].type);
  return all;
}

enum Call { kPut, kGet, kAccumulate, kGetAccumulate };

// One rank's view of a ring in which everyone makes the same call on its right neighbour.
struct Ring {
  explicit Ring(int cells) : window(cells * kCell), source(cells), sink(cells) {
    std::iota(source.begin(), source.end(), 1000000);
  }

  // Opens or closes the kind of epoch that `sync=` names.
  void synchronize(bool opening) const {
    if (sync == "fence") return CHECK_MPI(MPI_Win_fence(0, window.win));
    if (opening) barrier();
    if (sync == "lock_all") {
      CHECK_MPI(opening ? MPI_Win_lock_all(0, window.win) : MPI_Win_unlock_all(window.win));
    } else if (sync == "pscw") {
      MPI_Group left = group_of((me + ranks - 1) % ranks);
      MPI_Group right = group_of(target);
      if (opening) CHECK_MPI(MPI_Win_post(left, 0, window.win));
      CHECK_MPI(opening ? MPI_Win_start(right, 0, window.win) : MPI_Win_complete(window.win));
      if (!opening) CHECK_MPI(MPI_Win_wait(window.win));
      MPI_Group_free(&left);
      MPI_Group_free(&right);
    } else {
      CHECK_MPI(opening ? window.lock(target) : window.unlock(target));
    }
    if (!opening) barrier();
  }

  void issue(Call call, const Shape& here, const Shape& there) {
    const MPI_Aint at = window.at(target, 0);
    const MPI_Win win = window.win;
    const auto make = [&](auto plain, auto with_request, auto... arguments) {
      if (sync != "requests") return CHECK_MPI(plain(arguments..., win));
      MPI_Request request = MPI_REQUEST_NULL;
      CHECK_MPI(with_request(arguments..., win, &request));
      CHECK_MPI(MPI_Wait(&request, MPI_STATUS_IGNORE));
    };
    if (call == kPut) {
      make(MPI_Put, MPI_Rput, source.data(), here.count, here.type, target, at, there.count,
           there.type);
    } else if (call == kGet) {
      make(MPI_Get, MPI_Rget, sink.data(), here.count, here.type, target, at, there.count,
           there.type);
    } else if (call == kAccumulate) {
      make(MPI_Accumulate, MPI_Raccumulate, source.data(), here.count, here.type, target, at,
           there.count, there.type, MPI_SUM);
    } else {
      make(MPI_Get_accumulate, MPI_Rget_accumulate, source.data(), here.count, here.type,
           sink.data(), here.count, here.type, target, at, there.count, there.type, MPI_SUM);
    }
  }

  void check(Call call, const Shape& here, const Shape& there) {
    std::vector<Cell> memory(source.size());
    std::iota(memory.begin(), memory.end(), 10);
    std::memcpy(window.base, memory.data(), window.bytes);
    std::ranges::fill(sink, kUntouched);
    std::vector<Cell> fetched = sink;
    for (std::size_t i = 0; i < here.cells.size(); ++i) {
      Cell& cell = memory[there.cells[i]];
      if (call == kGet || call == kGetAccumulate) fetched[here.cells[i]] = cell;
      if (call != kGet) cell = source[here.cells[i]] + (call == kPut ? 0 : cell);
    }
    synchronize(true);
    issue(call, here, there);
    if (sync == "requests") CHECK_MSG(sink == fetched, "call %d: the wait returned early", call);
    synchronize(false);
    CHECK_MSG(sink == fetched, "call %d read wrongly", call);
    CHECK_MSG(std::memcmp(window.base, memory.data(), window.bytes) == 0, "call %d wrote wrongly",
              call);
  }

  StagedWindow window;
  const std::string sync = option("sync", "lock");
  const int target = (me + static_cast<int>(number("step", 1))) % ranks;
  std::vector<Cell> source;
  std::vector<Cell> sink;
};

}  // namespace

// `n=` scales the shapes. At large sizes each shape meets only its neighbour in the list.
CASE(every_shape_to_every_shape) {
  const int n = static_cast<int>(number("n", 1));
  Ring ring(40 * n);
  std::vector<Shape> all = shapes(n);
  for (std::size_t here = 0; here < all.size(); ++here) {
    for (std::size_t there = 0; there < all.size(); ++there) {
      if (n > 100 && (there + 1) % all.size() != here) continue;
      for (const Call call : {kPut, kGet, kAccumulate, kGetAccumulate}) {
        ring.check(call, all[here], all[there]);
      }
    }
  }
  for (std::size_t i = 1; i < all.size(); ++i) MPI_Type_free(&all[i].type);
}

// Sizes on both sides of every power of two, at odd addresses, ending on the window's last byte.
CASE(every_size_at_odd_offsets) {
  StagedWindow window((2 << 20) + 5);
  const int target = (me + 1) % ranks;
  for (int power = 1; power <= 2 << 20; power *= 2) {
    for (const int size : {power - 1, power, power + 1}) {
      std::vector<unsigned char> sent(size + 1);
      std::vector<unsigned char> received(size + 1);
      for (int i = 1; i <= size; ++i) sent[i] = static_cast<unsigned char>(i % 251 + size);
      const MPI_Aint at = window.at(target, window.bytes - size);
      CHECK_MPI(window.epoch(target, [&] {
        CHECK_MPI(MPI_Put(sent.data() + 1, size, MPI_BYTE, target, at, size, MPI_BYTE, window.win));
      }));
      CHECK_MPI(window.epoch(target, [&] {
        CHECK_MPI(
            MPI_Get(received.data() + 1, size, MPI_BYTE, target, at, size, MPI_BYTE, window.win));
      }));
      CHECK_MSG(sent == received, "size %d", size);
    }
  }
}

CASE(local_flush_frees_the_origin_buffer) {
  constexpr int kCells = 100000;
  StagedWindow window(kCells * kCell);
  const int target = (me + 1) % ranks;
  CHECK_MPI(MPI_Win_lock_all(0, window.win));
  for (const bool all : {false, true}) {
    std::vector<Cell> buffer(kCells, 1);
    const auto flush_local = [&] {
      CHECK_MPI(all ? MPI_Win_flush_local_all(window.win)
                    : MPI_Win_flush_local(target, window.win));
    };
    CHECK_MPI(MPI_Accumulate(buffer.data(), kCells, MPI_INT64_T, target, window.at(target, 0),
                             kCells, MPI_INT64_T, MPI_SUM, window.win));
    flush_local();
    std::ranges::fill(buffer, kUntouched);
    CHECK_MPI(MPI_Get_accumulate(nullptr, 0, MPI_INT64_T, buffer.data(), kCells, MPI_INT64_T,
                                 target, window.at(target, 0), kCells, MPI_INT64_T, MPI_NO_OP,
                                 window.win));
    flush_local();
    CHECK_EQ(std::ranges::count(buffer, all ? 2 : 1), kCells);
  }
  CHECK_MPI(MPI_Win_sync(window.win));
  CHECK_MPI(MPI_Win_unlock_all(window.win));
}

// Long and short accumulates to one cell, with no flush between them.
CASE(accumulates_keep_their_order) {
  constexpr int kCells = 30000;
  StagedWindow window(kCells * kCell);
  const int target = (me + 1) % ranks;
  const std::vector<Cell> fives(kCells, 5);
  std::vector<Cell> found(50, -1);
  CHECK_MPI(window.lock(target, MPI_LOCK_SHARED));
  for (Cell& value : found) {
    CHECK_MPI(MPI_Accumulate(fives.data(), kCells, MPI_INT64_T, target, window.at(target, 0),
                             kCells, MPI_INT64_T, MPI_REPLACE, window.win));
    CHECK_MPI(window.add(target, kCells - 1, 2));
    CHECK_MPI(MPI_Fetch_and_op(fives.data(), &value, MPI_INT64_T, target,
                               window.at(target, (kCells - 1) * kCell), MPI_PROD, window.win));
  }
  CHECK_MPI(window.unlock(target));
  CHECK_EQ(std::ranges::count(found, 7), found.size());
}

// The owner, a peer on its machine and peers elsewhere draw by fetch-and-add and compare-and-swap.
CASE(each_ticket_is_drawn_once) {
  constexpr int kDraws = 2000;
  StagedWindow window;
  const MPI_Aint at = window.at(kTarget, 0);
  const Cell one = 1;
  std::vector<Cell> tickets(kDraws);
  const bool short_epochs = option("lock", "") == "shared";
  if (!short_epochs) open_epoch(window);
  for (int draw = 0; draw < kDraws; ++draw) {
    if (short_epochs) open_epoch(window);
    Cell guess = -1;
    if (draw % 16 != 0) {
      CHECK_MPI(
          MPI_Fetch_and_op(&one, &tickets[draw], MPI_INT64_T, kTarget, at, MPI_SUM, window.win));
    } else {
      while (tickets[draw] != guess) {
        guess = tickets[draw];
        const Cell after = guess + 1;
        CHECK_MPI(MPI_Compare_and_swap(&after, &guess, &tickets[draw], MPI_INT64_T, kTarget, at,
                                       window.win));
        CHECK_MPI(window.flush(kTarget));
      }
    }
    CHECK_MPI(short_epochs ? close_epoch(window) : window.flush(kTarget));
  }
  if (!short_epochs) CHECK_MPI(close_epoch(window));
  std::vector<Cell> all(tickets.size() * ranks);
  CHECK_MPI(MPI_Allgather(tickets.data(), kDraws, MPI_INT64_T, all.data(), kDraws, MPI_INT64_T,
                          MPI_COMM_WORLD));
  std::ranges::sort(all);
  for (std::size_t i = 0; i < all.size(); ++i) CHECK_EQ(all[i], i);
}

CASE(threads_run_epochs_on_different_targets) {
  StagedWindow window;
  std::vector<std::jthread> threads;
  threads.reserve(ranks);
  for (int target = 0; target < ranks; ++target) {
    threads.emplace_back([&window, target] {
      for (int round = 0; round < 200; ++round) {
        CHECK_MPI(window.lock(target));
        const Cell after = window.read(target, 0) + 1;
        CHECK_MPI(MPI_Put(&after, 1, MPI_INT64_T, target, 0, 1, MPI_INT64_T, window.win));
        CHECK_MPI(window.unlock(target));
      }
    });
  }
  threads.clear();
  barrier();
  CHECK_EQ(window.peek(0), 200 * ranks);
}

// Rank r exposes 10 * r units of r + 1 bytes each, so rank 0 exposes nothing.
CASE(sizes_and_units_differ_between_ranks) {
  char stack[512] = {};
  char* base = stack;
  MPI_Win win = MPI_WIN_NULL;
  const MPI_Aint size = 10 * me * (me + 1);
  CHECK_MPI(option("window", "") == "stack"
                ? MPI_Win_create(stack, size, me + 1, MPI_INFO_NULL, MPI_COMM_WORLD, &win)
                : MPI_Win_allocate(size, me + 1, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win));
  MPI_Aint* stated = nullptr;
  int found = 0;
  CHECK_MPI(MPI_Win_get_attr(win, MPI_WIN_SIZE, &stated, &found));
  CHECK(found && *stated == size);
  const char mark = static_cast<char>('a' + me);
  CHECK_MPI(MPI_Win_lock_all(0, win));
  CHECK_MPI(MPI_Put(&mark, 0, MPI_CHAR, 0, 0, 0, MPI_CHAR, win));
  CHECK_MPI(MPI_Put(&mark, 1, MPI_CHAR, MPI_PROC_NULL, 0, 1, MPI_CHAR, win));
  for (int rank = 1; rank < ranks; ++rank) {
    CHECK_MPI(MPI_Put(&mark, 1, MPI_CHAR, rank, me, 1, MPI_CHAR, win));
  }
  CHECK_MPI(MPI_Win_unlock_all(win));
  barrier();
  for (int rank = 0; rank < ranks && me > 0; ++rank) CHECK_EQ(base[rank * (me + 1)], 'a' + rank);
  CHECK_MPI(MPI_Win_free(&win));
}

CASE(shared_window_is_one_contiguous_memory) {
  MPI_Comm machine = MPI_COMM_NULL;
  CHECK_MPI(MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &machine));
  int local = 0;
  MPI_Comm_rank(machine, &local);
  {
    Window window(kCell, "shared", machine);
    MPI_Aint size = 0;
    int unit = 0;
    Cell* first = nullptr;
    CHECK_MPI(MPI_Win_shared_query(window.win, 0, &size, &unit, &first));
    CHECK(size == kCell && unit == 1 && first + local == reinterpret_cast<Cell*>(window.base));
    for (int round = 0; round < 500; ++round) {
      CHECK_MPI(window.lock(0));
      round % 2 == 0 ? (void)++*first : CHECK_MPI(window.add(0, 0, 1));
      CHECK_MPI(window.unlock(0));
    }
    barrier();
    MPI_Comm_size(machine, &local);
    CHECK_EQ(*first, 500 * local);
  }
  MPI_Comm_free(&machine);
}
