// A queue that is dropped takes its tasks' checkpoints along, or a new queue of that name would
// restore them. They go first, so that whoever repeats an interrupted drop still finds them.
#include <boost/scope_exit.hpp>

#include "base/point.hpp"
#include "mpi/checkpoint/names.hpp"
#include "mpi/port/channel.hpp"
#include "mpi/queue/window_host.hpp"
#include "protocol/queue/opening.hpp"
#include "protocol/queue/survey.hpp"
#include "protocol/timing.hpp"

namespace tidelock::mpi::queue {
namespace {

using protocol::queue::Task;
using rma::MirrorCall;

struct Closed {
  Rank number = 0;
  std::set<Task> tasks;  // whose checkpoints may be in memory, or may yet be saved
};

// A queue that this job has not opened has no holders, and stays unopened, since a damaged one
// would end the job.
Closed close(const std::string& name) {
  Closed closed;
  if (MirrorCall(MirrorCall::Task::kPeek, name).await() != MirrorCall::Outcome::kDone) return {};
  try {
    WindowHost host(name, std::nullopt);
    BOOST_SCOPE_EXIT_ALL(&host) { host.close(); };
    closed.number = host.number();
    const protocol::queue::Header header =
        protocol::queue::close(host, protocol::queue::job_word(port::channel.page->folder_job));
    for (const Task task : protocol::queue::Survey(host, header, {}).maybe_saved())
      closed.tasks.insert(task);
  } catch (const Dropped&) {
    return {};
  } catch (const protocol::queue::Refusal&) {  // no task was taken in a format that is unknown
    return closed;
  } catch (const Error& error) {
    if (error.error_class() != MPI_ERR_ARG) throw;  // or else another rank has dropped it
  }
  return closed;
}

Rank clear(const std::string& name) {
  const MirrorCall stored(MirrorCall::Task::kListTasks, name);
  if (stored.await() == MirrorCall::Outcome::kMissing) return 0;
  stored.check();
  const Closed closed = close(name);
  const Time results_expire = read_clock() + timing::kDropQueueAfter;
  point("queue_closed");
  const std::uint64_t number = closed.number != 0 ? closed.number : wire::kUnopenedQueue;
  drop_now(name, closed.tasks, {.for_queue = number, .ends_queue = 1});
  std::set<Task> others(stored.listed().begin(), stored.listed().end());
  std::erase_if(others, [&](Task task) { return closed.tasks.contains(task); });
  drop_now(name, others, {.for_queue = number});
  if (closed.number != 0) sleep_until(results_expire);
  point("queue_cleared");
  return closed.number;
}

[[maybe_unused]] const bool kIsSet = (checkpoint::clear_queue = clear) != nullptr;

}  // namespace
}  // namespace tidelock::mpi::queue
