// One randomly drawn call of each collective, with what a naive model says that it must give.
// All ranks draw the same numbers.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <numeric>
#include <random>
#include <vector>

#include "collectives/forms.hpp"
#include "harness/check.h"

using Item = std::uint64_t;
constexpr Item kUntouched = 0xdeadbeefdeadbeef;

inline MPI_Datatype item_type(bool spaced) {
  static MPI_Datatype with_gap = [] {
    MPI_Datatype type;
    MPI_Type_create_resized(MPI_UINT64_T, 0, 2 * sizeof(Item), &type);
    MPI_Type_commit(&type);
    return type;
  }();
  return spaced ? with_gap : MPI_UINT64_T;
}

// Items are affine maps, whose composition is associative but does not commute.
inline Item compose(Item f, Item g) {
  const auto scale = [](Item map) { return static_cast<std::uint32_t>(map >> 32) | 1; };
  return Item{scale(f) * scale(g)} << 32 | static_cast<std::uint32_t>(scale(g) * f + g);
}
inline Item add(Item a, Item b) { return a + b; }

template <Item (*kCombine)(Item, Item)>
MPI_Op user_op() {
  static MPI_Op op = [] {
    const auto apply = [](void* in, void* inout, int* count, MPI_Datatype* type) {
      const int step = *type == MPI_UINT64_T ? 1 : 2;
      for (int i = 0; i < *count * step; i += step) {
        static_cast<Item*>(inout)[i] =
            kCombine(static_cast<Item*>(in)[i], static_cast<Item*>(inout)[i]);
      }
    };
    MPI_Op created;
    MPI_Op_create(apply, kCombine == add, &created);
    return created;
  }();
  return op;
}

// Memory for a call, and what it must hold afterwards, gaps included.
struct Buffer {
  Buffer(int items, bool spaced)
      : step(spaced ? 2 : 1), type(item_type(spaced)), memory(items * step + 1, kUntouched) {
    expected = memory;
  }
  void fill(int index, Item value) { memory[index * step] = expected[index * step] = value; }
  void expect(int index, Item value) { expected[index * step] = value; }
  void expect_anything_from(int index) { expected.resize(index * step); }
  bool right() const { return std::equal(expected.begin(), expected.end(), memory.begin()); }
  Item* data() { return memory.data(); }

  int step;
  MPI_Datatype type;
  std::vector<Item> memory;
  std::vector<Item> expected;
};

// Slots with the given counts: one after the other, or backwards with gaps.
struct Slots {
  Slots(std::vector<int> slot_counts, bool scattered) : counts(std::move(slot_counts)) {
    starts.resize(counts.size());
    for (std::size_t i = 0; i < counts.size(); ++i) {
      const std::size_t slot = scattered ? counts.size() - 1 - i : i;
      starts[slot] = total + (scattered ? 1 : 0);
      total = starts[slot] + counts[slot];
    }
  }
  std::vector<int> counts;
  std::vector<int> starts;
  int total = 0;
};

class Case {
 public:
  static constexpr std::array kNames = {
      "bcast",     "reduce",   "allreduce", "reduce_scatter_block", "gather",   "gatherv",
      "scatter",   "scatterv", "allgather", "allgatherv",           "alltoall", "alltoallv",
      "alltoallw", "scan",     "exscan",    "reduce_scatter"};

  // `side` tells the groups of an intercommunicator apart. No buffer has many more than
  // `most_items` items.
  Case(MPI_Comm comm, int side, std::uint64_t seed, int most_items)
      : comm_(comm), random_(seed), seed_(seed), side_(side) {
    MPI_Comm_rank(comm, &rank_);
    MPI_Comm_size(comm, &size_);
    MPI_Comm_test_inter(comm, &inter_);
    peers_ = size_;
    if (inter_ != 0) MPI_Comm_remote_size(comm, &peers_);
    other_side_ = inter_ != 0 ? 1 - side : side;
    constexpr std::array kCounts = {0, 1, 2, 7, 31, 200, 300, 1500, 4099, 9001, 70001};
    count_ = std::min(kCounts[draw(kCounts.size())], most_items);
    block_ = std::min(count_, most_items / std::max(size_, peers_) + 1);
    form_ = static_cast<Form>(draw(3));
    in_place_ = draw(3) == 0 && inter_ == 0;
    scattered_ = draw(2) == 0;
    ordered_ = draw(3) == 0;
    // Bit 0 is for sending and bit 1 for receiving. Only reductions need all ranks to match.
    spacing_ = draw(2) == 0 ? 0 : draw(4) + rank_;
    spaced_reduction_ = draw(3) == 0;
    root_side_ = inter_ != 0 ? draw(2) : side;
    root_ = draw(root_side_ == side ? size_ : peers_);
  }

  // Sets the length of a broadcast or reduction.
  Case& with_count(int count) {
    count_ = count;
    return *this;
  }

  // Returns the call's error code. A call that succeeds must give what the model says.
  int run(std::size_t index) {
    name_ = kNames[index];
    const std::string_view name = name_;
    const bool uneven = name.ends_with('v') || name.ends_with('w') || name == "reduce_scatter";
    uneven_ = uneven;
    scattered_ = scattered_ && uneven;
    if (name == "bcast") return bcast();
    if (name.starts_with("reduce_scatter")) return reduce_scatter();
    if (name.ends_with("reduce") || name.ends_with("scan")) return reduce(name);
    if (name.starts_with("gather")) return gather();
    if (name.starts_with("scatter")) return scatter();
    if (name.starts_with("allgather")) return allgather();
    return alltoall(name.ends_with('w'));
  }

 private:
  int draw(std::size_t limit) { return static_cast<int>(random_() % limit); }

  Item value(int side, int from, int to, int index) const {
    Item bits = seed_;
    for (const int part : {side, from, to, index}) {
      bits = (bits + part + 1) * 0x9e3779b97f4a7c15;
      bits ^= bits >> 29;
    }
    return bits;
  }

  // The length of the block between two ranks, the same in both directions.
  int length(int a, int b) const {
    if (!uneven_) return block_;
    const std::array choices = {0, 1, block_ / 3, block_};
    return choices[value(-1, std::min(a, b), std::max(a, b), 0) % choices.size()];
  }
  // For the blocks between each peer and `rank`.
  Slots slots_for(int rank) const {
    std::vector<int> counts(peers_);
    for (int peer = 0; peer < peers_; ++peer) counts[peer] = length(peer, rank);
    return {counts, scattered_};
  }

  bool is_root() const { return root_side_ == side_ && rank_ == root_; }
  bool is_served() const { return inter_ == 0 || root_side_ != side_; }
  int root_argument() const {
    if (is_served()) return root_;
    return is_root() ? MPI_ROOT : MPI_PROC_NULL;
  }
  Buffer to_send(int items) const { return {items, (spacing_ & 1) != 0}; }
  Buffer to_receive(int items) const { return {items, (spacing_ & 2) != 0}; }

  MPI_Op op() const {
    if (ordered_) return user_op<compose>();
    return spaced_reduction_ ? user_op<add>() : MPI_SUM;
  }
  // Of the first `ranks` peers' items at `index`.
  Item fold(int ranks, int index) const {
    Item total = value(other_side_, 0, 0, index);
    for (int from = 1; from < ranks; ++from) {
      total = (ordered_ ? compose : add)(total, value(other_side_, from, 0, index));
    }
    return total;
  }

  int judge(int code, const Buffer& sent, const Buffer& received) const {
    CHECK_MSG(code != MPI_SUCCESS || (sent.right() && received.right()),
              "wrong data from %s: seed %llu, %d ranks, inter %d, count %d, form %d, in place %d",
              name_, static_cast<unsigned long long>(seed_), size_, inter_, count_,
              static_cast<int>(form_), in_place_);
    return code;
  }

  int bcast() {
    Buffer buffer = to_send(count_);
    for (int i = 0; i < count_; ++i) {
      if (is_root()) buffer.fill(i, value(0, 0, 0, i));
      if (is_served()) buffer.expect(i, value(0, 0, 0, i));
    }
    return judge(
        IN_FORM(form_, Bcast, Ibcast, buffer.data(), count_, buffer.type, root_argument(), comm_),
        buffer, buffer);
  }

  int reduce(std::string_view name) {
    if (inter_ != 0 && name.ends_with("scan")) return MPI_SUCCESS;
    int ranks = peers_;
    if (name == "reduce" && !is_root()) ranks = 0;
    if (name.ends_with("scan")) ranks = rank_ + (name == "scan" ? 1 : 0);
    const bool in_place = in_place_ && (name != "reduce" || is_root());
    Buffer in(count_, spaced_reduction_);
    Buffer out(count_, spaced_reduction_);
    for (int i = 0; i < count_; ++i) {
      (in_place ? out : in).fill(i, value(side_, rank_, 0, i));
      if (ranks > 0) out.expect(i, fold(ranks, i));
    }
    const void* send = in_place ? MPI_IN_PLACE : in.data();
    const auto call = [&](auto... functions) {
      return call_in_form(form_, functions..., send, out.data(), count_, in.type, op(), comm_);
    };
    if (name == "allreduce") {
      return judge(call(MPI_Allreduce, MPI_Iallreduce, MPI_Allreduce_init), in, out);
    }
    if (name == "scan") return judge(call(MPI_Scan, MPI_Iscan, MPI_Scan_init), in, out);
    if (name == "exscan") return judge(call(MPI_Exscan, MPI_Iexscan, MPI_Exscan_init), in, out);
    return judge(IN_FORM(form_, Reduce, Ireduce, send, out.data(), count_, in.type, op(),
                         root_argument(), comm_),
                 in, out);
  }

  int reduce_scatter() {
    // Both groups of an intercommunicator must have the same total.
    std::vector<int> counts(size_, inter_ != 0 ? (block_ / 4 + 1) * peers_ : block_);
    for (int rank = 1; uneven_ && rank < size_; rank += 2) {
      const int moved = std::min(counts[rank], length(rank, 0));
      counts[rank] -= moved;
      counts[rank - 1] += moved;
    }
    const Slots slots(counts, false);
    Buffer in(slots.total, spaced_reduction_);
    Buffer out(slots.total, spaced_reduction_);
    for (int i = 0; i < slots.total; ++i) (in_place_ ? out : in).fill(i, value(side_, rank_, 0, i));
    for (int i = 0; i < counts[rank_]; ++i) out.expect(i, fold(peers_, slots.starts[rank_] + i));
    if (in_place_) out.expect_anything_from(counts[rank_]);
    const void* send = in_place_ ? MPI_IN_PLACE : in.data();
    return judge(uneven_ ? IN_FORM(form_, Reduce_scatter, Ireduce_scatter, send, out.data(),
                                   counts.data(), in.type, op(), comm_)
                         : IN_FORM(form_, Reduce_scatter_block, Ireduce_scatter_block, send,
                                   out.data(), counts[0], in.type, op(), comm_),
                 in, out);
  }

  // Fills my block of a gather, and expects everyone's in `all` if that has room.
  const void* prepare_gather(bool collects, const Slots& slots, Buffer& mine, Buffer& all) const {
    const bool in_place = in_place_ && collects;
    for (int i = 0; i < length(rank_, 0); ++i) {
      const Item item = value(side_, rank_, 0, i);
      in_place ? all.fill(slots.starts[rank_] + i, item) : mine.fill(i, item);
    }
    for (int from = 0; collects && from < peers_; ++from) {
      for (int i = 0; i < slots.counts[from]; ++i) {
        all.expect(slots.starts[from] + i, value(other_side_, from, 0, i));
      }
    }
    return in_place ? MPI_IN_PLACE : mine.data();
  }

  int gather() {
    const Slots slots = slots_for(0);
    const int count = length(rank_, 0);
    Buffer mine = to_send(count);
    Buffer all = to_receive(slots.total);
    const void* send = prepare_gather(is_root(), slots, mine, all);
    return judge(uneven_ ? IN_FORM(form_, Gatherv, Igatherv, send, count, mine.type, all.data(),
                                   is_root() ? slots.counts.data() : nullptr, slots.starts.data(),
                                   all.type, root_argument(), comm_)
                         : IN_FORM(form_, Gather, Igather, send, count, mine.type, all.data(),
                                   block_, all.type, root_argument(), comm_),
                 mine, all);
  }

  int allgather() {
    const Slots slots = slots_for(0);
    const int count = length(rank_, 0);
    Buffer mine = to_send(count);
    Buffer all = to_receive(slots.total);
    const void* send = prepare_gather(true, slots, mine, all);
    return judge(uneven_
                     ? IN_FORM(form_, Allgatherv, Iallgatherv, send, count, mine.type, all.data(),
                               slots.counts.data(), slots.starts.data(), all.type, comm_)
                     : IN_FORM(form_, Allgather, Iallgather, send, count, mine.type, all.data(),
                               block_, all.type, comm_),
                 mine, all);
  }

  int scatter() {
    const Slots slots = slots_for(0);
    const int count = length(rank_, 0);
    const bool in_place = in_place_ && is_root();
    Buffer all = to_send(slots.total);
    Buffer mine = to_receive(count);
    for (int to = 0; is_root() && to < peers_; ++to) {
      for (int i = 0; i < slots.counts[to]; ++i) all.fill(slots.starts[to] + i, value(0, 0, to, i));
    }
    for (int i = 0; is_served() && !in_place && i < count; ++i) {
      mine.expect(i, value(0, 0, rank_, i));
    }
    void* receive = in_place ? MPI_IN_PLACE : mine.data();
    return judge(uneven_ ? IN_FORM(form_, Scatterv, Iscatterv, all.data(),
                                   is_root() ? slots.counts.data() : nullptr, slots.starts.data(),
                                   all.type, receive, count, mine.type, root_argument(), comm_)
                         : IN_FORM(form_, Scatter, Iscatter, all.data(), block_, all.type, receive,
                                   count, mine.type, root_argument(), comm_),
                 all, mine);
  }

  int alltoall(bool typed_slots) {
    const Slots slots = slots_for(rank_);
    Buffer in = to_send(slots.total);
    Buffer out = to_receive(slots.total);
    std::vector<int> in_offsets;
    std::vector<int> out_offsets;
    for (int peer = 0; peer < peers_; ++peer) {
      for (int i = 0; i < slots.counts[peer]; ++i) {
        (in_place_ ? out : in).fill(slots.starts[peer] + i, value(side_, rank_, peer, i));
        out.expect(slots.starts[peer] + i, value(other_side_, peer, rank_, i));
      }
      in_offsets.push_back(slots.starts[peer] * in.step * static_cast<int>(sizeof(Item)));
      out_offsets.push_back(slots.starts[peer] * out.step * static_cast<int>(sizeof(Item)));
    }
    const void* send = in_place_ ? MPI_IN_PLACE : in.data();
    const int* counts = slots.counts.data();
    if (typed_slots) {
      const std::vector in_types(peers_, in.type);
      const std::vector out_types(peers_, out.type);
      return judge(
          IN_FORM(form_, Alltoallw, Ialltoallw, send, counts, in_offsets.data(), in_types.data(),
                  out.data(), counts, out_offsets.data(), out_types.data(), comm_),
          in, out);
    }
    return judge(uneven_
                     ? IN_FORM(form_, Alltoallv, Ialltoallv, send, counts, slots.starts.data(),
                               in.type, out.data(), counts, slots.starts.data(), out.type, comm_)
                     : IN_FORM(form_, Alltoall, Ialltoall, send, block_, in.type, out.data(),
                               block_, out.type, comm_),
                 in, out);
  }

  MPI_Comm comm_;
  std::mt19937_64 random_;
  std::uint64_t seed_;
  const char* name_ = "";
  int side_;
  int other_side_ = 0;
  int rank_ = 0;
  int size_ = 0;
  int peers_ = 0;
  int inter_ = 0;
  int count_ = 0;  // of a broadcast or reduction
  int block_ = 0;  // between two ranks, at most
  int spacing_ = 0;
  int root_side_ = 0;
  int root_ = 0;
  Form form_ = Form::kBlocking;
  bool in_place_ = false;
  bool uneven_ = false;
  bool scattered_ = false;
  bool ordered_ = false;
  bool spaced_reduction_ = false;
};
