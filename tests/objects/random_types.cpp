// Random nested datatypes must agree with a model that lists every element.
#include <algorithm>
#include <cstring>
#include <numeric>
#include <random>
#include <vector>

#include "harness/check.h"

namespace {

std::mt19937 generator;

int draw(int low, int high) { return std::uniform_int_distribution(low, high)(generator); }

// Now and then so long that the library cannot afford to list each repeat.
int stretches_left = 0;
int stretched(int length) {
  if (stretches_left == 0 || draw(0, 2) > 0) return length;
  --stretches_left;
  return length * draw(100, 300);
}

struct Element {
  MPI_Aint offset;
  int size;
};

struct Model {
  MPI_Datatype handle = MPI_DATATYPE_NULL;
  std::vector<Element> map;
  MPI_Aint lb = 0;
  MPI_Aint ub = 0;
  bool marked = false;  // has the standard's lb and ub markers
  bool derived = true;

  MPI_Aint extent() const { return ub - lb; }

  void place(const Model& old, MPI_Aint at, int copies = 1) {
    for (int i = 0; i < copies; ++i, at += old.extent()) {
      const bool first = old.marked ? !marked : !marked && map.empty();
      if (old.marked || (!marked && !old.map.empty())) {
        lb = first ? at + old.lb : std::min(lb, at + old.lb);
        ub = first ? at + old.ub : std::max(ub, at + old.ub);
      }
      marked |= old.marked;
      for (const Element& element : old.map) map.push_back({at + element.offset, element.size});
    }
  }

  void mark(MPI_Aint new_lb, MPI_Aint new_extent) {
    lb = new_lb;
    ub = new_lb + new_extent;
    marked = true;
  }

  void free() {
    if (derived) MPI_Type_free(&handle);
  }
};

Model random_type(int depth);

Model predefined() {
  const Model choices[] = {{MPI_CHAR, {{0, 1}}, 0, 1},
                           {MPI_SHORT, {{0, 2}}, 0, 2},
                           {MPI_INT, {{0, 4}}, 0, 4},
                           {MPI_DOUBLE, {{0, 8}}, 0, 8},
                           {MPI_SHORT_INT, {{0, 2}, {4, 4}}, 0, 8},
                           {MPI_DOUBLE_INT, {{0, 8}, {8, 4}}, 0, 16}};
  Model model = choices[draw(0, 5)];
  model.derived = false;
  return model;
}

Model strided(const Model& old) {
  Model made;
  const int count = draw(0, 9) == 0 ? 0 : draw(1, 5);
  const int length = stretched(draw(1, 3));
  const int stride = draw(-4, 6);
  MPI_Aint step = stride * old.extent();
  switch (draw(0, 2)) {
    case 0:
      MPI_Type_contiguous(count * length, old.handle, &made.handle);
      step = length * old.extent();
      break;
    case 1:
      MPI_Type_vector(count, length, stride, old.handle, &made.handle);
      break;
    default:
      step += draw(0, 8);
      MPI_Type_create_hvector_c(count, length, step, old.handle, &made.handle);
  }
  for (int i = 0; i < count; ++i) made.place(old, i * step, length);
  return made;
}

Model indexed(const Model& old) {
  Model made;
  const int form = draw(0, 3);
  const int count = draw(1, 5);
  const int common = draw(1, 2);
  std::vector<int> lengths;
  std::vector<int> places;
  std::vector<MPI_Aint> bytes;
  for (int i = 0; i < count; ++i) {
    lengths.push_back(form < 2 ? stretched(draw(0, 2)) : common);
    places.push_back(draw(0, 1) == 0 ? 2 * i : draw(-6, 9));
    bytes.push_back(places[i] * old.extent() + (form % 2 == 1 ? draw(0, 1) : 0));
    made.place(old, bytes[i], lengths[i]);
  }
  MPI_Datatype* out = &made.handle;
  if (form == 0) MPI_Type_indexed(count, lengths.data(), places.data(), old.handle, out);
  if (form == 1) MPI_Type_create_hindexed(count, lengths.data(), bytes.data(), old.handle, out);
  if (form == 2) MPI_Type_create_indexed_block(count, common, places.data(), old.handle, out);
  if (form == 3) MPI_Type_create_hindexed_block(count, common, bytes.data(), old.handle, out);
  return made;
}

Model structure(const Model& old, int depth) {
  Model made;
  Model other = random_type(depth);
  const int lengths[] = {stretched(draw(0, 2)), draw(1, 2)};
  const MPI_Aint places[] = {0, draw(0, 1) == 0 ? lengths[0] * old.extent() : draw(-40, 40)};
  const MPI_Datatype types[] = {old.handle, other.handle};
  MPI_Type_create_struct(2, lengths, places, types, &made.handle);
  made.place(old, places[0], lengths[0]);
  made.place(other, places[1], lengths[1]);
  int alignment = 1;
  for (const Element& element : made.map) alignment = std::max(alignment, element.size);
  while (!made.marked && made.extent() % alignment != 0) ++made.ub;
  other.free();
  return made;
}

// A subarray, or one process's share of a block-cyclic array, in two dimensions.
Model array_piece(const Model& old) {
  Model made;
  const bool distributed = draw(0, 1) == 0;
  const int order = draw(0, 1) == 0 ? MPI_ORDER_C : MPI_ORDER_FORTRAN;
  const int sizes[] = {draw(1, 7), draw(1, 5)};
  const int starts[] = {draw(0, sizes[0] - 1), draw(0, sizes[1] - 1)};
  const int lengths[] = {draw(1, sizes[0] - starts[0]), draw(1, sizes[1] - starts[1])};
  const int grid[] = {draw(1, 3), draw(1, 2)};
  const int rank = draw(0, grid[0] * grid[1] - 1);
  const int ways[] = {MPI_DISTRIBUTE_CYCLIC, MPI_DISTRIBUTE_BLOCK};
  const int blocks[] = {draw(1, 3), MPI_DISTRIBUTE_DFLT_DARG};
  if (distributed) {
    MPI_Type_create_darray(grid[0] * grid[1], rank, 2, sizes, ways, blocks, grid, order, old.handle,
                           &made.handle);
  } else {
    MPI_Type_create_subarray(2, sizes, lengths, starts, order, old.handle, &made.handle);
  }
  for (int cell = 0; cell < sizes[0] * sizes[1]; ++cell) {
    const int i = order == MPI_ORDER_C ? cell / sizes[1] : cell % sizes[0];
    const int j = order == MPI_ORDER_C ? cell % sizes[1] : cell / sizes[0];
    const int owner = i / blocks[0] % grid[0] * grid[1] + j / ((sizes[1] - 1) / grid[1] + 1);
    const bool inside = i >= starts[0] && i < starts[0] + lengths[0] && j >= starts[1] &&
                        j < starts[1] + lengths[1];
    if (distributed ? owner == rank : inside) made.place(old, cell * old.extent());
  }
  made.mark(0, old.extent() * sizes[0] * sizes[1]);
  return made;
}

Model resized(const Model& old) {
  Model made;
  made.place(old, 0);
  made.mark(draw(-8, 8), draw(0, 1) == 0 ? 2 * old.extent() : draw(-8, 24));
  MPI_Type_create_resized(old.handle, made.lb, made.extent(), &made.handle);
  return made;
}

Model random_type(int depth) {
  if (depth == 0) return predefined();
  Model old = random_type(depth - 1);
  const int kind = draw(0, 5);
  Model made = kind < 2    ? strided(old)
               : kind == 2 ? indexed(old)
               : kind == 3 ? structure(old, draw(0, depth - 1))
               : kind == 4 ? array_piece(old)
                           : resized(old);
  old.free();
  return made;
}

void check_bounds(const Model& model) {
  MPI_Aint lb = 0;
  MPI_Aint extent = 0;
  MPI_Type_get_extent(model.handle, &lb, &extent);
  CHECK_EQ(lb, model.lb);
  CHECK_EQ(extent, model.extent());
  if (model.map.empty()) return;
  MPI_Type_get_true_extent(model.handle, &lb, &extent);
  const auto end = [](const Element& element) { return element.offset + element.size; };
  CHECK_EQ(lb, std::ranges::min(model.map, {}, &Element::offset).offset);
  CHECK_EQ(lb + extent, end(std::ranges::max(model.map, {}, end)));
}

constexpr MPI_Aint kMaxReach = 1 << 20;
MPI_Win window;  // on each rank, 2 * kMaxReach bytes that only the rank before it uses
int neighbour;

// With the type at the target: a get must pack `memory`, and a put must touch only the type's
// bytes.
void check_one_sided(const Model& all, MPI_Datatype type, int count, std::vector<char> memory,
                     std::vector<char> packed) {
  const int length = static_cast<int>(memory.size());
  const int size = static_cast<int>(packed.size());
  const MPI_Aint middle = length / 2;
  std::vector<char> got(size);
  MPI_Win_lock(MPI_LOCK_EXCLUSIVE, neighbour, 0, window);
  MPI_Put(memory.data(), length, MPI_BYTE, neighbour, 0, length, MPI_BYTE, window);
  MPI_Win_flush(neighbour, window);
  MPI_Get(got.data(), size, MPI_PACKED, neighbour, middle, count, type, window);
  MPI_Win_flush(neighbour, window);
  CHECK(got == packed);

  // Inverting every byte gives the same result even where the type's elements overlap.
  std::vector<char> expected = memory;
  for (const auto& [offset, bytes] : all.map) {
    for (MPI_Aint at = middle + offset; at < middle + offset + bytes; ++at)
      expected[at] = ~memory[at];
  }
  for (char& byte : packed) byte = ~byte;
  MPI_Put(packed.data(), size, MPI_PACKED, neighbour, middle, count, type, window);
  MPI_Win_flush(neighbour, window);
  MPI_Get(memory.data(), length, MPI_BYTE, neighbour, 0, length, MPI_BYTE, window);
  MPI_Win_unlock(neighbour, window);
  CHECK(memory == expected);
}

// Packs `count` items, then receives a prefix of their elements back.
void check_data(const Model& model, int count) {
  Model all;
  all.place(model, 0, count);
  MPI_Aint reach = 1;
  for (const Element& element : all.map) reach = std::max(reach, std::abs(element.offset) + 8);
  if (reach > kMaxReach) return;
  std::vector<char> memory(2 * reach);
  std::ranges::generate(memory, std::minstd_rand(generator()));
  std::vector<char> expected;
  for (const auto& [offset, size] : all.map) {
    std::copy_n(&memory[reach + offset], size, std::back_inserter(expected));
  }
  int size = 0;
  MPI_Pack_size(count, model.handle, MPI_COMM_SELF, &size);
  CHECK_EQ(size, expected.size());
  std::vector<char> packed(size);
  int position = 0;
  MPI_Pack(&memory[reach], count, model.handle, packed.data(), size, &position, MPI_COMM_SELF);
  CHECK_EQ(position, size);
  CHECK(packed == expected);
  check_one_sided(all, model.handle, count, memory, packed);

  std::vector<char> wanted(memory.size());
  std::vector<char> received(memory.size());
  all.map.resize(draw(0, static_cast<int>(all.map.size())));
  int prefix = 0;
  for (const auto& [offset, length] : all.map) {
    std::memcpy(&wanted[reach + offset], &packed[prefix], length);
    prefix += length;
  }
  MPI_Status status;
  MPI_Sendrecv(packed.data(), prefix, MPI_PACKED, 0, 0, &received[reach], count, model.handle, 0, 0,
               MPI_COMM_SELF, &status);
  CHECK(received == wanted);
  int elements = 0;
  MPI_Get_elements(&status, model.handle, &elements);
  CHECK_EQ(elements, all.map.size());
}

// Two types of long blocks that differ only in where the second starts, at each end of a put.
void check_unlike_blocks() {
  constexpr int kBlock = 1000;
  const int lengths[] = {kBlock, kBlock};
  MPI_Datatype record;
  MPI_Datatype types[2];
  MPI_Type_vector(2, 1, 2, MPI_INT, &record);
  for (const int gap : {0, 1}) {
    const int places[] = {0, kBlock + 1 + gap};
    MPI_Type_indexed(2, lengths, places, record, &types[gap]);
    MPI_Type_commit(&types[gap]);
  }
  std::vector<int> sent(3 * (2 * kBlock + 2));
  std::vector<int> wanted(sent.size());
  std::vector<int> got(sent.size());
  const int count = static_cast<int>(sent.size());
  std::iota(sent.begin(), sent.end(), 1);
  for (int i = 0; i < 2 * kBlock; ++i) {
    const int late = i / kBlock;
    for (const int word : {0, 2}) wanted[3 * (i + 2 * late) + word] = sent[3 * (i + late) + word];
  }
  MPI_Win_lock(MPI_LOCK_EXCLUSIVE, neighbour, 0, window);
  MPI_Put(got.data(), count, MPI_INT, neighbour, 0, count, MPI_INT, window);
  MPI_Win_flush(neighbour, window);
  MPI_Put(sent.data(), 1, types[0], neighbour, 0, 1, types[1], window);
  MPI_Win_flush(neighbour, window);
  MPI_Get(got.data(), count, MPI_INT, neighbour, 0, count, MPI_INT, window);
  MPI_Win_unlock(neighbour, window);
  CHECK(got == wanted);
  for (MPI_Datatype type : {record, types[0], types[1]}) MPI_Type_free(&type);
}

}  // namespace

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  const int cases = argc > 1 ? std::atoi(argv[1]) : 2000;
  int rank = 0;
  int ranks = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &ranks);
  neighbour = (rank + 1) % ranks;
  std::vector<char> exposed(2 * kMaxReach);
  void* allocated = nullptr;
  if (argc > 2 && std::strcmp(argv[2], "create") == 0) {
    MPI_Win_create(exposed.data(), 2 * kMaxReach, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &window);
  } else {
    MPI_Win_allocate(2 * kMaxReach, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &allocated, &window);
  }
  for (int seed = rank; seed < cases + cases / 4; seed += ranks) {
    generator.seed(seed);
    stretches_left = seed < cases ? 0 : 1;
    Model model = random_type(seed < cases ? draw(1, 4) : 3);
    MPI_Type_commit(&model.handle);
    check_bounds(model);
    check_data(model, draw(0, 4));
    model.free();
  }
  check_unlike_blocks();
  MPI_Win_free(&window);
  MPI_Finalize();
}
