// Does what its arguments say, and at `input` what the lines of the named pipe `pipe` say. Each of
// `groups` equal groups of ranks has a window, and adds its number to a name unless there is only
// one.
//
//   save:STEP:NAME  restore:NAME  sync:NAME  drop:NAME  all_drop:NAME  loop:NAME  input  wait
//
// A name is of the `kind` checkpoint, state, window or queue. A mirrored window holds the step and
// the first rank's cells. A queue comes from `make:NAME` in an earlier job, and a save is the
// result of the task with the step's number.
//
// The first rank of each group prints each command with its result.
#include <mpi-ext.h>

#include <algorithm>
#include <array>

#include "harness/losses.hpp"
#include "harness/program.hpp"

using namespace test;

namespace {

MPI_Comm group = MPI_COMM_NULL;
MPI_Win window = MPI_WIN_NULL;
int member = 0;
int group_number = 0;
unsigned char* cells = nullptr;
std::size_t size = 0;
std::size_t zeros = 0;

// The sample folder was made with this, so it must stay as it is.
unsigned char cell_at(std::size_t at, MPI_Count step) {
  const std::size_t value =
      at + at / 251 + std::size_t{31} * member + std::size_t{17} * group_number + 7 * step;
  return at < zeros ? 0 : static_cast<unsigned char>(value);
}

void fill(MPI_Count step) {
  for (std::size_t at = 0; at < size; ++at) cells[at] = cell_at(at, step);
}

std::string word_for(int error) {
  const std::map<int, std::string> words{{MPI_SUCCESS, "ok"},
                                         {MPI_ERR_IO, "io"},
                                         {MPI_ERR_NO_SPACE, "no_space"},
                                         {MPI_ERR_SIZE, "size"},
                                         {MPI_ERR_UNSUPPORTED_OPERATION, "unsupported"},
                                         {MPIX_ERR_PROC_FAILED, "lost"},
                                         {MPIX_ERR_NO_CHECKPOINT, "missing"}};
  MPI_Error_class(error, &error);
  return words.contains(error) ? words.at(error) : "class " + std::to_string(error);
}

bool is(const char* kind) { return option("kind", "checkpoint") == kind; }

// Zeros stand for no save.
int use_mirrored(const char* name, MPI_Count& step, bool is_save) {
  MPI_Win mirrored = MPI_WIN_NULL;
  MPI_Count word = step + 1;
  const auto count = static_cast<int>(size);
  std::vector<unsigned char> found(size);
  if (const int error = MPIX_Win_open(name, 8 + count, 1, MPI_INFO_NULL, &mirrored)) return error;
  CHECK_MPI(MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, mirrored));
  if (is_save) {
    CHECK_MPI(MPI_Put(&word, 1, MPI_COUNT, 0, 0, 1, MPI_COUNT, mirrored));
    CHECK_MPI(MPI_Put(cells, count, MPI_BYTE, 0, 8, count, MPI_BYTE, mirrored));
  } else {
    CHECK_MPI(MPI_Get(&word, 1, MPI_COUNT, 0, 0, 1, MPI_COUNT, mirrored));
    CHECK_MPI(MPI_Get(found.data(), count, MPI_BYTE, 0, 8, count, MPI_BYTE, mirrored));
  }
  CHECK_MPI(MPI_Win_unlock(0, mirrored));
  CHECK_MPI(MPI_Win_free(&mirrored));
  if (word == 0) return MPIX_ERR_NO_CHECKPOINT;
  if (!is_save) std::ranges::copy(found, cells);
  step = word - 1;
  return MPI_SUCCESS;
}

int find_last_result(const char* name, MPI_Count& step) {
  constexpr MPI_Count kLongestGap = 10;
  MPI_Count last = -1;
  for (MPI_Count task = 0; task <= last + kLongestGap; ++task) {
    MPI_Count result = 0;
    int is_done = 0;
    const int error = MPIX_Queue_result(name, task, &result, &is_done);
    if (error != MPI_SUCCESS)
      return error_class_of(error) == MPI_ERR_ARG ? MPIX_ERR_NO_CHECKPOINT : error;
    if (is_done != 0) CHECK_EQ(result, last = task);
  }
  if (last < 0) return MPIX_ERR_NO_CHECKPOINT;
  fill(step = last);
  return MPI_SUCCESS;
}

int save_as_kind(const char* name, MPI_Count step) {
  if (is("checkpoint")) return MPIX_Win_checkpoint(window, name, step);
  if (is("state")) return MPIX_State_save(group, name, step);
  if (member != 0) return MPI_SUCCESS;
  return is("window") ? use_mirrored(name, step, true)
                      : MPIX_Queue_done(MPI_COMM_SELF, name, step, &step);
}

int restore_as_kind(const char* name, MPI_Count& step) {
  if (is("checkpoint")) return MPIX_Win_restore(window, name, &step);
  if (is("state")) {
    MPI_Count found = -1;
    if (const int error = MPIX_State_restore(group, name, &found)) return error;
    return found < 0 ? MPIX_ERR_NO_CHECKPOINT : (step = found, MPI_SUCCESS);
  }
  if (member != 0) return MPIX_ERR_NO_CHECKPOINT;
  return is("window") ? use_mirrored(name, step, false) : find_last_result(name, step);
}

std::string save(const std::string& name, MPI_Count step) {
  fill(step);
  return word_for(save_as_kind(name.c_str(), step));
}

// One that fails must leave the window as it was.
std::string restore(const std::string& name) {
  constexpr MPI_Count kBefore = 1'000'003;
  MPI_Count step = kBefore;
  fill(step);
  const int error = restore_as_kind(name.c_str(), step);
  for (std::size_t at = 0; at < size; ++at) CHECK(cells[at] == cell_at(at, step));
  return error == MPI_SUCCESS ? std::to_string(step) : word_for(error);
}

// Goes on from the last checkpoint, for ever. Every third is synced.
void loop(const std::string& name) {
  while (member != 0 && (is("window") || is("queue"))) pause();
  const std::string found = restore(name);
  if (member == 0) printf("%s from %s\n", name.c_str(), found.c_str());
  for (MPI_Count step = found == "missing" ? 0 : std::stol(found) + 1;; ++step) {
    if (save(name, step) != "ok") return;
    if (member != 0 || step % 3 != 0) continue;
    CHECK_MPI(MPIX_Checkpoint_sync(name.c_str()));
    printf("%s synced %ld\n", name.c_str(), static_cast<long>(step));
  }
}

// Takes a word off the front.
std::string take(std::string& text) {
  const std::size_t end = text.find(':');
  std::string word = text.substr(0, end);
  text.erase(0, end == std::string::npos ? end : end + 1);
  return word;
}

void obey(const std::string& command) {
  std::string name = command;
  const std::string verb = take(name);
  const MPI_Count step = verb == "save" ? std::stol(take(name)) : 0;
  if (number("groups", 1) > 1) name += std::to_string(group_number);
  std::string result = "ok";
  if (verb == "save") result = save(name, step);
  if (verb == "restore") result = restore(name);
  if (verb == "sync" && member == 0) result = word_for(MPIX_Checkpoint_sync(name.c_str()));
  if (verb == "drop" && member == 0) result = word_for(MPIX_Checkpoint_drop(name.c_str()));
  if (verb == "all_drop") CHECK_MPI(MPIX_Checkpoint_drop(name.c_str()));
  if (MPI_Count task = 0; verb == "make") {
    CHECK_MPI(MPIX_Queue_take(group, name.c_str(), 50'000, sizeof task, &task));
    result = "task " + std::to_string(task);
  }
  if (verb == "loop") return loop(name);
  MPI_Barrier(group);
  if (member == 0) printf("%s -> %s\n", command.c_str(), result.c_str());
  while (verb == "wait") pause();
}

void obey_input() {
  std::ifstream input;
  if (me == 0) input.open(option("pipe", ""));
  for (;;) {
    std::array<char, 128> line{};
    if (me == 0) input.getline(line.data(), line.size());
    CHECK_MPI(MPI_Bcast(line.data(), line.size(), MPI_CHAR, 0, MPI_COMM_WORLD));
    if (line[0] == 0) return;
    obey(line.data());
  }
}

}  // namespace

int main(int argc, char** argv) {
  join_job(argc, argv);
  group_number = me / (ranks / static_cast<int>(number("groups", 1)));
  CHECK_MPI(MPI_Comm_split(MPI_COMM_WORLD, group_number, me, &group));
  CHECK_MPI(MPI_Comm_rank(group, &member));
  zeros = static_cast<std::size_t>(number("zeros", 0));
  size = member == 2 ? 0 : zeros + static_cast<std::size_t>(number("bytes", 3000)) + member;
  const auto bytes = static_cast<MPI_Aint>(size);
  std::vector<unsigned char> own(number("create", 0) != 0 ? size : 0);
  cells = own.data();
  CHECK_MPI(number("create", 0) != 0
                ? MPI_Win_create(cells, bytes, 1, MPI_INFO_NULL, group, &window)
                : MPI_Win_allocate(bytes, 1, MPI_INFO_NULL, group, &cells, &window));
  if (option("errors", "return") != "fatal") MPI_Win_set_errhandler(window, MPI_ERRORS_RETURN);
  if (is("state") && size > 0) CHECK_MPI(MPIX_State_protect("cells", cells, bytes, MPI_BYTE));
  if (!is("checkpoint")) accept_losses();  // as the calls on a window's checkpoint do
  announce_ready();
  for (int i = 1; i < argc; ++i) {
    const std::string word = argv[i];
    if (word == "input") obey_input();
    if (word != "input" && word.find('=') == std::string::npos) obey(word);
  }
  MPI_Win_free(&window);
  return leave_job();
}
