// A rank that makes one call for each order from its test: see members.py.
#include <csignal>
#include <filesystem>
#include <functional>
#include <utility>

#include "spawning/promises.hpp"

using namespace test;

namespace {

namespace fs = std::filesystem;

const std::string kPid = std::to_string(getpid());
MPI_Comm comm = MPI_COMM_NULL;
MPI_Comm earlier = MPI_COMM_NULL;

void await_release() {
  while (fs::exists("hold") && !fs::exists("release." + kPid)) sleep_for(0.002);
}

int count_failed(MPI_Comm of) {
  MPI_Group failed = MPI_GROUP_NULL;
  int count = 0;
  CHECK_MPI(MPIX_Comm_get_failed(of, &failed));
  MPI_Group_size(failed, &count);
  MPI_Group_free(&failed);
  return count;
}

int attribute(int key) {
  int* value = nullptr;
  int found = 0;
  CHECK_MPI(MPI_Comm_get_attr(MPI_COMM_WORLD, key, static_cast<void*>(&value), &found));
  return *value;
}

int describe() {
  char name[MPI_MAX_OBJECT_NAME] = "";
  int length = 0;
  MPI_Errhandler handler = MPI_ERRHANDLER_NULL;
  MPI_Comm_get_name(comm, name, &length);
  MPI_Comm_get_errhandler(comm, &handler);
  const char* mark = getenv("MARK");
  printf(R"(%s is {"rank": %d, "size": %d, "name": "%s", "returns": %d, "world": [%d, %d], )"
         R"("universe": %d, "program": %d, "machine": %d, "word": "%s", "mark": "%s"})"
         "\n",
         kPid.c_str(), rank_in(comm), size_of(comm), name, handler == MPI_ERRORS_RETURN, me, ranks,
         attribute(MPI_UNIVERSE_SIZE), attribute(MPI_APPNUM), getpgrp(), option("word", "").c_str(),
         mark != nullptr ? mark : "");
  return 0;
}

int let_go(MPI_Comm& of) {
  return of == MPI_COMM_NULL || of == MPI_COMM_WORLD ? MPI_SUCCESS : MPI_Comm_free(&of);
}

// Goes on with the communicator that `create` makes, if it succeeds.
int move_on(const std::function<int(MPI_Comm*)>& create) {
  MPI_Comm made = MPI_COMM_WORLD;
  const int error = create(&made);
  CHECK((error != MPI_SUCCESS) == (made == MPI_COMM_NULL));
  if (error != MPI_SUCCESS) return error;
  CHECK_MPI(let_go(earlier));
  earlier = std::exchange(comm, made);
  return error;
}

int spawn(int root, int count, const std::string& program, MPI_Comm* children) {
  const bool is_root = rank_in(comm) == root;
  std::vector<int> codes(std::max(count, 0), -1);
  const int error =
      MPI_Comm_spawn(is_root ? program.c_str() : nullptr, MPI_ARGV_NULL, is_root ? count : -1,
                     MPI_INFO_NULL, root, comm, children, codes.data());
  if (error == MPI_SUCCESS || error == MPI_ERR_SPAWN) {
    for (const int code : codes) CHECK_EQ(code, error);
  }
  return error;
}

int obey(std::istream& order, const std::string& program) {
  std::string verb;
  std::string other_program = program;
  int a = 0;
  int b = 0;
  order >> verb >> a >> b >> other_program;
  const auto split = [&](MPI_Comm* part) {
    const int group = rank_in(comm) / a;
    CHECK_MPI(MPI_Comm_split(comm, group, 0, part));
    return MPI_Comm_set_name(*part, ("group " + std::to_string(group)).c_str());
  };
  const std::map<std::string, std::function<int(MPI_Comm*)>> constructors{
      {"split", split},
      {"respawn", [&](MPI_Comm* made) { return MPIX_Comm_respawn(comm, made); }},
      {"shrink", [&](MPI_Comm* made) { return MPIX_Comm_shrink(comm, made); }},
      {"spawn", [&](MPI_Comm* made) { return spawn(a, b, other_program, made); }},
      {"merge", [&](MPI_Comm* made) { return MPI_Intercomm_merge(comm, 0, made); }}};
  const std::map<std::string, std::function<int()>> others{
      {"describe", describe},
      {"failed", [&] { return count_failed(comm); }},
      {"failed_earlier", [&] { return count_failed(earlier); }},
      {"state", [&] { return MPIX_Comm_rank_state(comm, a, &b), b; }},
      {"revoke", [&] { return MPIX_Comm_revoke(comm); }},
      {"agree", [&] { return MPIX_Comm_agree(comm, &a); }},
      {"rest", [&] { return puts("resting"), fflush(stdout), await_release(), 0; }},
      {"send", [&] { return MPI_Send(&b, 1, MPI_INT, a, 0, comm); }},
      {"evict", [&] { return MPIX_Comm_evict(comm, a); }},
      {"evict_and_crash", [&] { return MPIX_Comm_evict(comm, a), kill(-getpgrp(), SIGKILL); }},
      {"exercise", [&] { return exercise(comm), 0; }},
      {"lose_holder", [&] { return lose_holder(comm, a, b), 0; }},
      {"free", [&] { return let_go(earlier) + let_go(comm); }},
      {"disconnect", [&] { return MPI_Comm_disconnect(&comm); }},
      {"abort", [&] { return MPI_Abort(MPI_COMM_WORLD, a); }},
      {"finalize", MPI_Finalize}};
  return constructors.contains(verb) ? move_on(constructors.at(verb)) : others.at(verb)();
}

MPI_Comm first_communicator() {
  MPI_Comm respawned = MPI_COMM_WORLD;
  MPI_Comm parent = MPI_COMM_WORLD;
  CHECK_MPI(MPIX_Comm_get_respawned(&respawned));
  CHECK_MPI(MPI_Comm_get_parent(&parent));
  if (parent == MPI_COMM_NULL) return respawned != MPI_COMM_NULL ? respawned : MPI_COMM_WORLD;
  CHECK(respawned == MPI_COMM_NULL);
  MPI_Comm_set_errhandler(parent, MPI_ERRORS_RETURN);
  return parent;
}

}  // namespace

int main(int argc, char** argv) {
  if (fs::exists(std::string("refuse.") + getenv("TIDELOCK_RANK"))) return 3;
  printf("%s starts\n", kPid.c_str());
  fflush(stdout);
  await_release();
  join_job(argc, argv);
  comm = first_communicator();
  describe();
  for (int number = 0, finalized = 0; finalized == 0; ++number) {
    const std::string name = kPid + "." + std::to_string(number);
    for (int found = 0; !fs::exists(name); sleep_for(0.002)) {
      MPI_Iprobe(0, 0, MPI_COMM_SELF, &found, MPI_STATUS_IGNORE);
    }
    std::ifstream order(name);
    printf("%s gives %d\n", name.c_str(), obey(order, argv[0]));
    MPI_Finalized(&finalized);
  }
}
