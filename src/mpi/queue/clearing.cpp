// A queue that is dropped takes its tasks' checkpoints along, or a new queue of that name would
// restore them. They go first, so that whoever repeats an interrupted drop still finds them.
#include <boost/scope_exit.hpp>

#include "base/point.hpp"
#include "mpi/checkpoint/names.hpp"
#include "mpi/queue/window_host.hpp"
#include "protocol/queue/opening.hpp"
#include "protocol/queue/survey.hpp"

namespace tidelock::mpi::queue {
namespace {

using protocol::queue::Task;
using rma::MirrorCall;

// Those whose checkpoints may be in memory, or on their way to the folder. A queue that this job
// has not opened has none, and stays unopened, since a damaged one would end the job.
std::vector<Task> saved_in_this_job(const std::string& name) try {
  if (MirrorCall(MirrorCall::Task::kPeek, name).await() != MirrorCall::Outcome::kDone) return {};
  WindowHost host(name, std::nullopt);
  BOOST_SCOPE_EXIT_ALL(&host) { host.close(); };
  return protocol::queue::Survey(host, protocol::queue::read_header(host), {}).maybe_saved();
} catch (const Dropped&) {
  return {};
} catch (const protocol::queue::Refusal&) {  // no task was taken in a format that is unknown
  return {};
} catch (const Error& error) {
  if (error.error_class() != MPI_ERR_ARG) throw;
  return {};  // another rank has dropped it
}

void clear(const std::string& name) {
  const MirrorCall stored(MirrorCall::Task::kListTasks, name);
  if (stored.await() == MirrorCall::Outcome::kMissing) return;
  stored.check();
  std::set<Task> tasks(stored.listed().begin(), stored.listed().end());
  for (const Task task : saved_in_this_job(name)) tasks.insert(task);
  drop_now(name, tasks);
  point("queue_cleared");
}

[[maybe_unused]] const bool kIsSet = (checkpoint::clear_queue = clear) != nullptr;

}  // namespace
}  // namespace tidelock::mpi::queue
