// Random views, buffers and forms of call, against a model that knows where each byte belongs.
//
//   random_views play SEED ROUNDS
#include <random>

#include "files/support.hpp"

using namespace test;

namespace {

std::mt19937 shared_random;  // alike at every rank

int pick(int below) { return static_cast<int>(shared_random() % below); }

// A type, with the offset of each of its bytes.
struct Pattern {
  MPI_Aint place(std::size_t byte) const {
    return static_cast<MPI_Aint>(byte / offsets.size()) * extent + offsets[byte % offsets.size()];
  }

  MPI_Datatype type = MPI_BYTE;
  std::vector<MPI_Aint> offsets{0};
  MPI_Aint extent = 1;
};

Pattern wrap(const Pattern& inner, int scale) {
  const int blocks = 1 + pick(5);
  const bool regular = pick(2) == 0;
  std::vector<int> lengths(blocks, 1 + pick(scale));
  std::vector<MPI_Aint> starts(blocks);
  Pattern made{MPI_DATATYPE_NULL, {}, 0};
  const auto random_gap = [&] { return pick(3) == 0 ? 0 : pick(pick(8) == 0 ? 12000 : 2 * scale); };
  int gap = random_gap();
  for (int i = 0; i < blocks; ++i) {
    if (!regular) lengths[i] = 1 + pick(scale);
    if (!regular) gap = random_gap();
    starts[i] = made.extent + gap;
    for (std::size_t byte = 0; byte < lengths[i] * inner.offsets.size(); ++byte) {
      made.offsets.push_back(starts[i] + inner.place(byte));
    }
    made.extent = starts[i] + lengths[i] * inner.extent;
  }
  CHECK_MPI(
      MPI_Type_create_hindexed(blocks, lengths.data(), starts.data(), inner.type, &made.type));
  made.extent += pick(2) * pick(scale);
  made.type = resized(made.type, made.extent);
  return made;
}

Pattern random_pattern() {
  Pattern pattern;
  const int depth = pick(3);
  if (depth > 0) pattern = wrap(pattern, pick(8) == 0 && depth == 1 ? 20000 : 1 << pick(8));
  return depth > 1 ? wrap(pattern, 4) : pattern;
}

// One rank's call.
struct Call {
  Call() {
    count = std::min(count, (2 << 20) / static_cast<int>(in_memory.offsets.size()));
    const auto reach = [&](const Pattern& of, MPI_Offset bytes) { return of.place(bytes); };
    while (count > 0 && (reach(in_file, offset + bytes()) > (2 << 20) ||
                         reach(in_memory, bytes()) > (2 << 20))) {
      count /= 2;
      offset /= 2;
    }
  }
  int bytes() const { return count * static_cast<int>(in_memory.offsets.size()); }
  std::size_t place(int byte) const { return displacement + in_file.place(offset + byte); }

  Pattern in_file = random_pattern();
  Pattern in_memory = random_pattern();
  int displacement = pick(5000);
  int offset = pick(2) * pick(3000);
  int count = pick(6) == 0 ? 0 : pick(1 << pick(17));
};

// Returns the number of bytes that the status reports.
int perform(MPI_File file, const Call& call, bool writes, int form, Data& buffer) {
  MPI_Status status;
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_Datatype type = call.in_memory.type;
  const auto with = [&](auto write, auto read, auto... rest) {
    CHECK_MPI(writes ? write(file, buffer.data(), call.count, type, rest...)
                     : read(file, buffer.data(), call.count, type, rest...));
  };
  const auto at = [&](auto write, auto read, auto... rest) {
    CHECK_MPI(writes ? write(file, call.offset, buffer.data(), call.count, type, rest...)
                     : read(file, call.offset, buffer.data(), call.count, type, rest...));
  };
  CHECK_MPI(MPI_File_seek(file, call.offset, MPI_SEEK_SET));
  if (form == 0) with(MPI_File_write, MPI_File_read, &status);
  if (form == 1) with(MPI_File_iwrite_c, MPI_File_iread_c, &request);
  if (form == 2) with(MPI_File_write_all, MPI_File_read_all, &status);
  if (form == 3) with(MPI_File_iwrite_all, MPI_File_iread_all, &request);
  if (form == 4) at(MPI_File_write_at, MPI_File_read_at, &status);
  if (form == 5) at(MPI_File_write_at_all_c, MPI_File_read_at_all_c, &status);
  if (form == 6) at(MPI_File_iwrite_at_all, MPI_File_iread_at_all, &request);
  if (form == 7) {
    at(MPI_File_write_at_all_begin, MPI_File_read_at_all_begin);
    CHECK_MPI(writes ? MPI_File_write_at_all_end(file, buffer.data(), &status)
                     : MPI_File_read_at_all_end(file, buffer.data(), &status));
  }
  if (request != MPI_REQUEST_NULL) CHECK_MPI(MPI_Wait(&request, &status));
  CHECK_EQ(position_of(file), call.offset + (form < 4 ? call.bytes() : 0));
  return count_of(status);
}

void choose_hints(MPI_File file) {
  MPI_Info info = MPI_INFO_NULL;
  MPI_Info_create(&info);
  MPI_Info_set(info, "cb_buffer_size",
               std::to_string(pick(2) == 0 ? 1 << 20 : 999 + pick(99999)).c_str());
  MPI_Info_set(info, "cb_nodes", std::to_string(1 + pick(ranks + 1)).c_str());
  CHECK_MPI(MPI_File_set_info(file, info));
  MPI_Info_free(&info);
}

// Ranks' writes overlap, so a byte's value depends only on its place and the round.
void play_round(MPI_File file, Data& model, int round) {
  std::vector<Call> calls(ranks);
  if (pick(3) == 0) calls.assign(ranks, calls[0]);
  const Call& mine = calls[me];
  const bool writes = pick(2) == 0;
  const auto value = [&](std::size_t place) -> std::uint8_t { return place % 251 + round; };
  choose_hints(file);
  CHECK_MPI(MPI_File_set_view(file, mine.displacement, MPI_BYTE, mine.in_file.type, "native",
                              MPI_INFO_NULL));
  Data expected(mine.count * mine.in_memory.extent, 0xee);
  Data buffer = expected;
  int bytes = 0;
  for (; bytes < mine.bytes() && (writes || mine.place(bytes) < model.size()); ++bytes) {
    const std::size_t place = mine.place(bytes);
    expected[mine.in_memory.place(bytes)] = writes ? value(place) : model[place];
  }
  if (writes) buffer = expected;
  CHECK_EQ(perform(file, mine, writes, pick(8), buffer), bytes);
  CHECK_MSG(buffer == expected, "round %d", round);
  for (const Call& call : calls) {
    for (int byte = 0; writes && byte < call.bytes(); ++byte) {
      model.resize(std::max(model.size(), call.place(byte) + 1));
      model[call.place(byte)] = value(call.place(byte));
    }
  }
  CHECK_MPI(MPI_Barrier(world));
  if (writes && me == round % ranks) CHECK_MSG(contents("random") == model, "round %d", round);
  CHECK_MPI(MPI_Barrier(world));
  if (pick(8) != 0) return;
  model.resize(pick(1 << 20));
  CHECK_MPI(MPI_File_set_size(file, std::ssize(model)));
}

CASE(play) {
  shared_random.seed(static_cast<int>(number("seed", 1)));
  MPI_File file = open_file("random", kNew | MPI_MODE_DELETE_ON_CLOSE);
  Data model;
  for (int round = 0; round < number("rounds", 1); ++round) play_round(file, model, round);
  CHECK_MPI(MPI_File_close(&file));
}

}  // namespace

int main(int argc, char** argv) { return run_program(argc, argv); }
