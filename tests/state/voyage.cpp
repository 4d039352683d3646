// A model with an output server, which is rank 0 and makes no State or Queue call. The server
// appends each step to a buffered file, and the model prints it. While the file `endless` exists,
// the steps are slow, and the model leaves a file with its process number once it is under way.
#include <array>
#include <filesystem>
#include <fstream>

#include "state/model.hpp"
using namespace test;

namespace {

constexpr MPI_Count kSteps = 3000;

using Line = std::array<long long, 3>;  // a task, a step and a value

void serve() {
  FILE* series = fopen(("series." + std::to_string(getpid())).c_str(), "a");
  for (Line line{};;) {
    MPI_Recv(line.data(), 3, MPI_LONG_LONG, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    if (line[0] < 0) break;
    fprintf(series, "%lld %lld %lld\n", line[0], line[1], line[2]);
  }
  fclose(series);
}

void run(MPI_Comm model, const std::string& name, MPI_Count task) {
  const bool is_slow = std::filesystem::exists("endless");
  long long value = task + me;
  MPIX_State_protect("value", &value, 1, MPI_LONG_LONG);
  MPI_Count step = std::max<MPI_Count>(restore(name.c_str(), model), 0);
  if (me == 1) std::ofstream("began." + std::to_string(task)) << step;
  while (++step <= kSteps) {
    long long sum = 0;
    MPI_Allreduce(&value, &sum, 1, MPI_LONG_LONG, MPI_SUM, model);
    value = (value * 31 + sum + step) % 1'000'003;
    if (me == 1) {
      const Line line{task, step, value};
      MPI_Send(line.data(), 3, MPI_LONG_LONG, 0, 0, MPI_COMM_WORLD);
      printf("step %lld %lld %lld\n", line[0], line[1], line[2]);
    }
    MPIX_State_offer(model, name.c_str(), step);
    if (is_slow && step == 20) std::ofstream("runs." + std::to_string(getpid()));
    if (is_slow) sleep_for(0.01);
  }
}

}  // namespace

int main(int argc, char** argv) {
  options["errors"] = "fatal";
  join_job(argc, argv);
  MPI_Comm model = MPI_COMM_NULL;
  MPI_Comm_split(MPI_COMM_WORLD, me == 0, me, &model);
  if (me == 0) {
    serve();
  } else if (number("queue", 0) == 0) {
    run(model, "tide", 0);
  } else {
    for (MPI_Count task = 0; MPIX_Queue_take(model, "storms", 3, 0, &task), task >= 0;) {
      run(model, "storms/" + std::to_string(task), task);
      MPIX_Queue_done(model, "storms", task, nullptr);
    }
  }
  const Line end{-1};
  if (me == 1) MPI_Send(end.data(), 3, MPI_LONG_LONG, 0, 0, MPI_COMM_WORLD);
  MPI_Finalize();
}
